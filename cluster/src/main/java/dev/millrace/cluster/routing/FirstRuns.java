package dev.millrace.cluster.routing;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.Lane;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;

/**
 * Where this node's newest batches went to be folded. A late partial is far more often slow than lost, and a rerun
 * would double the work just when there is too much. So none is made while the node that has the batch is being heard,
 * and has yet to fold it or has only just had time to send it on.
 */
final class FirstRuns {
    private static final long FORGET_AFTER_MS = 1500;
    private static final long SILENT_AFTER_MS = 100;
    private static final long ON_ITS_WAY_MS = 200;

    private static final class Run {
        final String node;
        final long beganAtMs;
        long foldedAtMs = Long.MAX_VALUE;

        Run(String node, long beganAtMs) {
            this.node = node;
            this.beganAtMs = beganAtMs;
        }
    }

    private final Messenger messenger;
    private final Clock clock;
    private final ClusterView view;
    private final Long2ObjectLinkedOpenHashMap<Run> oldestFirst = new Long2ObjectLinkedOpenHashMap<>();

    FirstRuns(Messenger messenger, Clock clock, ClusterView view) {
        this.messenger = messenger;
        this.clock = clock;
        this.view = view;
    }

    /** Gives what to call once the node has folded the batches. */
    Runnable begin(List<BatchRef> batches, String node) {
        while (!oldestFirst.isEmpty() && isForgotten(oldestFirst.get(oldestFirst.firstLongKey()))) {
            oldestFirst.removeFirst();
        }
        Run run = new Run(node, clock.steadyMs());
        batches.forEach(batch -> oldestFirst.putAndMoveToLast(batch.key(), run));
        return () -> run.foldedAtMs = clock.steadyMs();
    }

    /** A heavy lane drops live work when it is behind, so nothing can be expected of it. */
    boolean isUnderWay(BatchRef batch, Lane lane) {
        Run run = oldestFirst.get(batch.key());
        if (run == null || lane.isHeavy() || isForgotten(run) || messenger.silenceMs(run.node) >= SILENT_AFTER_MS) {
            return false;
        }
        return run.foldedAtMs > clock.steadyMs() - ON_ITS_WAY_MS
                || lane.epochEnd(batch.acceptedAt()) > view.time() - ON_ITS_WAY_MS;
    }

    /** For when this node's open partials are lost, so that nothing is held back for them. */
    void forgetOwn() {
        oldestFirst.values().removeIf(run -> run.node.equals(messenger.address()));
    }

    private boolean isForgotten(Run run) {
        return clock.steadyMs() - run.beganAtMs > FORGET_AFTER_MS;
    }
}
