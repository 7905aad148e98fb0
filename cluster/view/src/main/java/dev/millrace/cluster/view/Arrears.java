package dev.millrace.cluster.view;

import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level3;
import java.util.HashMap;
import java.util.Map;

/** Tells which readers of results have yet to be sent a window that the queries under them had closed by some time. */
public final class Arrears {
    /** A reader that is dropped while it is further behind ends in an error. A DROP waits for longer than this. */
    public static final long FORGIVEN_MS = 15_000;

    private final ClusterView view;
    private final long time;
    private final RootClocks.Finder roots;
    /** By derived stream. Layers may share their inputs many times over. */
    private final Map<Integer, Long> closings = new HashMap<>();

    public Arrears(ClusterView view, long time) {
        this.view = view;
        this.time = time;
        roots = new RootClocks.Finder(view);
    }

    /** Always false for a query on a stream, and for one that has been dropped or stopped. */
    public boolean areOwedTo(long queryId) {
        QueryInfo query = view.catalog().query(queryId);
        return query != null
                && isLiveReader(query)
                && awaitedEnd(query) <= roots.of(query).endAt(time, view);
    }

    /** The same, but only for what the shards under it can have given. They give nothing between the ends of their epochs. */
    public boolean areOnTheWayTo(long queryId) {
        QueryInfo query = view.catalog().query(queryId);
        return query != null && isLiveReader(query) && awaitedEnd(query) <= closedUnder(query);
    }

    /** As {@link RootClocks#endAt}, with each root at its own last closing. */
    private long closedUnder(QueryInfo query) {
        DerivedStream stream = view.derived().get(query.registration().streamId());
        if (stream == null) {
            return query.clock().endAt(query.lastClosing(time), view);
        }
        if (view.catalog().readerEnd(query.id()) != null) {
            return roots.of(query).endAt(time, view);
        }
        Long known = closings.get(stream.streamId());
        if (known != null) {
            return known;
        }
        long end = roots.of(stream).endAt(time, view);
        for (int position = 0; position < stream.lives().length; position++) {
            QueryInfo input = stream.input(position, view.catalog());
            if (input != null) {
                end = Math.min(
                        end,
                        closedUnder(input)
                                - stream.plan().inputs().get(position).trailMs());
            }
        }
        closings.put(stream.streamId(), end);
        return end;
    }

    /** The {@code ends_at} of a query that is dropped at this time: it has had every window that had closed by the answer. */
    public long endOf(QueryInfo query) {
        return view.follows(Level3.A_READERS_END_IS_LOGGED) && areOwedTo(query.id())
                ? Math.max(query.startsAt(), roots.of(query).lastTimeBefore(awaitedEnd(query), time, view))
                : time;
    }

    /** Whether it reads results, and is neither dropped nor stopped. */
    public boolean isLiveReader(QueryInfo query) {
        return !query.isDropped()
                && view.derived().get(query.registration().streamId()) != null
                && view.catalog().stop(query.id()) == null;
    }

    public RootClocks rootsOf(QueryInfo query) {
        return roots.of(query);
    }

    private long awaitedEnd(QueryInfo query) {
        long reached = Math.max(query.givesEndsAfter(), query.clock().endAt(view.time(), view));
        return WindowGrid.of(query.registration().plan()).firstEndAfter(reached);
    }
}
