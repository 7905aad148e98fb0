package dev.millrace.cluster.routing;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a job here if that is quick, and otherwise where backlog, processing time and link delay add up to least. */
public final class ExpectedDelayRouter implements Router {
    /** Nodes that are merely busy would only trade work and pay for the hops, so they keep more of it. */
    private static final double QUICK_MS = 25;

    private static final double QUICK_WHEN_HOT_MS = 8;
    private static final double LONGEST_WAIT_ELSEWHERE_MS = 25;
    private static final double WORTH_A_HOP_MS = 4;

    /** A job is held back only while this node has other work to get on with. */
    private static final double NEARLY_IDLE_MS = 5;

    /** A hot node needs its CPU for passing requests on, which no other node can do for it. */
    private static final int INGEST_WEIGHT_WHEN_HOT = 3;

    private final double goodEnoughMs;

    /** It takes the first neighbour whose delay is under {@code goodEnoughMs}. With 0, it looks for the best. */
    public ExpectedDelayRouter(double goodEnoughMs) {
        this.goodEnoughMs = goodEnoughMs;
    }

    @Override
    public Choice choose(Job job, List<Neighbour> neighbours) {
        boolean passesOn = job.step() == Step.INGEST && job.hot();
        if (!passesOn && job.ownDelayMs() + job.ageMs() <= (job.hot() ? QUICK_WHEN_HOT_MS : QUICK_MS)) {
            return Choice.HERE;
        }
        Neighbour best = best(job, neighbours);
        if (best == null) {
            return Choice.HERE;
        }
        if (job.step() == Step.FOLD && best.waitMs(job) > LONGEST_WAIT_ELSEWHERE_MS) {
            return job.own().backlogMs() > NEARLY_IDLE_MS ? Choice.LATER : Choice.HERE;
        }
        double weight = passesOn ? INGEST_WEIGHT_WHEN_HOT : 1;
        boolean hasRoom = passesOn && best.waitMs(job) <= LONGEST_WAIT_ELSEWHERE_MS;
        return hasRoom || best.delayMs(job) + WORTH_A_HOP_MS < weight * job.ownDelayMs()
                ? new Choice.SendTo(best)
                : Choice.HERE;
    }

    private @Nullable Neighbour best(Job job, List<Neighbour> neighbours) {
        Neighbour best = null;
        double bestMs = Double.POSITIVE_INFINITY;
        for (Neighbour neighbour : neighbours) {
            double delayMs = neighbour.delayMs(job) + neighbour.latenessMs(job.nowMs());
            if (delayMs < goodEnoughMs) {
                return neighbour;
            }
            if (delayMs < bestMs) {
                best = neighbour;
                bestMs = delayMs;
            }
        }
        return best;
    }
}
