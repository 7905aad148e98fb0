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

    /** Where a crew folds, an entry node's cost is in its sockets and its disk, and the fold's is only a stand-in. */
    private static final double HOT_SHARE_BESIDE_CREW = 0.05;

    /** Under even load, nodes would only trade requests and pay for the hops. */
    private static final double HOT_TIMES_EVEN = 1.5;

    private static final double HOT_TIMES_EVEN_BESIDE_CREW = 3;

    private final Clock clock;
    private final FoldStage stage;
    private final Crew crew;
    private final DoubleSupplier parseWaitMs;
    private final FadingSum offeredWork = new FadingSum(OFFERED_MEMORY_MS);
    private final FadingSum enteredRows = new FadingSum(OFFERED_MEMORY_MS);
    private final FadingSum workInIngest = new FadingSum(INGEST_MS);

    public OwnLoad(Clock clock, FoldStage stage, Crew crew, DoubleSupplier parseWaitMs) {
        this.crew = crew;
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

    double parseWaitMs() {
        return parseWaitMs.getAsDouble();
    }

    boolean isHot() {
        double share = offeredWork.perMsAt(clock.steadyMs()) * stage.msPerRow();
        double timesEven = enteredRows.perMsAt(clock.steadyMs()) / crew.evenRowsPerMs();
        return crew.exists()
                ? share > HOT_SHARE_BESIDE_CREW && timesEven > HOT_TIMES_EVEN_BESIDE_CREW
                : share > HOT_SHARE_OF_CPU && timesEven > HOT_TIMES_EVEN;
    }

    /** This node's own clients have had these acknowledged, wherever they were taken into the log. */
    void onEntered(long rows) {
        enteredRows.add((double) rows, clock.steadyMs());
    }

    void onOffered(long work) {
        offeredWork.add((double) work, clock.steadyMs());
    }

    void onLetIn(long work) {
        workInIngest.add((double) work, clock.steadyMs());
    }
}
