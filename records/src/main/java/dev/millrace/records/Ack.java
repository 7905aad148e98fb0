package dev.millrace.records;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The reply to accepted records.
 *
 * @param late how many of them came too late for windows on measured time, or null if the stream has no watermark
 * @param position the answer to a {@link Condition.Ask}
 * @param refused of a {@link Condition.SeriesPoints}, if any were
 */
public record Ack(
        int accepted,
        long acceptedAt,
        long firstOffset,
        boolean duplicate,
        @Nullable Integer late,
        @Nullable String position,
        @Nullable List<RefusedLines> refused) {
    public Ack(int accepted, long acceptedAt, long firstOffset, boolean duplicate) {
        this(accepted, acceptedAt, firstOffset, duplicate, null, null);
    }

    public Ack(int accepted, long acceptedAt, long firstOffset, boolean duplicate, @Nullable Integer late) {
        this(accepted, acceptedAt, firstOffset, duplicate, late, null);
    }

    public Ack(
            int accepted,
            long acceptedAt,
            long firstOffset,
            boolean duplicate,
            @Nullable Integer late,
            @Nullable String position) {
        this(accepted, acceptedAt, firstOffset, duplicate, late, position, null);
    }

    public Ack withLate(int count) {
        return new Ack(accepted, acceptedAt, firstOffset, duplicate, count, position, refused);
    }

    public Ack withPosition(@Nullable String text) {
        return new Ack(accepted, acceptedAt, firstOffset, duplicate, late, text, refused);
    }

    public Ack withRefused(List<RefusedLines> lines) {
        return new Ack(accepted, acceptedAt, firstOffset, duplicate, late, position, lines);
    }
}
