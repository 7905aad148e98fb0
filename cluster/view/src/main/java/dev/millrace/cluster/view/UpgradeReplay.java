package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level4;
import dev.millrace.engine.time.rules.Level5;
import java.util.stream.Stream;

/**
 * Before the fourth edition windows were given with no {@link Reach} in the log, so any window up to the upgrade may have been. Until a
 * fork has made those again, no stop may be dated among them. The old log cannot tell that from a step that hung the old release, so an
 * operator may accept their loss.
 */
public final class UpgradeReplay {
    /** A loss that is accepted sooner is some other, since the status has yet to tell of this one. */
    private static final long TOLD_AFTER_MS = 60_000;

    private UpgradeReplay() {}

    /** Whether a fork may not stop the query after the windows that are placed through this time. */
    public static boolean forbidsStop(QueryInfo query, long through, ClusterView view) {
        if (!view.follows(Level5.STOPS_SPARE_WINDOWS_FROM_BEFORE_AN_UPGRADE)) {
            return false;
        }
        long upgradedAt = view.rulesChangedAt(Level4.REACHES_ARE_KNOWN_AT_A_SPLIT);
        long mayHaveGiven = query.shard().lane().epochStart(Math.min(query.endsAt(), upgradedAt));
        return Math.max(through, query.registration().startsAt()) < mayHaveGiven
                && view.losses().acceptedAt() - TOLD_AFTER_MS <= upgradedAt;
    }

    /** The queries that an operator should be told of. */
    public static Stream<QueryInfo> overdue(ClusterView view) {
        long upgradedAt = view.rulesChangedAt(Level4.REACHES_ARE_KNOWN_AT_A_SPLIT);
        if (view.time() - TOLD_AFTER_MS <= upgradedAt || view.cut().time() >= upgradedAt) {
            return Stream.empty();
        }
        ShardMap map = view.shardMap();
        return view.shards().stream()
                .filter(shard -> shard.isForked() && !map.isFinished(shard))
                .flatMap(shard -> map.queriesOf(shard).stream()
                        .filter(query -> view.catalog().stop(query.id()) == null
                                && map.departure(shard, query.id()) == null
                                && forbidsStop(query, map.fitsThrough(shard), view)));
    }
}
