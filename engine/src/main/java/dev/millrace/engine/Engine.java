package dev.millrace.engine;

import dev.millrace.engine.fold.MergedPlans;
import dev.millrace.engine.measured.TwoClockShard;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.window.WindowLimits;
import dev.millrace.sql.plan.QueryPlan;

/** Makes the engine's parts. */
public final class Engine {
    private Engine() {}

    /** A graph whose folds give this many partials, one for each of a lane's shards. */
    public static MegaGraph newGraph(int partitions) {
        return new MergedPlans(partitions);
    }

    public static WindowShard newShard(Lane lane) {
        return new TwoClockShard(lane, WindowLimits.DEFAULT);
    }

    /** The same in every JVM. Queries that can share state go together. */
    public static int partitionOf(QueryPlan plan, int partitions) {
        return Math.floorMod(FoldShape.of(plan.source()).hashWith(plan.filter()), partitions);
    }
}
