package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A whole file. After a power cut it holds either what the last write gave it, or what the one before did.
 *
 * <pre>file = checksum of the rest (4 bytes) | format version (4 bytes) | content</pre>
 *
 * @param version of the content's format, which is the owner's to raise
 */
public record SealedFile(Disk disk, String path, int version) {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int PIECE_BYTES = 1 << 20;
    private static final String DRAFT = ".draft";

    public sealed interface Content permits Content.Intact, Content.Missing, Content.Corrupt {
        record Intact(Bytes bytes) implements Content {}

        record Missing() implements Content {}

        record Corrupt() implements Content {}
    }

    /** The content is the parts laid end to end. It is durable when this returns. */
    public void write(Bytes... parts) {
        Bytes versionBytes = new ByteWriter(Integer.BYTES).putInt(version).view();
        Bytes[] checked = Pieces.prepend(versionBytes, parts);
        Bytes checksum =
                new ByteWriter(Integer.BYTES).putInt(Pieces.checksum(checked)).view();
        try (Disk.File draft = disk.open(draftPath())) {
            draft.truncate(0);
            draft.append(Pieces.prepend(checksum, checked));
            draft.sync();
        }
        disk.rename(draftPath(), path);
    }

    /**
     * The same for content that is too large to keep. The source gives it to a sink piece by piece, and is asked twice, since the checksum
     * goes first. Returns its length.
     */
    public long writeFrom(Consumer<Consumer<Bytes>> source) {
        int checksum = pass(source, piece -> {});
        long length;
        try (Disk.File draft = disk.open(draftPath())) {
            draft.truncate(0);
            draft.append(new ByteWriter(Integer.BYTES).putInt(checksum).view());
            Invariants.check(pass(source, draft::append) == checksum, "a file's source gives the same twice");
            draft.sync();
            length = draft.size() - HEADER_BYTES;
        }
        disk.rename(draftPath(), path);
        return length;
    }

    /** Throws {@link NewerFormatException} if a later release wrote the file. */
    public Content read() {
        if (!exists()) {
            return new Content.Missing();
        }
        Bytes whole;
        try (Disk.File file = disk.open(path)) {
            whole = Bytes.of(file.read(0, Math.toIntExact(file.size())));
        }
        if (whole.length() < HEADER_BYTES) {
            return new Content.Corrupt();
        }
        ByteReader in = new ByteReader(whole);
        if (in.getInt() != whole.slice(Integer.BYTES, in.remaining()).checksum()) {
            return new Content.Corrupt();
        }
        int found = in.getInt();
        if (found > version) {
            throw new NewerFormatException(path, found, version);
        }
        return new Content.Intact(in.getRaw(in.remaining()));
    }

    /** Whether it is as {@link #write} would leave it. It is compared a piece at a time, so that no second copy is needed. */
    public boolean holds(Bytes content) {
        if (!exists()) {
            return false;
        }
        Bytes header = new ByteWriter(HEADER_BYTES)
                .putInt(pass(sink -> sink.accept(content), piece -> {}))
                .putInt(version)
                .view();
        try (Disk.File file = disk.open(path)) {
            boolean same = file.size() == (long) HEADER_BYTES + content.length()
                    && Bytes.of(file.read(0, HEADER_BYTES)).equals(header);
            for (int at = 0; same && at < content.length(); at += PIECE_BYTES) {
                int length = Math.min(PIECE_BYTES, content.length() - at);
                same = Bytes.of(file.read((long) HEADER_BYTES + at, length)).equals(content.slice(at, length));
            }
            return same;
        }
    }

    /** For an owner that can do without the file, whether it is missing or corrupt. */
    public @Nullable Bytes readIfIntact() {
        return read() instanceof Content.Intact intact ? intact.bytes() : null;
    }

    public void delete() {
        disk.delete(draftPath());
        disk.delete(path);
    }

    /** Frees what writes that failed have left in a folder. None may be under way. */
    public static void deleteDrafts(Disk disk, String folder) {
        disk.list(folder).stream()
                .filter(name -> name.endsWith(DRAFT))
                .forEach(name -> disk.delete(folder + "/" + name));
    }

    /** Gives the sink all that the checksum covers, and returns that. */
    private int pass(Consumer<Consumer<Bytes>> source, Consumer<Bytes> sink) {
        CRC32C crc = new CRC32C();
        Consumer<Bytes> checked = sink.andThen(piece -> crc.update(piece.array(), piece.offset(), piece.length()));
        checked.accept(new ByteWriter(Integer.BYTES).putInt(version).view());
        source.accept(checked);
        return (int) crc.getValue();
    }

    private boolean exists() {
        int slash = path.lastIndexOf('/');
        return disk.list(path.substring(0, Math.max(slash, 0))).contains(path.substring(slash + 1));
    }

    private String draftPath() {
        return path + DRAFT;
    }
}
