package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;

/** A file of byte strings that are found, and checked, by pointers kept elsewhere. */
final class SegmentFile implements AutoCloseable {
    record Extent(long position, int length, int checksum) {}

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

    void sync() {
        file.sync();
    }

    @Override
    public void close() {
        file.close();
    }
}
