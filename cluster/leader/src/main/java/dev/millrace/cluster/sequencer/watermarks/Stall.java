package dev.millrace.cluster.sequencer.watermarks;

import dev.millrace.cluster.view.Patience;
import org.jspecify.annotations.Nullable;

/**
 * The latest stretch in which the cluster stalled a stream's rows.
 *
 * @param signAt the time of its last sign
 * @param until by when the retries have landed. A sign after that begins another stall
 * @param backlogUntil by when a producer that catches up at twice its usual pace has done so
 */
record Stall(int streamId, long from, long signAt, long until, long backlogUntil) {
    /** The stall that a sign belongs to, which says that rows have been held up since {@code from}. */
    static Stall afterSign(@Nullable Stall last, int streamId, long from, long time, long until) {
        if (last == null) {
            return new Stall(streamId, from, time, until, 0);
        }
        return new Stall(
                streamId, from <= last.until ? last.from : from, time, Math.max(until, last.until), last.backlogUntil);
    }

    /** If rows flow again from this time, their backlog takes as long again. */
    Stall withBacklogFrom(long endsAt) {
        long landedAt = endsAt + Math.min(endsAt - from, Patience.LONGEST_BACKLOG_MS);
        return new Stall(streamId, from, signAt, until, Math.max(backlogUntil, landedAt));
    }

    long lengthMs() {
        return signAt - from;
    }
}
