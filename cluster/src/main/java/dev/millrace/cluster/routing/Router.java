package dev.millrace.cluster.routing;

import dev.millrace.cluster.fold.LoadedBatch;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Member;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** A rule for where the next step runs. Each node has its own. */
public interface Router {
    Choice choose(Job job, List<Neighbour> neighbours);

    /** Whether work that a neighbour leaves unacknowledged is run again elsewhere. */
    default boolean hedges() {
        return true;
    }

    /** A neighbour must keep a graph of all queries ready, which is a third of a small node's memory. */
    default int mostNeighbours(long memoryBytes) {
        return memoryBytes < 96 << 20 ? 4 : 64;
    }

    /** Nodes to keep as neighbours besides those. They may change only with the view's layout. */
    default List<Member> favourites() {
        return List.of();
    }

    /** What this node tells others of its load. */
    default Load advertised(Load present) {
        return present;
    }

    /** A neighbour has answered for a job. */
    default void onAck(Neighbour neighbour, Load load) {}

    /** What a rule may use of its node. Only rules that need more than the acks do. */
    record Context(
            Environment environment,
            Messenger messenger,
            TickLink ticks,
            ShardMail mail,
            TableHost tables,
            Crew crew,
            Supplier<Load> load,
            long memoryBytes) {}

    enum Step {
        /** A request that nobody has read. It cannot wait, so any choice but {@code SendTo} means here. */
        INGEST,
        FOLD
    }

    /**
     * A job, and this node's own state.
     *
     * @param work its cost in rows folded
     * @param acceptedAt of its records, or the view's time for a request
     * @param ageMs how long it has waited to be routed
     * @param hot far more work is entering this node than the others, and enough to matter
     */
    record Job(Step step, long work, long acceptedAt, double ageMs, Load own, boolean hot, long nowMs) {
        public double ownDelayMs() {
            return own.backlogMs() + work * own.msPerRow();
        }
    }

    sealed interface Choice permits Choice.Here, Choice.Later, Choice.SendTo, Choice.Carry {
        Choice HERE = new Here();
        Choice LATER = new Later();

        record Here() implements Choice {}

        /** Ask again when something has changed. */
        record Later() implements Choice {}

        record SendTo(Neighbour neighbour) implements Choice {}

        /** The rule has the batches folded by its own means, and then calls back. */
        record Carry(BiConsumer<List<LoadedBatch>, Runnable> carrier) implements Choice {}
    }
}
