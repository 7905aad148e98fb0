package dev.millrace.cluster.view;

import dev.millrace.engine.time.WindowGrid;
import java.util.HashMap;
import java.util.Map;

/** Tells which readers of results have yet to be sent a window that the queries under them had closed by some time. */
public final class Arrears {
    /** A reader that is dropped while it is further behind ends in an error. A DROP waits for longer than this. */
    public static final long FORGIVEN_MS = 2_000;

    private final ClusterView view;
    private final long time;
    private final Map<Integer, Long> dueByStream = new HashMap<>();

    public Arrears(ClusterView view, long time) {
        this.view = view;
        this.time = time;
    }

    /** Always false for a query on a stream, and for one that has been dropped or stopped. */
    public boolean areOwedTo(long queryId) {
        QueryInfo query = view.catalog().query(queryId);
        if (query == null
                || query.isDropped()
                || view.derived().get(query.registration().streamId()) == null
                || view.catalog().stop(queryId) != null) {
            return false;
        }
        long reached = Math.max(query.givesEndsAfter(), query.clock().endAt(view.time(), view));
        return reached < WindowGrid.of(query.registration().plan()).lastEndAtOrBefore(dueOf(query));
    }

    /** Where its clock would have stood if results took no time to pass up. */
    private long dueOf(QueryInfo query) {
        DerivedStream stream = view.derived().get(query.registration().streamId());
        if (stream == null) {
            return query.clock().endAt(time, view);
        }
        if (!dueByStream.containsKey(stream.streamId())) {
            long due = Long.MAX_VALUE;
            for (int position = 0; position < stream.lives().length; position++) {
                QueryInfo input = stream.input(position, view.catalog());
                due = Math.min(due, input == null ? 0 : dueOf(input));
            }
            dueByStream.put(stream.streamId(), due);
        }
        return dueByStream.getOrDefault(stream.streamId(), 0L);
    }
}
