package dev.millrace.cli.run;

import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.time.DataClock;
import dev.millrace.engine.time.StampSummary;
import dev.millrace.engine.time.Stamps;
import dev.millrace.records.Watermark;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One stream's offsets and watermark, which in a cluster are the sequencer's to keep. */
final class StreamClock {
    private static final int[] NONE_SKIPPED = {};

    final Script.Source source;

    /** Whether its records have an {@code accepted_at} of their own. */
    final boolean isLog;

    private final @Nullable Watermark rule;

    /** Null unless the watermark follows stamps that can be out of order, since the rows arrive by another time. */
    private final @Nullable DataClock disordered;

    private final boolean inStampOrder;

    /** By each watermark that has stood as a table changed, when the last such change was. */
    private final NavigableMap<Long, Long> tableChanges = new TreeMap<>();

    private long offset;
    private long lateRows;
    private long watermark;
    private long completeUntil = Long.MAX_VALUE;

    /** @param inStampOrder whether the rows arrive at the times in the watermark's column */
    StreamClock(Script.Source source, boolean isLog, boolean inStampOrder) {
        this.isLog = isLog;
        this.source = source;
        this.inStampOrder = inStampOrder;
        rule = source.schema().watermark();
        disordered = rule != null && rule.followsData() && !inStampOrder ? new DataClock(rule) : null;
    }

    LoggedRows accept(Timeline.Tick tick, long acceptedAt) {
        long inForce = rule == null || rule.followsData() ? watermark : rule.behind(tick.first());
        LoggedRows rows = new LoggedRows(
                source.id(), source.schema(), acceptedAt, offset, tick.rows().bytes(), NONE_SKIPPED, inForce);
        offset += tick.rows().rowCount();
        Stamps stamps = Stamps.of(source.schema(), tick.rows());
        if (stamps != null) {
            lateRows += stamps.countLate(acceptedAt, inForce);
            StampSummary summary = disordered == null ? null : stamps.summarize(acceptedAt);
            if (disordered != null && summary != null) {
                disordered.observe(summary, acceptedAt);
            }
        }
        return rows;
    }

    /** Returns whether a watermark that follows the data has moved with the tick. */
    boolean tick(long acceptedAt) {
        if (disordered != null) {
            disordered.tick(acceptedAt);
            return moveTo(disordered.watermark());
        }
        return rule != null && moveTo(rule.behind(acceptedAt));
    }

    /**
     * Stamps that are the files' clock are complete up to its end. Others are complete only up to their watermark.
     *
     * @return whether a watermark that follows the data has moved
     */
    boolean end(long endsAt) {
        boolean moved = inStampOrder ? moveTo(endsAt) : tick(endsAt - 1);
        completeUntil = inStampOrder || rule == null ? endsAt : rule.followsData() ? watermark : rule.behind(endsAt);
        return moved;
    }

    /** A window on measured time that ends after this was still open when the files ended. */
    long completeUntil() {
        return completeUntil;
    }

    void onTableChange(long time) {
        tableChanges.put(watermark, time);
    }

    /** An instant at which the tables were as they were when a watermark that follows the data passed this end. */
    long tablesTimeAt(long end) {
        Map.Entry<Long, Long> last = tableChanges.lowerEntry(end);
        return last == null ? 0 : last.getValue();
    }

    boolean isInStampOrder() {
        return inStampOrder;
    }

    boolean moveTo(long time) {
        boolean moves = rule != null && rule.followsData() && time > watermark;
        watermark = moves ? time : watermark;
        return moves;
    }

    long watermark() {
        return watermark;
    }

    long lateRows() {
        return lateRows;
    }
}
