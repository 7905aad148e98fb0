package dev.millrace.cluster.archive;

import dev.millrace.cluster.results.LostResults;
import dev.millrace.cluster.results.ResultFiles;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An archive as one manifest has it. Whatever is missing or damaged is refused by name, with a {@link MillraceException}. */
final class ArchiveReader {
    private final ArchiveStore store;
    private final Manifest manifest;
    private final boolean isPinned;
    private final Map<String, Long> lengths;
    private final Map<List<Entry>, Blob> indexes = new LinkedHashMap<>();

    /**
     * Reads the indexes, and sees that every object is there and has its length.
     *
     * @param isPinned whether the manifest's writer keeps its objects, whatever it has committed since
     */
    ArchiveReader(ArchiveStore store, Manifest manifest, boolean isPinned) {
        this.isPinned = isPinned;
        this.store = store;
        this.manifest = manifest;
        manifest.indexes().forEach(index -> indexes.put(decode(index), index));
        lengths = store.list();
        checkLengths(entries());
    }

    /** For the index of an earlier backup that is kept. It too sees that every object is there. */
    List<Entry> entriesIn(Blob index) {
        List<Entry> entries = decode(index);
        checkLengths(entries.stream());
        return entries;
    }

    static MillraceException refusal(ArchiveStore store, String why) {
        return new MillraceException(ErrorCode.BAD_REQUEST, "the archive " + store.place() + " " + why);
    }

    static MillraceException damage(ArchiveStore store, String name, String what) {
        return refusal(store, "is damaged: " + name + " " + what);
    }

    Map<List<Entry>, Blob> indexes() {
        return indexes;
    }

    /** All that the store has, whether the manifest names it or not. */
    Set<String> objectNames() {
        return lengths.keySet();
    }

    Stream<Entry> entries() {
        return indexes.keySet().stream().flatMap(List::stream);
    }

    List<Entry.UnitCopy> units() {
        return entries()
                .filter(Entry.UnitCopy.class::isInstance)
                .map(Entry.UnitCopy.class::cast)
                .toList();
    }

    /** In the order of the log. */
    List<Entry.Pack> packs(Entry.Pack.Kind kind) {
        return entries()
                .flatMap(entry ->
                        entry instanceof Entry.Pack pack && pack.kind() == kind ? Stream.of(pack) : Stream.empty())
                .sorted(Comparator.comparingLong(Entry.Pack::lastIndex))
                .toList();
    }

    Bytes read(Blob blob) {
        Bytes content = store.get(blob.name());
        checkLength(blob, content == null ? null : Long.valueOf(content.length()));
        if (content == null || content.checksum() != blob.checksum()) {
            throw damage(store, blob.name(), "fails its checksum");
        }
        return content;
    }

    /** What the copy's own list of results says that it lacks. */
    LostResults lostIn(Entry.UnitCopy copy, ShardId shard) {
        ByteWriter whole = new ByteWriter();
        copy.files().stream()
                .filter(file -> file.file().path().equals(ResultFiles.manifestPathOf(shard)))
                .flatMap(file -> file.pieces().stream())
                .forEach(blob -> whole.putRaw(read(blob)));
        return LostResults.in(SealedFile.contentOf(whole.view()), copy.through());
    }

    private List<Entry> decode(Blob index) {
        return Codec.of(Manifest.Index.class).decode(read(index)).entries();
    }

    private void checkLengths(Stream<Entry> entries) {
        entries.flatMap(Entry::blobs).forEach(blob -> checkLength(blob, lengths.get(blob.name())));
    }

    private void checkLength(Blob blob, @Nullable Long length) {
        if (length == null) {
            Manifest now = Manifest.stillIn(store);
            throw (isPinned ? now.writer() == manifest.writer() : now.equals(manifest))
                    ? damage(store, blob.name(), "is missing")
                    : refusal(store, "is being changed by a backup; stop that, and try again");
        } else if (length != blob.length()) {
            throw damage(store, blob.name(), "has " + length + " bytes, and should have " + blob.length());
        }
    }
}
