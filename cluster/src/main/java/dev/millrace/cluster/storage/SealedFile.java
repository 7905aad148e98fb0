package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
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

    /** Throws {@link NewerFormatException} if a later release wrote the file. */
    public Content read() {
        int slash = path.lastIndexOf('/');
        if (!disk.list(path.substring(0, Math.max(slash, 0))).contains(path.substring(slash + 1))) {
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

    private String draftPath() {
        return path + DRAFT;
    }
}
