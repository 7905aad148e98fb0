package dev.millrace.cluster.routing;

import static dev.millrace.cluster.runtime.PeerHealth.STUCK_MS;

import dev.millrace.cluster.routing.Router.Job;
import dev.millrace.cluster.view.Member;
import org.jspecify.annotations.Nullable;

/**
 * A node takes a request while that is quick, and otherwise passes it down the tag's tree, to the child with the lower
 * expected delay. Every node judges its own queue as the request arrives, so old news of it cannot draw a crowd.
 */
final class SpillRule {
    /** A delay up to this costs less than the partial that one more node would have to ship. */
    static final double QUICK_MS = 16;

    /** A delay that has not lasted this long is a hiccup. Were each to move producers, they would sink faster than they climb. */
    static final long LASTING_MS = 400;

    /** A producer that is told to move has sent about this long before it has heard, so it is told that much sooner. */
    private static final long MOVE_TAKES_MS = 100;

    /** What the rule knows of the nodes. */
    interface Knowledge {
        Homes.Place placeIn(int tag);

        double delayMs(Member peer);

        double spareCpuShare();

        long nowMs();
    }

    private final Knowledge known;
    private long slowSinceMs = Long.MAX_VALUE;

    SpillRule(Router.Context node) {
        this(new Knowledge() {
            @Override
            public Homes.Place placeIn(int tag) {
                return node.homes().placeIn(tag);
            }

            @Override
            public double delayMs(Member peer) {
                return node.peerDelayMs().applyAsDouble(peer.address());
            }

            @Override
            public double spareCpuShare() {
                return node.messenger().headway().spareShare();
            }

            @Override
            public long nowMs() {
                return node.environment().clock().steadyMs();
            }
        });
    }

    SpillRule(Knowledge known) {
        this.known = known;
    }

    /** See {@link Router#choose}. */
    @Nullable
    Member choose(Job job) {
        return isSlow(job) ? quickerChild(job) : null;
    }

    /** For a producer that would be told to leave, which a hiccup is not worth. A quicker child shows that not all nodes are as busy. */
    boolean isWorthAMove(Job job) {
        return isSlow(job)
                && hasLasted(job.blame() * known.spareCpuShare(), LASTING_MS - MOVE_TAKES_MS)
                && quickerChild(job) != null;
    }

    /** It also notes how long the delay has lasted. */
    private boolean isSlow(Job job) {
        if (job.ownDelayMs() <= QUICK_MS) {
            slowSinceMs = Long.MAX_VALUE;
            return false;
        }
        // A delay is seen only once it has lasted that long.
        slowSinceMs = Math.min(slowSinceMs, known.nowMs() - (long) job.ownDelayMs());
        return !job.isSlight() && job.ownDelayMs() > STUCK_MS - job.blame() * (STUCK_MS - QUICK_MS);
    }

    private @Nullable Member quickerChild(Job job) {
        Member best = null;
        double bestMs = Double.POSITIVE_INFINITY;
        for (Member child : known.placeIn(job.tag()).children()) {
            double childMs = known.delayMs(child);
            if (childMs < bestMs) {
                best = child;
                bestMs = childMs;
            }
        }
        return isWorthAHop(job, bestMs) ? best : null;
    }

    boolean keepsTaker(Job job, double takerDelayMs) {
        return isWorthAHop(job, takerDelayMs) && hasLasted(job.blame(), LASTING_MS);
    }

    /** The surer it is that the delay is the producers' doing, the sooner they move. */
    private boolean hasLasted(double blame, long lastingMs) {
        return slowSinceMs <= known.nowMs() - (long) ((1 - blame) * lastingMs);
    }

    /** Nodes that are all busy would only trade requests, and pay for the hops. */
    private static boolean isWorthAHop(Job job, double otherDelayMs) {
        return otherDelayMs <= Math.max(QUICK_MS, job.ownDelayMs() / 3);
    }
}
