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

    /** The period that {@link #QUICK_MS} goes with. A longer one means that nodes are slow, or that very many take records already. */
    private static final double QUICK_PERIOD_MS = 10;

    /** What the rule knows of the nodes. */
    interface Knowledge {
        Homes.Place placeIn(int tag);

        double delayMs(Member peer);

        boolean hasLatelySpilledHere(Member peer);

        double ownDelayMs();

        long tickPeriodMs();
    }

    private final Knowledge known;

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
            public long tickPeriodMs() {
                return node.ticks().view().topology().tickPeriodMs();
            }
        });
    }

    HomeRouter(Knowledge known) {
        this.known = known;
    }

    @Override
    public @Nullable Member choose(Job job) {
        if (job.ownDelayMs() <= quickMs()) {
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
        return keepsTaker(job, bestMs) ? best : null;
    }

    /** Nodes that are all busy would only trade requests, and pay for the hops. */
    @Override
    public boolean keepsTaker(Job job, double takerDelayMs) {
        return takerDelayMs <= Math.max(quickMs(), job.ownDelayMs() / 3);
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
        double mostMs = Math.max(quickMs(), known.ownDelayMs());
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

    private double quickMs() {
        return QUICK_MS * Math.max(1, known.tickPeriodMs() / QUICK_PERIOD_MS);
    }
}
