package dev.millrace.cluster.archive;

import dev.millrace.cluster.backup.Inventory;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.records.Invariants;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds blobs to an archive, commits lists of entries, and deletes what those no longer name. */
final class ArchiveWriter {
    /** A blob is closed once it is this long. */
    static final int FULL_BYTES = 4 << 20;

    private final ArchiveStore store;
    private final long id;
    /** The blobs that are in the store, as far as this writer knows. */
    private final Set<Blob> stored = new LinkedHashSet<>();

    private Map<List<Entry>, Blob> indexes;
    /** The oldest first. */
    private final List<KeptState> kept;
    /** They share most of these. */
    private final Map<Blob, List<Entry>> keptIndexes = new LinkedHashMap<>();

    private Manifest manifest;
    private long nextNumber;
    private boolean isAbandoned;
    /** Those that a check is reading. */
    private volatile Set<Blob> pinned = Set.of();

    private volatile long writtenBytes;

    /** Takes the archive over from any earlier backup, or begins one in an empty store, which has no manifest to be found. The id is random. */
    ArchiveWriter(ArchiveStore store, @Nullable Manifest found, long id) {
        this.store = store;
        this.id = id;
        found = found != null ? found : new Manifest(0, 0, id, null, List.of());
        ArchiveReader reader = new ArchiveReader(store, found, false);
        indexes = reader.indexes();
        kept = new ArrayList<>(KeptState.in(store));
        indexesOfKept().forEach(index -> keptIndexes.put(index, reader.entriesIn(index)));
        manifest = new Manifest(found.level(), found.clusterId(), id, found.end(), found.indexes());
        // A failed run's leftovers may leave no room for the manifest, so they go first where that is safe.
        if (!store.isLocked()) {
            manifest.saveIn(store);
        }
        committedBlobs().forEach(stored::add);
        Set<String> wanted = stored.stream().map(Blob::name).collect(Collectors.toSet());
        reader.objectNames().stream()
                .filter(name -> name.startsWith(Blob.FOLDER) && !wanted.contains(name))
                .forEach(store::delete);
        if (store.isLocked()) {
            manifest.saveIn(store);
        }
    }

    @Nullable
    Head end() {
        return manifest.end();
    }

    Manifest manifest() {
        return manifest;
    }

    Stream<Entry> committed() {
        return indexes.keySet().stream().flatMap(List::stream);
    }

    /** Safe from any thread. */
    long writtenBytes() {
        return writtenBytes;
    }

    long committedBytes() {
        return committedBlobs().mapToLong(Blob::length).sum();
    }

    /** The refusal to write over what may be the only copy of something. */
    static MillraceException onlyCopy(ArchiveStore store, String what) {
        return ArchiveReader.refusal(
                store, what + ", and was left as it is. Restore from it, or back up to a new place");
    }

    MillraceException onlyCopyOf(String what) {
        return onlyCopy(store, what);
    }

    private MillraceException refusal(String why) {
        return ArchiveReader.refusal(store, why);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only one thread writes.
    Blob put(Bytes content) {
        Blob blob = new Blob(id, nextNumber++, content.length(), content.checksum());
        store.put(blob.name(), content);
        stored.add(blob);
        writtenBytes += content.length();
        return blob;
    }

    /** Reads the blobs that were committed, or have been put since. */
    Function<Blob, Bytes> blobs() {
        store.flush();
        return reader()::read;
    }

    /**
     * Each unit has an index, and so has each folder of packs. So a commit writes few, however long the log is.
     *
     * @param deletion what has been deleted since the last commit, which is then kept
     */
    void commit(Inventory at, Optional<String> deletion, Stream<Entry> entries) {
        Invariants.check(!isAbandoned, "a backup that was refused does not go on");
        Map<Object, List<Entry>> groups = entries.collect(Collectors.groupingBy(
                entry -> entry instanceof Entry.Pack pack ? pack.blob().folder() : ((Entry.UnitCopy) entry).unit(),
                LinkedHashMap::new,
                Collectors.toList()));
        Map<List<Entry>, Blob> next = new LinkedHashMap<>();
        for (List<Entry> group : groups.values()) {
            next.put(
                    group,
                    Objects.requireNonNullElseGet(
                            indexes.get(group),
                            () -> put(Codec.of(Manifest.Index.class).encode(new Manifest.Index(group)))));
        }
        store.flush();
        Manifest found = Manifest.stillIn(store);
        if (found.writer() != id) {
            throw refusal("has been taken over by another backup");
        } else if (!found.equals(manifest)) {
            throw ArchiveStore.away(store.place());
        }
        reviewKept(deletion, at.stock().head().time());
        manifest =
                new Manifest(at.level(), at.stock().clusterId(), id, at.stock().head(), List.copyOf(next.values()));
        manifest.saveIn(store);
        indexes = next;
    }

    private void reviewKept(Optional<String> deletion, long now) {
        List<KeptState> before = List.copyOf(kept);
        kept.removeIf(state -> state.keptUntil() <= now);
        Head end = manifest.end();
        if (end != null && deletion.isPresent()) {
            // A run that was killed may have kept it already.
            kept.removeIf(state -> state.end().equals(end));
            kept.add(new KeptState(
                    manifest.level(),
                    manifest.clusterId(),
                    end,
                    manifest.indexes(),
                    deletion.get(),
                    now + KeptState.KEPT_MS));
            indexes.forEach((entries, index) -> keptIndexes.put(index, entries));
            KeptState.surplusOf(deletion.get(), kept).ifPresent(kept::remove);
        }
        if (!kept.equals(before)) {
            KeptState.save(kept, store);
            keptIndexes.keySet().retainAll(indexesOfKept());
        }
    }

    private Set<Blob> indexesOfKept() {
        return kept.stream()
                .flatMap(state -> state.indexes().stream())
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** The archive as it was last committed. */
    ArchiveReader reader() {
        return new ArchiveReader(store, manifest, true);
    }

    /** Keeps the blobs of the last commit until {@link #unpin}, and gives its manifest. */
    Manifest pin() {
        pinned = committedBlobs().collect(Collectors.toSet());
        return manifest;
    }

    /** Safe from any thread. */
    void unpin() {
        pinned = Set.of();
    }

    /** Takes back all that was put since the last commit. Nothing can be committed afterwards. */
    void abandon() {
        isAbandoned = true;
        store.flush();
        sweep();
    }

    /** Deletes every blob that is neither committed nor pinned. */
    void sweep() {
        Set<Blob> wanted = Stream.concat(committedBlobs(), pinned.stream()).collect(Collectors.toSet());
        stored.stream().filter(blob -> !wanted.contains(blob)).forEach(blob -> store.delete(blob.name()));
        stored.retainAll(wanted);
    }

    private Stream<Blob> committedBlobs() {
        return Stream.concat(
                        blobsOf(indexes.values(), indexes.keySet()),
                        blobsOf(keptIndexes.keySet(), keptIndexes.values()))
                .distinct();
    }

    private static Stream<Blob> blobsOf(Collection<Blob> indexes, Collection<List<Entry>> entries) {
        return Stream.concat(
                indexes.stream(), entries.stream().flatMap(List::stream).flatMap(Entry::blobs));
    }
}
