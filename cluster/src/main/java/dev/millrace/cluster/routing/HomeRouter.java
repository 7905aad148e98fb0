package dev.millrace.cluster.routing;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * A node takes a request while that is quick, and otherwise passes it down the tag's tree, to the child with the lower
 * expected delay. Producers keep trying the parent, so each tree fills from the top. Every node judges its own queue as
 * the request arrives, so old news of it cannot draw a crowd.
 */
public final class HomeRouter implements Router {
    /** A delay up to this costs less than the partial that one more node would have to ship. */
    static final double QUICK_MS = 16;

    private final IntFunction<Homes.Place> places;
    private final ToDoubleFunction<Member> delayMs;

    public HomeRouter(Context node) {
        this(node.homes()::placeIn, member -> node.peers().expectedMs(member.address()));
    }

    HomeRouter(IntFunction<Homes.Place> places, ToDoubleFunction<Member> delayMs) {
        this.places = places;
        this.delayMs = delayMs;
    }

    @Override
    public @Nullable Member choose(Job job) {
        if (job.ownDelayMs() <= QUICK_MS) {
            return null;
        }
        Member best = null;
        double bestMs = Double.POSITIVE_INFINITY;
        for (Member child : places.apply(job.tag()).children()) {
            double childMs = delayMs.applyAsDouble(child);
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
        return takerDelayMs <= Math.max(QUICK_MS, job.ownDelayMs() / 3);
    }

    @Override
    public @Nullable Member betterHome(int tag) {
        Member parent = places.apply(tag).parent();
        return parent == null || delayMs.applyAsDouble(parent) > QUICK_MS ? null : parent;
    }

    /** Near the top of a tree, one partial fewer is not worth a hop for every request. */
    @Override
    public boolean isHomeEnough(int tag) {
        return places.apply(tag).rank() < ClusterView.COPIES;
    }
}
