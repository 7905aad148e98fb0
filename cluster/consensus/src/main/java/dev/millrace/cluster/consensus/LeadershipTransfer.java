package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Environment;

/**
 * A leader that is about to stop has another voter take over, which spares the cluster the wait to notice that it has
 * gone. It stays until the successor leads, since the successor may need its vote.
 */
public final class LeadershipTransfer {
    private static final long PATIENCE_MS = 500;
    private static final long POLL_MS = 10;

    private LeadershipTransfer() {}

    /** Call it on the loop. {@code mayStop} runs once, and at once on a node that has nothing to hand over. */
    public static void begin(Environment environment, Consensus consensus, Runnable mayStop) {
        if (consensus.handOver(voter -> true, "this node is stopping")) {
            awaitSuccessor(environment, consensus, environment.clock().steadyMs() + PATIENCE_MS, mayStop);
        } else {
            mayStop.run();
        }
    }

    private static void awaitSuccessor(Environment environment, Consensus consensus, long untilMs, Runnable mayStop) {
        String leader = consensus.leader();
        boolean succeeded = leader != null && !leader.equals(environment.address());
        if (succeeded || environment.clock().steadyMs() >= untilMs) {
            mayStop.run();
        } else {
            environment.loop().schedule(POLL_MS, () -> awaitSuccessor(environment, consensus, untilMs, mayStop));
        }
    }
}
