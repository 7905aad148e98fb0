package dev.millrace.engine;

import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;

/**
 * One batch of the log, with what its tick says of it.
 *
 * @param firstOffset the offset of the first row that is not skipped; skipped rows have none
 * @param skipped rising pairs of (first row, row after the last) that are repeats and do not count
 * @param watermark what the rows were judged by, if the stream has one
 * @param part the rows that are to be folded. It is the whole unless the stream has a watermark
 */
public record LoggedRows(
        int streamId,
        Schema schema,
        long acceptedAt,
        long firstOffset,
        Bytes rows,
        int[] skipped,
        long watermark,
        Part part) {
    public LoggedRows(
            int streamId, Schema schema, long acceptedAt, long firstOffset, Bytes rows, int[] skipped, long watermark) {
        this(streamId, schema, acceptedAt, firstOffset, rows, skipped, watermark, Part.WHOLE);
    }

    /** Of a stream with no watermark. */
    public LoggedRows(int streamId, Schema schema, long acceptedAt, long firstOffset, Bytes rows, int[] skipped) {
        this(streamId, schema, acceptedAt, firstOffset, rows, skipped, 0);
    }
}
