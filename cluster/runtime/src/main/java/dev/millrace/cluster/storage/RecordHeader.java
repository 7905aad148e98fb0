package dev.millrace.cluster.storage;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * What comes before each record of a {@link RecordLog}.
 *
 * <pre>header = length | synced bytes | format version | content's checksum | header's checksum     (4 bytes each)</pre>
 *
 * <p>The header's checksum also covers the record's position, so a header is valid only at the place where it was
 * written. That lets a reader find the next record after a damaged one.
 *
 * @param syncedBytes how much of the segment had been synced when this record was appended; a fault within that much is
 *     damage, and not a torn write
 */
record RecordHeader(int length, int syncedBytes, int version, int contentChecksum) {
    static final int BYTES = 5 * Integer.BYTES;

    Bytes encode(long position) {
        return new ByteWriter(BYTES)
                .putInt(length)
                .putInt(syncedBytes)
                .putInt(version)
                .putInt(contentChecksum)
                .putInt(checksum(position))
                .view();
    }

    /** Null unless the bytes are a header that was written at this position. */
    static @Nullable RecordHeader decode(Bytes bytes, long position) {
        ByteReader in = new ByteReader(bytes);
        RecordHeader header = new RecordHeader(in.getInt(), in.getInt(), in.getInt(), in.getInt());
        boolean plausible =
                header.length >= 0 && header.syncedBytes >= 0 && header.syncedBytes <= RecordLog.offsetOf(position);
        return plausible && in.getInt() == header.checksum(position) ? header : null;
    }

    private int checksum(long position) {
        return new ByteWriter(BYTES + Integer.BYTES)
                .putLong(position)
                .putInt(length)
                .putInt(syncedBytes)
                .putInt(version)
                .putInt(contentChecksum)
                .view()
                .checksum();
    }
}
