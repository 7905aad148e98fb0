package dev.millrace.records;

import org.jspecify.annotations.Nullable;

/**
 * The reply to accepted records.
 *
 * @param late how many of them came too late for windows on measured time, or null if the stream has no watermark
 */
public record Ack(
        int accepted,
        long acceptedAt,
        long firstOffset,
        boolean duplicate,
        @Nullable Integer late) {
    public Ack(int accepted, long acceptedAt, long firstOffset, boolean duplicate) {
        this(accepted, acceptedAt, firstOffset, duplicate, null);
    }

    public Ack withLate(int count) {
        return new Ack(accepted, acceptedAt, firstOffset, duplicate, count);
    }
}
