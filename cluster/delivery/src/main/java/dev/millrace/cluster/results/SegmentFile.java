package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.Arrays;

/** A file of byte strings that are found, and checked, by pointers kept elsewhere. */
final class SegmentFile implements AutoCloseable {
    private static final int BLOCK_BYTES = 32 << 10;

    record Extent(long position, int length, int checksum) {}

    /** A long string, with a checksum for each block, so that any part can be read alone. */
    record Blocks(long position, int length, int[] checksums) {}

    /** The file does not hold what a pointer says. */
    static final class DamagedException extends Exception {
        private static final long serialVersionUID = 1;

        private final long segmentId;

        DamagedException(long segmentId) {
            this.segmentId = segmentId;
        }

        long segmentId() {
            return segmentId;
        }
    }

    private final long id;
    private final Disk.File file;

    SegmentFile(Disk disk, String folder, long id) {
        this.id = id;
        file = disk.open(folder + "/" + nameOf(id));
    }

    static String nameOf(long id) {
        return id + ".segment";
    }

    Extent append(Bytes bytes) {
        Extent extent = new Extent(file.size(), bytes.length(), bytes.checksum());
        file.append(bytes);
        return extent;
    }

    <T> Extent append(Class<T> type, T value) {
        return append(Codec.of(type).encode(value));
    }

    Blocks appendInBlocks(Bytes bytes) {
        int[] checksums = new int[(bytes.length() + BLOCK_BYTES - 1) / BLOCK_BYTES];
        Arrays.setAll(checksums, block -> checksumAt(bytes, block * BLOCK_BYTES));
        Blocks blocks = new Blocks(file.size(), bytes.length(), checksums);
        file.append(bytes);
        return blocks;
    }

    Bytes read(Blocks blocks, int offset, int length) throws DamagedException {
        int first = offset / BLOCK_BYTES;
        int from = first * BLOCK_BYTES;
        int to = (int) Math.min(blocks.length(), (offset + length + BLOCK_BYTES - 1L) / BLOCK_BYTES * BLOCK_BYTES);
        Bytes bytes = blocks.position() + to <= file.size()
                ? Bytes.of(file.read(blocks.position() + from, to - from))
                : Bytes.EMPTY;
        for (int at = 0; at < to - from; at += BLOCK_BYTES) {
            if (bytes.length() != to - from || checksumAt(bytes, at) != blocks.checksums()[first + at / BLOCK_BYTES]) {
                throw new DamagedException(id);
            }
        }
        return Bytes.of(bytes.slice(offset - from, length).toArray());
    }

    Bytes read(Extent extent) throws DamagedException {
        Bytes bytes = reaches(extent) ? Bytes.of(file.read(extent.position(), extent.length())) : Bytes.EMPTY;
        if (bytes.length() != extent.length() || bytes.checksum() != extent.checksum()) {
            throw new DamagedException(id);
        }
        return bytes;
    }

    <T> T read(Class<T> type, Extent extent) throws DamagedException {
        return Codec.of(type).decode(read(extent));
    }

    boolean reaches(Extent extent) {
        return extent.position() + extent.length() <= file.size();
    }

    /** Frees whatever a write that was never committed left after the extent. */
    void truncateAfter(Extent last) {
        if (file.size() > last.position() + last.length()) {
            file.truncate(last.position() + last.length());
        }
    }

    void sync() {
        file.sync();
    }

    @Override
    public void close() {
        file.close();
    }

    private static int checksumAt(Bytes bytes, int offset) {
        return bytes.slice(offset, Math.min(BLOCK_BYTES, bytes.length() - offset))
                .checksum();
    }
}
