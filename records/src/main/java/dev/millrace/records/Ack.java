package dev.millrace.records;

import org.jspecify.annotations.Nullable;

/**
 * The reply to accepted records.
 *
 * @param late how many of them came too late for windows on measured time, or null if the stream has no watermark
 * @param position the answer to a {@link Condition.Ask}
 */
public record Ack(
        int accepted,
        long acceptedAt,
        long firstOffset,
        boolean duplicate,
        @Nullable Integer late,
        @Nullable String position) {
    public Ack(int accepted, long acceptedAt, long firstOffset, boolean duplicate) {
        this(accepted, acceptedAt, firstOffset, duplicate, null, null);
    }

    public Ack(int accepted, long acceptedAt, long firstOffset, boolean duplicate, @Nullable Integer late) {
        this(accepted, acceptedAt, firstOffset, duplicate, late, null);
    }

    public Ack withLate(int count) {
        return new Ack(accepted, acceptedAt, firstOffset, duplicate, count, position);
    }

    public Ack withPosition(@Nullable String text) {
        return new Ack(accepted, acceptedAt, firstOffset, duplicate, late, text);
    }
}
