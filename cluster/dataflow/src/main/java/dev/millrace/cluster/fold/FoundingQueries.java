package dev.millrace.cluster.fold;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.Edition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** What the founding shards' graphs must be told. It is worked out on the loop, and applied on each worker's queue. */
final class FoundingQueries {
    private FoundingQueries() {}

    /** For a new graph. It need not learn what it would forget at once, and must not learn the queries that are passed over. */
    static Consumer<MegaGraph> in(ClusterView view, LongPredicate isPassedOver) {
        List<RegisteredQuery> added = new ArrayList<>();
        Map<Long, Long> ends = new LinkedHashMap<>();
        Map<Long, Long> handovers = new LinkedHashMap<>();
        for (QueryInfo query : view.catalog().queries()) {
            if (!query.shard().isForked()
                    && view.shardMap().foldsUntil(query.shard(), query)
                            > view.cut().time()
                    && !isPassedOver.test(query.id())) {
                added.add(query.registration());
                noteEnd(query.id(), view, ends);
                view.catalog().tookOverAt(query).ifPresent(time -> handovers.put(query.id(), time));
            }
        }
        Map<Edition, Long> editions = view.editions();
        return graph -> {
            editions.forEach(graph::changeRulesAt);
            added.forEach(graph::add);
            handovers.forEach(graph::takeOver);
            ends.forEach(graph::end);
        };
    }

    /** The view has taken the tick. To a graph, a split or a stop is a drop that is dated in the past. */
    static List<Backlog.Update> after(Tick tick, ClusterView view) {
        List<Backlog.Update> updates = new ArrayList<>();
        for (Change change : tick.changes()) {
            Map<Long, Long> ends = new LinkedHashMap<>(0);
            if (change instanceof Change.QueryCreated created
                    && !created.query().shard().isForked()) {
                RegisteredQuery query = created.query().registration();
                updates.add(new Backlog.Update(query.streamId(), graph -> graph.add(query)));
            } else if (change instanceof Change.QueryHandedOver handover) {
                long heirId = handover.understudyId();
                updates.add(
                        new Backlog.Update(streamOf(heirId, view), graph -> graph.takeOver(heirId, handover.time())));
            } else if (change instanceof Change.QueryDropped dropped) {
                ends.put(dropped.queryId(), dropped.endsAt());
            } else if (change instanceof Change.QueryStopped stopped) {
                ends.put(stopped.queryId(), stopped.time());
                noteEnd(stopped.queryId(), view, ends);
            } else if (change instanceof Change.ShardSplit split
                    && !split.child().parent().isForked()) {
                Arrays.stream(split.child().queryIds()).forEach(id -> noteEnd(id, view, ends));
            } else if (change instanceof Change.NewRules changed) {
                updates.add(new Backlog.Update(
                        Backlog.EVERY_STREAM, graph -> graph.changeRulesAt(changed.edition(), changed.time())));
            } else if (change instanceof Change.Cut cut) {
                updates.add(new Backlog.Update(Backlog.EVERY_STREAM, graph -> graph.forgetEndedBy(cut.time())));
            }
            ends.forEach((id, end) -> updates.add(new Backlog.Update(streamOf(id, view), graph -> graph.end(id, end))));
        }
        return updates;
    }

    private static int streamOf(long queryId, ClusterView view) {
        QueryInfo query = view.catalog().query(queryId);
        return query == null ? Backlog.EVERY_STREAM : query.registration().streamId();
    }

    private static void noteEnd(long queryId, ClusterView view, Map<Long, Long> ends) {
        QueryInfo query = view.catalog().query(queryId);
        long until = query == null ? Long.MAX_VALUE : view.shardMap().foldsUntil(query.shard(), query);
        if (until != Long.MAX_VALUE) {
            ends.put(queryId, until);
        }
    }
}
