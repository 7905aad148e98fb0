package dev.millrace.cli.run;

import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowShard;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The one shard of a lane, and the fold of its open epoch. */
final class LaneRun {
    final WindowShard shard;
    private final Lane lane;
    private final MegaGraph graph;
    private final Consumer<ResultBlock> results;
    private MegaGraph.@Nullable Fold fold;
    private long epochEnd;

    LaneRun(Lane lane, MegaGraph graph, Consumer<ResultBlock> results) {
        this.lane = lane;
        this.graph = graph;
        this.results = results;
        shard = Engine.newShard(lane);
    }

    /** Gives the windows of every epoch before the one that holds this instant. */
    void reach(long time) {
        if (fold != null && epochEnd <= time) {
            shard.merge(epochEnd, fold.finish().get(0));
            fold = null;
            results.accept(shard.advanceTo(epochEnd));
        }
        if (fold == null && epochEnd < lane.epochStart(time)) {
            epochEnd = lane.epochStart(time);
            results.accept(shard.advanceTo(epochEnd));
        }
    }

    MegaGraph.Fold foldFor(long acceptedAt) {
        reach(acceptedAt);
        if (fold == null) {
            epochEnd = lane.epochEnd(acceptedAt);
            fold = graph.open(lane, epochEnd);
        }
        return fold;
    }
}
