package dev.millrace.cluster.view;

import dev.millrace.engine.LateRows;
import dev.millrace.engine.Twin;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A {@link Twin} whose rows a query's subscribers are told of: its own, or that of a query under it. */
public final class LateSource {
    private final QueryInfo twin;

    /** For each way from the twin up to the query, those whose results it passes through, the lowest first. */
    private final List<List<QueryInfo>> paths = new ArrayList<>();

    private LateSource(QueryInfo twin) {
        this.twin = twin;
    }

    /** For one registration, in order of id. It must be asked again when the catalog changes. */
    public static List<LateSource> of(QueryInfo life, ClusterView view) {
        Map<Long, LateSource> sources = new TreeMap<>();
        gather(life, life, List.of(), view, sources);
        return List.copyOf(sources.values());
    }

    /** It gives only the windows that concern the query above it. */
    public QueryInfo twin() {
        return twin;
    }

    /** Widens the row of the twin's window with this end to the stamps that it would have had in the rows that the query reads. */
    public LateRows widen(LateRows rows, long windowEnd) {
        long from = rows.from();
        long to = rows.to();
        for (List<QueryInfo> path : paths) {
            long reach = rows.to();
            for (QueryInfo input : path) {
                if (input.measured() == null) {
                    from = Math.min(from, windowEnd - Twin.WINDOW_MS);
                    reach = Math.max(reach, windowEnd);
                }
                reach = reachThrough(input.registration().wholePlan(), reach);
            }
            to = Math.max(to, reach);
        }
        return new LateRows(rows.count(), from, to);
    }

    /** A result is stamped with the last instant of its window. A sequence gives a record in its own step, or with its session. */
    private static long reachThrough(QueryPlan input, long to) {
        if (input instanceof QueryPlan.Sequence sequence) {
            return sequence.addition() instanceof QueryPlan.Sequence.Sessions sessions ? to + sessions.gapMs() : to;
        }
        return Math.max(to, WindowGrid.of(input).lastEndHolding(to - 1));
    }

    private static void gather(
            QueryInfo top, QueryInfo query, List<QueryInfo> path, ClusterView view, Map<Long, LateSource> sources) {
        if (query.hasTwin()) {
            sources.computeIfAbsent(query.id(), id -> new LateSource(query.twinFor(top)))
                    .paths
                    .add(path);
        }
        DerivedStream stream = view.derived().remembered(query.registration().streamId());
        for (int input = 0; stream != null && input < stream.lives().length; input++) {
            for (QueryInfo under : stream.registrations(input, view.catalog())) {
                gather(
                        top,
                        under,
                        Stream.concat(Stream.of(under), path.stream()).toList(),
                        view,
                        sources);
            }
        }
    }
}
