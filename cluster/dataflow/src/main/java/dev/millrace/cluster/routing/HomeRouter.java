package dev.millrace.cluster.routing;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Topology;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The default rule. A {@link HomeSearch} places producers so that no queue forms, and the {@link SpillRule} takes requests round one that does. */
public final class HomeRouter implements Router {
    private final Homes homes;
    private final HomeSearch search;
    private final SpillRule spill;

    public HomeRouter(Context node) {
        homes = node.homes();
        search = new HomeSearch(node);
        spill = new SpillRule(node);
    }

    /** A change of way waits for the request before, so a producer that can move is only told to. */
    @Override
    public @Nullable Member choose(Job job) {
        return job.canMove() ? null : spill.choose(job);
    }

    @Override
    public boolean keepsTaker(Job job, double takerDelayMs) {
        return spill.keepsTaker(job, takerDelayMs);
    }

    @Override
    public boolean races() {
        return true;
    }

    @Override
    public @Nullable Motive motiveToSendAway(Job job) {
        boolean isSlow = job.canMove() && spill.isWorthAMove(job);
        if (search.isResting()) {
            return null;
        }
        return isSlow || (!job.isSlight() && search.isCrowded())
                ? Motive.RELIEF
                : search.isRobbed() ? Motive.ESCAPE : null;
    }

    @Override
    public void findHome(Move move, Consumer<@Nullable Member> then) {
        search.find(move, then);
    }

    /**
     * Near the top of a tree, one partial fewer is not worth a hop for every request. A small request's hop costs more than taking it
     * does, so that is paid only to keep a node outside the first pool from folding.
     */
    @Override
    public boolean isHomeEnough(int tag, boolean sendsLittle) {
        return homes.placeIn(tag).rank() < (sendsLittle ? Topology.FIRST_POOL : ClusterView.COPIES);
    }
}
