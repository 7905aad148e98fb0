package dev.millrace.cluster.routing;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;

/**
 * Where this node's newest batches went to be folded. A late partial is far more often slow than lost, and a rerun
 * would double the work just when there is too much. So none is made while the node that has the batch is being heard.
 */
final class FirstRuns {
    /** The longest epoch, and a second more. */
    private static final long EXPECTED_FOR_MS = 2000;

    private static final long SILENT_AFTER_MS = 100;

    private record Run(String node, long beganAtMs) {}

    private final Messenger messenger;
    private final Clock clock;
    private final Long2ObjectLinkedOpenHashMap<Run> oldestFirst = new Long2ObjectLinkedOpenHashMap<>();

    FirstRuns(Messenger messenger, Clock clock) {
        this.messenger = messenger;
        this.clock = clock;
    }

    void began(List<BatchRef> batches, String node) {
        while (!oldestFirst.isEmpty() && isOverdue(oldestFirst.get(oldestFirst.firstLongKey()))) {
            oldestFirst.removeFirst();
        }
        Run run = new Run(node, clock.steadyMs());
        batches.forEach(batch -> oldestFirst.putAndMoveToLast(batch.key(), run));
    }

    boolean isUnderWay(BatchRef batch) {
        Run run = oldestFirst.get(batch.key());
        return run != null && !isOverdue(run) && messenger.silenceMs(run.node()) < SILENT_AFTER_MS;
    }

    private boolean isOverdue(Run run) {
        return clock.steadyMs() - run.beganAtMs() > EXPECTED_FOR_MS;
    }
}
