package dev.millrace.cli.run;

import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.Outgrowth;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowShard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The one shard of a lane, and the fold of its open epoch. */
final class LaneRun {
    private static final long MOST_OUTPUT_BYTES = 512 << 20;

    final WindowShard shard;

    /** The queries that did not fit in the heap. */
    final List<QueryStop> outgrown = new ArrayList<>();

    private final Lane lane;
    private final MegaGraph graph;
    private final Consumer<ResultBlock> results;
    private MegaGraph.@Nullable Fold fold;
    private long epochEnd;
    private long advancedTo;

    LaneRun(Lane lane, MegaGraph graph, Consumer<ResultBlock> results) {
        this.lane = lane;
        this.graph = graph;
        this.results = results;
        shard = Engine.newShard(lane);
        long heap = Runtime.getRuntime().maxMemory();
        shard.limitTo(heap / 3, Math.min(heap / 8, MOST_OUTPUT_BYTES));
    }

    /** Gives the windows of every epoch before the one that holds this instant. */
    void reach(long time) {
        if (fold != null && epochEnd <= time) {
            shard.merge(epochEnd, fold.finish().get(0));
            fold = null;
            advance();
        }
        if (fold == null && epochEnd < lane.epochStart(time)) {
            epochEnd = lane.epochStart(time);
            advance();
        }
    }

    /** It has given every window that closes by this time. */
    long advancedTo() {
        return advancedTo;
    }

    MegaGraph.Fold foldFor(long acceptedAt) {
        reach(acceptedAt);
        if (fold == null) {
            epochEnd = lane.epochEnd(acceptedAt);
            fold = graph.open(lane, epochEnd);
        }
        return fold;
    }

    private void advance() {
        results.accept(shard.advanceTo(epochEnd));
        for (Outgrowth outgrowth : shard.takeOutgrown()) {
            for (long queryId : outgrowth.cost().queryIds()) {
                outgrown.add(
                        new QueryStop(
                                queryId,
                                advancedTo + 1,
                                "its groups or results do not fit in memory; use fewer groups, or raise -Xmx in MILLRACE_OPTS"));
            }
        }
        advancedTo = epochEnd;
    }
}
