package dev.millrace.engine;

import dev.millrace.sql.plan.QueryPlan;

/** Makes the engine's parts. */
@SuppressWarnings("DoNotCallSuggester")
public final class Engine {
    private Engine() {}

    /** A graph whose folds give this many partials, one for each of a lane's shards. */
    public static MegaGraph newGraph(int partitions) {
        throw new IllegalStateException("the mega graph is not written yet");
    }

    public static WindowShard newShard(Lane lane) {
        throw new IllegalStateException("the window shard is not written yet");
    }

    /** The same in every JVM. Queries that can share state go together. */
    public static int partitionOf(QueryPlan plan, int partitions) {
        throw new IllegalStateException("partitioning is not written yet");
    }
}
