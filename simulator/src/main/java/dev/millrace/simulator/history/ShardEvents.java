package dev.millrace.simulator.history;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Counts what the ticks did to the shards, to show that seeds reach each kind of split, move and rejoin. */
public final class ShardEvents {
    public enum Kind {
        FORKS,
        SLICES,
        FORKS_WITH_ALARMS,
        SLICES_OF_PATTERNS,
        FORKS_MOVED,
        REJOINS,
        STOPS,
        BACKFILLS,
        BACKFILLS_BEFORE_THE_CUT,
        BACKFILLS_ENDED
    }

    private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
    private final Map<Long, QueryInfo> queries = new HashMap<>();
    private final Map<ShardId, Long> backfillEnds = new HashMap<>();
    private long cutTime;

    /** Takes every change of the log, in order. */
    public void take(Change change, long time) {
        if (change instanceof Change.QueryCreated created) {
            queries.put(created.query().id(), created.query());
        } else if (change instanceof Change.ShardSplit split) {
            take(split.child());
        } else if (change instanceof Change.Cut cut) {
            cutTime = cut.time();
        } else if (change instanceof Change.BackfillBegun begun) {
            backfillEnds.put(begun.backfill().shard(), Long.MAX_VALUE);
            countIf(true, Kind.BACKFILLS);
            countIf(begun.backfill().savedThrough() < cutTime, Kind.BACKFILLS_BEFORE_THE_CUT);
        } else if (change instanceof Change.BackfillEnded ended) {
            backfillEnds.put(ended.shard(), time);
            countIf(true, Kind.BACKFILLS_ENDED);
        } else if (change instanceof Change.ReplicasChanged changed) {
            countIf(
                    changed.partition() >= ClusterView.PARTITIONS
                            && changed.memberIds().size() > ClusterView.COPIES,
                    Kind.FORKS_MOVED);
        } else if (change instanceof Change.QueryHandedOver handed) {
            QueryInfo before = queries.get(handed.queryId());
            QueryInfo after = queries.get(handed.understudyId());
            countIf(
                    before != null
                            && after != null
                            && before.registration()
                                    .wholePlan()
                                    .equals(after.registration().wholePlan()),
                    Kind.REJOINS);
        } else {
            countIf(change instanceof Change.QueryStopped, Kind.STOPS);
        }
    }

    public boolean wasBackfilling(QueryInfo query, long time) {
        return time <= backfillEnds.getOrDefault(query.shard(), 0L);
    }

    public Map<Kind, Long> counts() {
        return new EnumMap<>(counts);
    }

    /** The sums of several runs' counts, in words. */
    public static String describe(List<Map<Kind, Long>> runs) {
        return Arrays.stream(Kind.values())
                .map(kind -> runs.stream()
                                .mapToLong(run -> run.getOrDefault(kind, 0L))
                                .sum() + " "
                        + kind.name().toLowerCase(Locale.ROOT).replace('_', ' '))
                .collect(Collectors.joining(", "));
    }

    private void take(Fork fork) {
        List<QueryInfo> taken = Arrays.stream(fork.queryIds())
                .mapToObj(queries::get)
                .filter(Objects::nonNull)
                .toList();
        countIf(true, Kind.FORKS);
        countIf(!fork.keys().isAll(), Kind.SLICES);
        countIf(
                !fork.keys().isAll()
                        && taken.stream().anyMatch(query -> query.registration().findsPatterns()),
                Kind.SLICES_OF_PATTERNS);
        countIf(taken.stream().anyMatch(query -> query.registration().isAlarm()), Kind.FORKS_WITH_ALARMS);
    }

    private void countIf(boolean happened, Kind kind) {
        counts.merge(kind, happened ? 1L : 0L, Long::sum);
    }
}
