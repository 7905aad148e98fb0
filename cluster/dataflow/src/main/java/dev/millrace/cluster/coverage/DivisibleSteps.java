package dev.millrace.cluster.coverage;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.sql.plan.QueryPlan;

/** Which shards may read an epoch from the log in parts, in place of its partials. */
public final class DivisibleSteps {
    private DivisibleSteps() {}

    /** A founding shard sheds what it has no room for, since other streams wait for it. Alerts and windows on arrival give nothing before the whole epoch. */
    public static boolean areIn(ShardId shard, ClusterView view) {
        return shard.isForked()
                && view.follows(Level10.STEPS_ARE_DIVISIBLE)
                && view.shardMap().queriesOf(shard).stream()
                        .anyMatch(query -> shard.lane().hasWindows()
                                ? query.measured() != null
                                : query.registration().keepsKeys());
    }

    /** Whether its parts are spans of stamps. Alarms on records that follow no measured time take their rows by offset. */
    public static boolean goByStamp(ShardId shard, ClusterView view) {
        return shard.lane().hasWindows()
                || view.shardMap().queriesOf(shard).stream()
                        .anyMatch(query -> query.registration().wholePlan() instanceof QueryPlan.Alarm alarm
                                && alarm.rule().measured() != null);
    }
}
