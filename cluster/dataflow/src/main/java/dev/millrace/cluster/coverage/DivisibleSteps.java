package dev.millrace.cluster.coverage;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.time.rules.Level10;

/** Which shards may read an epoch from the log in parts, in place of its partials. */
public final class DivisibleSteps {
    private DivisibleSteps() {}

    /** A founding shard sheds what it has no room for, since other streams wait for it. Windows on arrival close only after the whole epoch. */
    public static boolean areIn(ShardId shard, ClusterView view) {
        return shard.isForked()
                && shard.lane().hasWindows()
                && view.follows(Level10.STEPS_ARE_DIVISIBLE)
                && view.shardMap().queriesOf(shard).stream().anyMatch(query -> query.measured() != null);
    }
}
