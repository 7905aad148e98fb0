package dev.millrace.cluster.routing;

import java.util.List;

/** Runs a job here if that is quick, and otherwise where backlog, processing time and link delay add up to least. */
final class ExpectedDelayRouter implements Router {
    /** Nodes that are merely busy would only trade work and pay for the hops, so they keep more of it. */
    private static final double QUICK_MS = 25;

    private static final double QUICK_WHEN_HOT_MS = 8;
    private static final double LONGEST_WAIT_ELSEWHERE_MS = 25;
    private static final double WORTH_A_HOP_MS = 4;

    /** A job is held back only while this node has other work to get on with. */
    private static final double NEARLY_IDLE_MS = 5;

    @Override
    public Choice choose(Job job, List<Neighbour> neighbours) {
        if (job.ownDelayMs() + job.ageMs() <= (job.hot() ? QUICK_WHEN_HOT_MS : QUICK_MS)) {
            return Choice.HERE;
        }
        Neighbour best = null;
        double bestDelayMs = Double.POSITIVE_INFINITY;
        for (Neighbour neighbour : neighbours) {
            double delayMs = neighbour.waitMs(job) + job.work() * neighbour.msPerRow(job) + neighbour.oneWayMs();
            if (delayMs < bestDelayMs) {
                best = neighbour;
                bestDelayMs = delayMs;
            }
        }
        if (best == null) {
            return Choice.HERE;
        }
        if (best.waitMs(job) > LONGEST_WAIT_ELSEWHERE_MS) {
            return job.ownBacklogMs() > NEARLY_IDLE_MS ? Choice.LATER : Choice.HERE;
        }
        return bestDelayMs + WORTH_A_HOP_MS < job.ownDelayMs() ? new Choice.SendTo(best) : Choice.HERE;
    }
}
