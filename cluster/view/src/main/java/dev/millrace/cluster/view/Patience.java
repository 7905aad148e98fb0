package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Watermark;
import org.jspecify.annotations.Nullable;

/**
 * How overdue a tick, a report or a reply may be before it counts as holding a stream's rows up. That must be known before the
 * watermark passes those rows, so a short delay gets little patience.
 */
public final class Patience {
    /** A healthy cluster can be this late, and would then be in a hold for good. */
    public static final long LEAST_MS = 150;

    public static final long MOST_MS = 500;

    /**
     * A node or a request that stands still for half a second distorts windows on {@code accepted_at}. To be known before they close, that
     * counts as a stall a little sooner.
     */
    public static final long STALL_MS = 450;

    /** A node serves a producer for at least this long after a request, unless the producer is heard elsewhere. */
    public static final long SERVES_FOR_MS = 5 * 60_000;

    /** Requests that are further apart are no habit. It allows for a day of 25 hours. */
    public static final long LONGEST_PERIOD_MS = 26 * 3_600_000;

    /** A balancer that picks a node at random seldom passes one over for this many times as long as it has before. */
    public static final int TURNS_MISSED = 8;

    /** No backlog is waited for, or marked, for longer. */
    public static final long LONGEST_BACKLOG_MS = 10 * 60_000;

    /** See {@link #excuses}. */
    public static final long UNUSED_STREAMS_MS = 700;

    /** One part for a report to be due, one for it to be overdue, and one for the rows' age. */
    private static final int PARTS_OF_DELAY = 3;

    private Patience() {}

    /** The stream is null if it is not known. A derived one waits for its rows, however long they take. */
    public static long of(@Nullable StreamInfo stream) {
        Watermark rule = stream == null ? null : stream.schema().watermark();
        return rule == null || rule.isDerived()
                ? MOST_MS
                : Math.max(LEAST_MS, Math.min(MOST_MS, rule.delayMs() / PARTS_OF_DELAY));
    }

    /** Until some stream has had a record, a short stop of the ticks, such as while small nodes take in their queries, is no stall. */
    public static boolean excuses(ClusterView view, long silenceMs) {
        return silenceMs <= UNUSED_STREAMS_MS
                && view.follows(Level8.STALLS_BEFORE_ANY_RECORD_ARE_EXCUSED)
                && view.catalog().liveStreams().stream().allMatch(stream -> view.nextOffset(stream.id()) == 0);
    }

    public static long leastIn(Catalog catalog) {
        return catalog.leastPatienceMs();
    }
}
