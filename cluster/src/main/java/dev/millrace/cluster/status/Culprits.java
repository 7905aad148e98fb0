package dev.millrace.cluster.status;

import dev.millrace.cluster.control.Reports;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.UpgradeReplay;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names the queries that have been split off, those that cannot keep up, and those that are holding the log back. */
final class Culprits {
    private static final int MOST_PROBLEMS = 10;
    private static final int MOST_NAMED_IN_PROBLEM = 5;
    private static final long BEHIND_MS = 2000;
    private static final long HOLDING_BACK_MS = 60_000;

    private final ClusterView view;
    private final Reports reports;

    Culprits(ClusterView view, Reports reports) {
        this.view = view;
        this.reports = reports;
    }

    /** The costliest first. */
    List<ClusterStatus.HeavyQuery> heavyQueries() {
        return view.shards().stream()
                .filter(shard -> shard.isForked() && !isBackfilling(shard))
                .flatMap(shard -> describeQueries(shard).stream())
                .sorted(Comparator.comparingLong(ClusterStatus.HeavyQuery::cost).reversed())
                .toList();
    }

    List<String> problems() {
        List<String> problems = new ArrayList<>();
        String replaying = namesOf(UpgradeReplay.overdue(view));
        if (!replaying.isEmpty()) {
            problems.add(
                    "These queries cannot be stopped until they have worked out again the windows that the release before the"
                            + " upgrade may have delivered: " + replaying
                            + ". Wait for that, or run 'millrace accept-loss' to let them be stopped without those.");
        }
        for (ShardId shard : view.shards()) {
            long lagMs = lagMs(shard);
            if (lagMs > (shard.isForked() ? BEHIND_MS : HOLDING_BACK_MS) && !isBackfilling(shard)) {
                String names = describeQueries(shard).stream()
                        .sorted(Comparator.comparingLong(ClusterStatus.HeavyQuery::cost)
                                .reversed())
                        .limit(MOST_NAMED_IN_PROBLEM)
                        .map(ClusterStatus.HeavyQuery::query)
                        .collect(Collectors.joining(", "));
                if (!names.isEmpty()) {
                    problems.add("Shard " + shard + " is " + lagMs / 1000
                            + " s behind, and is holding the log back. Its costliest queries: " + names + ".");
                }
            }
        }
        return problems.stream().limit(MOST_PROBLEMS).toList();
    }

    List<String> adviceOnStuck(List<ShardId> forks) {
        return forks.stream()
                .limit(MOST_PROBLEMS)
                .map(fork -> "No replica of shard " + fork + " has got any further for a minute. Its queries: "
                        + namesOf(view.shardMap().queriesOf(fork).stream())
                        + ". If their logs say that memory or disk is short, give the nodes more. Or drop any of those queries that is"
                        + " live, and then run 'millrace accept-loss' to go on without their last windows, which may have been delivered."
                        + " The shard then ends in 20 s.")
                .toList();
    }

    /** It is meant to be behind, and is listed by itself. */
    private boolean isBackfilling(ShardId shard) {
        return view.backfills().of(shard) != null;
    }

    private static String namesOf(Stream<QueryInfo> queries) {
        return queries.map(query -> query.name().written())
                .distinct()
                .limit(MOST_NAMED_IN_PROBLEM)
                .collect(Collectors.joining(", "));
    }

    /** A dropped query counts until the shard has got past its end. */
    private List<ClusterStatus.HeavyQuery> describeQueries(ShardId shard) {
        long lagMs = lagMs(shard);
        Map<Long, Long> costs = new HashMap<>();
        reports.furthest(shard, view)
                .ifPresent(progress -> progress.usage()
                        .folds()
                        .forEach(fold -> Arrays.stream(fold.queryIds())
                                .forEach(id -> costs.put(id, fold.work() / fold.queryIds().length))));
        return view.shardMap().queriesOf(shard).stream()
                .filter(query -> view.shardMap().foldsUntil(shard, query) > view.time() - lagMs)
                .map(query -> new ClusterStatus.HeavyQuery(
                        query.name().written(),
                        shard.toString(),
                        query.isUnderstudy() || view.catalog().understudy(query.name()) != null,
                        costs.getOrDefault(query.id(), 0L),
                        lagMs))
                .toList();
    }

    /** A replica that has yet to give any results counts its lag from time 0, which means nothing here. */
    private long lagMs(ShardId shard) {
        long lagMs = reports.lagMs(shard, view).orElse(0);
        return lagMs < view.time() / 2 ? lagMs : 0;
    }
}
