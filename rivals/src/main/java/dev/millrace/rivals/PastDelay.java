package dev.millrace.rivals;

import dev.millrace.cluster.routing.Router;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** This node's expected delay as it was a set time ago. */
final class PastDelay {
    private static final long SAMPLE_GAP_MS = 20;

    private final Deque<Double> samplesMs = new ArrayDeque<>(List.of(0.0));

    PastDelay(Router.Context node, long ageMs) {
        node.environment().loop().every(SAMPLE_GAP_MS, () -> {
            samplesMs.add(node.ownDelayMs().getAsDouble());
            if (samplesMs.size() > 1 + ageMs / SAMPLE_GAP_MS) {
                samplesMs.remove();
            }
        });
    }

    double ms() {
        return samplesMs.element();
    }
}
