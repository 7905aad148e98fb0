package dev.millrace.records;

import dev.millrace.records.wire.Bytes;

/**
 * Checked rows in the compact column encoding that serves for requests, disk, copies and hops. The bytes are a run of
 * self-delimiting chunks, so two runs laid end to end are a valid run.
 */
public record EncodedRows(Bytes bytes, int rowCount) {
    /** Those that are left without these first chunks. */
    public EncodedRows after(EncodedRows first) {
        int taken = first.bytes.length();
        return new EncodedRows(bytes.slice(taken, bytes.length() - taken), rowCount - first.rowCount);
    }
}
