package dev.millrace.cluster.routing;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Member;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A rule for where a request runs. Each node has its own. */
public interface Router {
    /** The node to pass a request to, or null to take it here. */
    @Nullable
    Member choose(Job job);

    /** Whether the producer should go on sending to the node that took a request which this one passed on. */
    default boolean keepsTaker(Job job, double takerDelayMs) {
        return false;
    }

    /** Whether a request that has been passed on, and is overdue, is taken here too. */
    default boolean races() {
        return false;
    }

    /** Why this node should send the request's producer away, or null if it should not. */
    default @Nullable Motive motiveToSendAway(Job job) {
        return null;
    }

    /** Gives, now or within a second or so, where a producer that this node has been taking should go. Null means that it stays. */
    default void findHome(Move move, Consumer<@Nullable Member> then) {
        then.accept(null);
    }

    /** Whether to keep a producer here, if going elsewhere would mean passing each of its requests on. */
    default boolean isHomeEnough(int tag, boolean sendsLittle) {
        return true;
    }

    /** What this node tells others of its delay. */
    default double advertised(double presentMs) {
        return presentMs;
    }

    /**
     * A request that nobody has read.
     *
     * @param hops how often it has been passed on
     * @param ownDelayMs how long this node expects to take over it, apart from waiting for ticks
     * @param blame from 0 to 1, how far that can be put down to the requests that it takes
     * @param isSlight passing it on would neither relieve this node nor get it acknowledged much sooner
     * @param canMove its client goes where it is told to, and a hop would not get this one request acknowledged sooner
     */
    record Job(int tag, int hops, double ownDelayMs, double blame, boolean isSlight, boolean canMove) {
        public Job(int tag, int hops, double ownDelayMs, double blame) {
            this(tag, hops, ownDelayMs, blame, false, false);
        }
    }

    /**
     * A producer that might go elsewhere.
     *
     * @param cores how much CPU its requests take
     */
    record Move(int tag, double cores, Motive motive) {}

    /** Why a producer looks for another home. */
    enum Motive {
        /** To join its key's others, at a home that ranks higher. */
        GATHERING,
        /** This node is crowded, or keeps being slow. */
        RELIEF,
        /** This node's host is robbed. */
        ESCAPE
    }

    /** What a rule may use of its node. */
    record Context(
            Environment environment,
            Messenger messenger,
            Ticks ticks,
            Homes homes,
            ToDoubleFunction<String> peerDelayMs,
            Occupancy occupancy,
            DoubleSupplier ownDelayMs) {}
}
