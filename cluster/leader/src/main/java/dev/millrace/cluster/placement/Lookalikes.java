package dev.millrace.cluster.placement;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits off, in the tick that creates it, a query that is grouped like one in a fork. Its number of groups follows from its keys more
 * than from anything else that is known before it runs, and a few such queries would stall their shard before they could be measured.
 */
public final class Lookalikes {
    /** A guess must not use up the forks that measured queries need. */
    private static final int MOST_WORKING_FORKS = ShardMap.MOST_FORKS / 8;

    private static final int FORKS_FOR_A_SHARD = 4;

    private record Grouping(int streamId, List<Expr> keys) {
        /** Null if it has no keys, or could not rejoin after a wrong guess. */
        static @Nullable Grouping of(QueryInfo query) {
            RegisteredQuery registered = query.registration();
            return !registered.keepsKeys()
                            && query.measured() == null
                            && registered.plan() instanceof QueryPlan.Windowed windowed
                            && !windowed.keys().isEmpty()
                    ? new Grouping(registered.streamId(), windowed.keys())
                    : null;
        }
    }

    private Lookalikes() {}

    /** The view has the tick's changes so far, which are given. */
    public static void splitOff(List<Change> changes, ClusterView view, Consumer<Submission.Outgrown> split) {
        if (changes.isEmpty()) {
            return;
        }
        ShardMap map = view.shardMap();
        List<QueryInfo> created = changes.stream()
                .filter(Change.QueryCreated.class::isInstance)
                .map(change -> ((Change.QueryCreated) change).query())
                .toList();
        List<Fork> working = created.isEmpty() ? List.of() : map.workingForks();
        if (working.isEmpty() || working.size() >= MOST_WORKING_FORKS) {
            return;
        }
        // A backfill is in a fork whatever it costs.
        Set<Grouping> costly = working.stream()
                .filter(fork -> !fork.isBackfill())
                .flatMap(fork -> map.foldedAfter(fork.shard(), fork.queryIds(), view.time()).stream()
                        .limit(1))
                .flatMap(query -> Stream.ofNullable(Grouping.of(query)))
                .collect(Collectors.toSet());
        Map<ShardId, List<Submission.Load>> byShard = new LinkedHashMap<>();
        for (QueryInfo query : costly.isEmpty() ? List.<QueryInfo>of() : created) {
            if (costly.contains(Grouping.of(query))) {
                byShard.computeIfAbsent(query.shard(), shard -> new ArrayList<>())
                        .add(new Submission.Load(new long[] {query.id()}, 1));
            }
        }
        byShard.forEach((shard, loads) -> {
            long budget = 2L * (1 + (loads.size() - 1) / FORKS_FOR_A_SHARD);
            split.accept(new Submission.Outgrown(
                    shard, shard.lane().epochEnd(view.time()), budget, 0, false, loads, List.of()));
        });
    }
}
