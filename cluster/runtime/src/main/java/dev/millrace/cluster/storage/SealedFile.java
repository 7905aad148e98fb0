package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.function.Consumer;
import java.util.function.Function;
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
    private static final String SPOOL = ".fetched" + DRAFT;

    public sealed interface Content permits Content.Intact, Content.Missing, Content.Corrupt {
        record Intact(Bytes bytes) implements Content {}

        record Missing() implements Content {}

        record Corrupt() implements Content {}
    }

    public enum Health {
        INTACT,
        MISSING,
        CORRUPT
    }

    /** What a reading found. Two intact files with the same content give equal ones. */
    public record Check(Health health, long fileBytes, int checksum) {
        public static final Check MISSING = new Check(Health.MISSING, 0, 0);
        static final Check CORRUPT = new Check(Health.CORRUPT, 0, 0);

        public boolean isIntact() {
            return health == Health.INTACT;
        }
    }

    /** A write that has yet to touch the disk. */
    public record Write(long fileBytes, Runnable action) {}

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
        Write write = prepare(source);
        write.action().run();
        return write.fileBytes() - HEADER_BYTES;
    }

    /** The first half of {@link #writeFrom}, for an owner that must find room. */
    public Write prepare(Consumer<Consumer<Bytes>> source) {
        long[] bytes = {Integer.BYTES};
        int checksum = pass(source, piece -> bytes[0] += piece.length());
        return new Write(bytes[0], () -> {
            try (Disk.File draft = disk.open(draftPath())) {
                draft.truncate(0);
                draft.append(new ByteWriter(Integer.BYTES).putInt(checksum).view());
                Invariants.check(pass(source, draft::append) == checksum, "a file's source gives the same twice");
                draft.sync();
            }
            disk.rename(draftPath(), path);
        });
    }

    /** Throws {@link NewerFormatException} if a later release wrote the file. */
    public Content read() {
        if (!exists()) {
            return new Content.Missing();
        }
        try (Disk.File file = disk.open(path)) {
            return read(file);
        }
    }

    /** The same for the version that was opened, which later writes leave as it is. */
    public Content read(Disk.File file) {
        Bytes whole = Bytes.of(file.read(0, Math.toIntExact(file.size())));
        if (whole.length() < HEADER_BYTES) {
            return new Content.Corrupt();
        }
        ByteReader in = new ByteReader(whole);
        if (in.getInt() != whole.slice(Integer.BYTES, in.remaining()).checksum()) {
            return new Content.Corrupt();
        }
        requireKnown(in.getInt());
        return new Content.Intact(in.getRaw(in.remaining()));
    }

    /** As {@link #read}, a piece at a time and without keeping any. */
    public Check check() {
        if (!exists()) {
            return Check.MISSING;
        }
        try (Disk.File file = disk.open(path)) {
            return check(file);
        }
    }

    /** The same for the version that was opened. */
    public Check check(Disk.File file) {
        long size = file.size();
        if (size < HEADER_BYTES) {
            return Check.CORRUPT;
        }
        ByteReader header = new ByteReader(Bytes.of(file.read(0, HEADER_BYTES)));
        int checksum = header.getInt();
        CRC32C crc = new CRC32C();
        forEachPiece(file, Integer.BYTES, piece -> crc.update(piece.array()));
        if ((int) crc.getValue() != checksum) {
            return Check.CORRUPT;
        }
        requireKnown(header.getInt());
        return new Check(Health.INTACT, size, checksum);
    }

    /** The version that was opened, unchecked. */
    public CommittedFile describe(Disk.File file) {
        return new CommittedFile(
                path,
                file.size(),
                0,
                HEADER_BYTES,
                Bytes.of(file.read(0, HEADER_BYTES)).checksum());
    }

    /** Of a copy of a whole file that is known to be intact. */
    public static Bytes contentOf(Bytes whole) {
        return whole.slice(HEADER_BYTES, whole.length() - HEADER_BYTES);
    }

    /** The whole file that would have this content. */
    public static Bytes wholeOf(int version, Bytes content) {
        Bytes whole = new ByteWriter(HEADER_BYTES + content.length())
                .putInt(0)
                .putInt(version)
                .putRaw(content)
                .view();
        byte[] checksum = new ByteWriter()
                .putInt(whole.slice(Integer.BYTES, whole.length() - Integer.BYTES)
                        .checksum())
                .toArray();
        System.arraycopy(checksum, 0, whole.array(), whole.offset(), checksum.length);
        return whole;
    }

    /** Lets the reader go through content that is too large to keep. {@link #check} the file first. */
    public <T> T readWith(Function<ByteReader, T> reader) {
        try (Disk.File file = disk.open(path)) {
            long[] at = {HEADER_BYTES};
            return reader.apply(new ByteReader(Math.max(0, file.size() - HEADER_BYTES), most -> {
                byte[] piece = file.read(at[0], most);
                at[0] += piece.length;
                return Bytes.of(piece);
            }));
        }
    }

    /** Some of the file as it is on disk, unchecked. Its version is the file's checksum. */
    public Piece piece(Piece.Wanted wanted) {
        if (!exists()) {
            return Piece.NONE;
        }
        try (Disk.File file = disk.open(path)) {
            long size = file.size();
            if (size < HEADER_BYTES || wanted.offset() >= size) {
                return Piece.NONE;
            }
            int checksum = new ByteReader(Bytes.of(file.read(0, Integer.BYTES))).getInt();
            byte[] read = file.read(wanted.offset(), (int) Math.min(wanted.mostBytes(), size - wanted.offset()));
            return Piece.of(checksum, size, Bytes.of(read), wanted);
        }
    }

    /** Makes the other file the same as this one. It is durable when this returns. */
    void copyTo(SealedFile other) {
        try (Disk.File file = disk.open(path);
                Disk.File draft = disk.open(other.draftPath())) {
            draft.truncate(0);
            forEachPiece(file, 0, draft::append);
            draft.sync();
        }
        disk.rename(other.draftPath(), other.path);
    }

    /** A file beside this one for a copy on its way from elsewhere. It counts as a draft. */
    public SealedFile spool() {
        return new SealedFile(disk, path + SPOOL, version);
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

    private void requireKnown(int found) {
        if (found > version) {
            throw new NewerFormatException(path, found, version);
        }
    }

    private static void forEachPiece(Disk.File file, long from, Consumer<Bytes> sink) {
        long size = file.size();
        for (long at = from; at < size; at += PIECE_BYTES) {
            sink.accept(Bytes.of(file.read(at, (int) Math.min(PIECE_BYTES, size - at))));
        }
    }

    public boolean exists() {
        int slash = path.lastIndexOf('/');
        return disk.list(path.substring(0, Math.max(slash, 0))).contains(path.substring(slash + 1));
    }

    private String draftPath() {
        return path + DRAFT;
    }
}
