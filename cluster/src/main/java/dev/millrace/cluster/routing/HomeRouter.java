package dev.millrace.cluster.routing;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import org.jspecify.annotations.Nullable;

/**
 * A node takes a request while that is quick, and otherwise passes it down the tag's tree, to the child with the lower
 * expected delay. Producers keep trying the parent, so each tree fills from the top. Every node judges its own queue as
 * the request arrives, so old news of it cannot draw a crowd.
 */
public final class HomeRouter implements Router {
    /** A delay up to this costs less than the partial that one more node would have to ship. */
    static final double QUICK_MS = 16;

    /** A node that is stuck for this long is worth going round, whatever the cause. */
    static final double STUCK_MS = 64;

    /** A delay that has not lasted this long is a hiccup. Were each to move producers, they would sink faster than they climb. */
    static final long LASTING_MS = 400;

    /** What the rule knows of the nodes. */
    interface Knowledge {
        Homes.Place placeIn(int tag);

        double delayMs(Member peer);

        boolean hasLatelySpilledHere(Member peer);

        double ownDelayMs();

        long nowMs();
    }

    private final Knowledge known;
    private long slowSinceMs = Long.MAX_VALUE;

    public HomeRouter(Context node) {
        this(new Knowledge() {
            @Override
            public Homes.Place placeIn(int tag) {
                return node.homes().placeIn(tag);
            }

            @Override
            public double delayMs(Member peer) {
                return node.peers().expectedMs(peer.address());
            }

            @Override
            public boolean hasLatelySpilledHere(Member peer) {
                return node.peers().hasLatelySpilledHere(peer.address());
            }

            @Override
            public double ownDelayMs() {
                return node.ownDelayMs().getAsDouble();
            }

            @Override
            public long nowMs() {
                return node.environment().clock().steadyMs();
            }
        });
    }

    HomeRouter(Knowledge known) {
        this.known = known;
    }

    @Override
    public @Nullable Member choose(Job job) {
        if (job.ownDelayMs() <= QUICK_MS) {
            slowSinceMs = Long.MAX_VALUE;
            return null;
        }
        // A delay is seen only once it has lasted that long.
        slowSinceMs = Math.min(slowSinceMs, known.nowMs() - (long) job.ownDelayMs());
        if (job.isSlight() || job.ownDelayMs() <= STUCK_MS - job.blame() * (STUCK_MS - QUICK_MS)) {
            return null;
        }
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

    @Override
    public boolean keepsTaker(Job job, double takerDelayMs) {
        return isWorthAHop(job, takerDelayMs) && slowSinceMs <= known.nowMs() - (long) ((1 - job.blame()) * LASTING_MS);
    }

    /**
     * Where all are slow, it is often because all are folding, so a home that is no slower than this node is the better one. Below a
     * parent that has not spilled, the tree is not full, and most of the way can be gone at once.
     */
    @Override
    public @Nullable Member betterHome(int tag) {
        Homes.Place place = known.placeIn(tag);
        Member parent = place.parent();
        Member ancestor = place.ancestor();
        if (parent == null || ancestor == null) {
            return null;
        }
        double mostMs = Math.max(QUICK_MS, known.ownDelayMs());
        if (!known.hasLatelySpilledHere(parent) && known.delayMs(ancestor) <= mostMs) {
            return ancestor;
        }
        return known.delayMs(parent) <= mostMs ? parent : null;
    }

    /** Near the top of a tree, one partial fewer is not worth a hop for every request. */
    @Override
    public boolean isHomeEnough(int tag) {
        return known.placeIn(tag).rank() < ClusterView.COPIES;
    }

    /** Nodes that are all busy would only trade requests, and pay for the hops. */
    private static boolean isWorthAHop(Job job, double otherDelayMs) {
        return otherDelayMs <= Math.max(QUICK_MS, job.ownDelayMs() / 3);
    }
}
