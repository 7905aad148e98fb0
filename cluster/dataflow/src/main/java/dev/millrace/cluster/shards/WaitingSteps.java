package dev.millrace.cluster.shards;

import java.util.ArrayList;
import java.util.List;

/**
 * The steps of one task on a shard's queue, which more may join until it begins. Each task waits for a thread behind the node's other queues,
 * so with a task for each partial, a busy node would merge an epoch's partials one fold apart. Safe from any thread.
 */
final class WaitingSteps {
    private final List<Runnable> steps;
    private boolean hasBegun;

    WaitingSteps(List<Runnable> first) {
        steps = new ArrayList<>(first);
    }

    synchronized boolean tryToAdd(List<Runnable> more) {
        if (!hasBegun) {
            steps.addAll(more);
        }
        return !hasBegun;
    }

    /** Nothing here keeps them, or the partials that they hold, once they have been taken. */
    synchronized List<Runnable> begin() {
        hasBegun = true;
        List<Runnable> all = List.copyOf(steps);
        steps.clear();
        return all;
    }
}
