package dev.millrace.cluster.fold;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.RegisteredQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What the founding shards' graphs must be told. It is worked out on the loop, and applied on each worker's queue. */
final class FoundingQueries {
    private FoundingQueries() {}

    /** For a new graph. */
    static Consumer<MegaGraph> in(ClusterView view) {
        List<RegisteredQuery> added = new ArrayList<>();
        Map<Long, Long> ends = new LinkedHashMap<>();
        for (QueryInfo query : view.catalog().queries()) {
            if (!query.shard().isForked()) {
                added.add(query.registration());
                noteEnd(query.id(), view, ends);
            }
        }
        long rulesChangedAt = view.rulesChangedAt();
        return graph -> {
            graph.changeRulesAt(rulesChangedAt);
            added.forEach(graph::add);
            ends.forEach(graph::end);
        };
    }

    /** The view has taken the tick. To a graph, a split or a stop is a drop that is dated in the past. */
    static List<Consumer<MegaGraph>> after(Tick tick, ClusterView view) {
        List<Consumer<MegaGraph>> steps = new ArrayList<>();
        for (Change change : tick.changes()) {
            Map<Long, Long> ends = new LinkedHashMap<>(0);
            if (change instanceof Change.QueryCreated created
                    && !created.query().shard().isForked()) {
                steps.add(graph -> graph.add(created.query().registration()));
            } else if (change instanceof Change.QueryDropped dropped) {
                ends.put(dropped.queryId(), dropped.endsAt());
            } else if (change instanceof Change.QueryStopped stopped) {
                ends.put(stopped.queryId(), stopped.time());
                noteEnd(stopped.queryId(), view, ends);
            } else if (change instanceof Change.ShardSplit split
                    && !split.child().parent().isForked()) {
                Arrays.stream(split.child().queryIds()).forEach(id -> noteEnd(id, view, ends));
            } else if (change instanceof Change.RulesChanged changed) {
                steps.add(graph -> graph.changeRulesAt(changed.time()));
            } else if (change instanceof Change.Cut cut) {
                steps.add(graph -> graph.forgetEndedBy(cut.time()));
            }
            if (!ends.isEmpty()) {
                steps.add(graph -> ends.forEach(graph::end));
            }
        }
        return steps;
    }

    private static void noteEnd(long queryId, ClusterView view, Map<Long, Long> ends) {
        QueryInfo query = view.catalog().query(queryId);
        long until = query == null ? Long.MAX_VALUE : view.shardMap().foldsUntil(query.shard(), query);
        if (until != Long.MAX_VALUE) {
            ends.put(queryId, until);
        }
    }
}
