package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level10;
import dev.millrace.records.Watermark;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * When a query on measured time can move through an understudy. That lacks the rows which came before it, and some of those were stamped
 * ahead. So it gives only the windows that start past every such stamp, and past every mark that was made before it.
 */
public final class MeasuredMove {
    private MeasuredMove() {}

    /**
     * For an understudy that starts now, the start of the first window that it is sure to give as the query would. Empty if the watermark may
     * never get there, or if the query carries anything from one window to the next.
     */
    public static OptionalLong completeFrom(QueryInfo query, ClusterView view) {
        if (!view.follows(Level10.MEASURED_AND_LATE_QUERIES_REJOIN)
                || !query.registration().isPlainWindow()
                || view.catalog().isReader(query)) {
            return OptionalLong.empty();
        }
        int streamId = query.registration().streamId();
        Watermark rule =
                Objects.requireNonNull(view.catalog().stream(streamId).schema().watermark());
        Footing footing = view.footingOf(streamId);
        long from = rule.followsData() ? footing.completeFrom() : view.time() + rule.maxAheadMs();
        long lostAt = view.losses().latestAt();
        boolean isPastAll = from >= query.completeFrom()
                && from >= view.spells(streamId).markedBefore()
                && (lostAt == 0 || from >= lostAt + rule.maxAheadMs())
                && footing.unbelieved().stream().allMatch(stamps -> from > stamps.last());
        return isPastAll ? OptionalLong.of(from) : OptionalLong.empty();
    }
}
