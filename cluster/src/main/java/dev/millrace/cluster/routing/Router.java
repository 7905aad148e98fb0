package dev.millrace.cluster.routing;

import java.util.List;

/** A rule for where the fold step runs. Each node has its own. */
public interface Router {
    Choice choose(Job job, List<Neighbour> neighbours);

    /** Whether work that a neighbour leaves unacknowledged is run again elsewhere. */
    default boolean hedges() {
        return true;
    }

    /**
     * A job, and this node's own state.
     *
     * @param work its cost in rows
     * @param ageMs how long it has waited to be routed
     * @param hot more work is entering this node than it could do itself
     */
    record Job(long work, double ageMs, double ownBacklogMs, double ownMsPerRow, boolean hot, long nowMs) {
        public double ownDelayMs() {
            return ownBacklogMs + work * ownMsPerRow;
        }
    }

    sealed interface Choice {
        Choice HERE = new Here();
        Choice LATER = new Later();

        record Here() implements Choice {}

        /** Ask again when something has changed. */
        record Later() implements Choice {}

        record SendTo(Neighbour neighbour) implements Choice {}
    }
}
