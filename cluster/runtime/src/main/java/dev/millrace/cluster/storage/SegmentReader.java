package dev.millrace.cluster.storage;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** Reads the records of one segment file, as it was when the reader was made. */
final class SegmentReader implements AutoCloseable {
    /** An intact record. */
    record Entry(int offset, RecordHeader header, Bytes content) {
        int end() {
            return offset + RecordHeader.BYTES + header.length();
        }
    }

    private final Disk.File file;
    private final String path;
    private final int segment;
    private final int version;
    private final int readAheadBytes;
    private final int size;
    private Bytes window = Bytes.EMPTY;
    private int windowOffset;

    SegmentReader(Disk disk, String path, int segment, int version, int readAheadBytes) {
        this.file = disk.open(path);
        this.path = path;
        this.segment = segment;
        this.version = version;
        this.readAheadBytes = readAheadBytes;
        this.size = Math.toIntExact(file.size());
    }

    int size() {
        return size;
    }

    @Nullable
    Entry at(int offset) {
        RecordHeader header = headerAt(offset);
        return header == null ? null : entry(offset, header);
    }

    /** The first intact record at or after the offset. */
    @Nullable
    Entry from(int offset) {
        for (int next = offset; next <= size - RecordHeader.BYTES; next++) {
            Entry entry = at(next);
            if (entry != null) {
                return entry;
            }
        }
        return null;
    }

    @Override
    public void close() {
        file.close();
    }

    private @Nullable RecordHeader headerAt(int offset) {
        if (offset > size - RecordHeader.BYTES) {
            return null;
        }
        return RecordHeader.decode(bytes(offset, RecordHeader.BYTES), RecordLog.position(segment, offset));
    }

    private @Nullable Entry entry(int offset, RecordHeader header) {
        if (header.version() > version) {
            throw new NewerFormatException(path, header.version(), version);
        }
        int start = offset + RecordHeader.BYTES;
        if (header.length() > size - start) {
            return null;
        }
        Bytes content = bytes(start, header.length());
        return content.checksum() == header.contentChecksum() ? new Entry(offset, header, content) : null;
    }

    private Bytes bytes(int offset, int length) {
        if (offset < windowOffset || offset + length > windowOffset + window.length()) {
            window = Bytes.of(file.read(offset, Math.max(length, Math.min(readAheadBytes, size - offset))));
            windowOffset = offset;
        }
        return window.slice(offset - windowOffset, length);
    }
}
