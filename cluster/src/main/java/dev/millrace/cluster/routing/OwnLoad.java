package dev.millrace.cluster.routing;

import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.FadingSum;
import java.util.function.DoubleSupplier;

/** What is waiting on this node, and what is coming at it. */
public final class OwnLoad {
    /** About how long a request takes from being let in to being ready to fold. */
    private static final double INGEST_MS = 30;

    private static final double OFFERED_MEMORY_MS = 100;
    private static final double HOT_SHARE_OF_CPU = 0.8;

    private final Clock clock;
    private final FoldStage stage;
    private final DoubleSupplier parseWaitMs;
    private final FadingSum offeredWork = new FadingSum(OFFERED_MEMORY_MS);
    private final FadingSum workInIngest = new FadingSum(INGEST_MS);

    public OwnLoad(Clock clock, FoldStage stage, DoubleSupplier parseWaitMs) {
        this.clock = clock;
        this.stage = stage;
        this.parseWaitMs = parseWaitMs;
    }

    /** As a job that is ready to fold would find it. */
    Load now() {
        return new Load(stage.backlogMs() + parseWaitMs.getAsDouble(), stage.msPerRow());
    }

    /** What admission goes by. */
    double queueMs() {
        return stage.queueMs() + parseWaitMs.getAsDouble();
    }

    /** With the requests that have been let in, and will soon be folded. */
    public Load soon() {
        Load now = now();
        return new Load(now.backlogMs() + workInIngest.at(clock.steadyMs()) * now.msPerRow(), now.msPerRow());
    }

    boolean isHot() {
        return offeredWork.perMsAt(clock.steadyMs()) * stage.msPerRow() > HOT_SHARE_OF_CPU;
    }

    void onOffered(long work) {
        offeredWork.add((double) work, clock.steadyMs());
    }

    void onLetIn(long work) {
        workInIngest.add((double) work, clock.steadyMs());
    }
}
