package dev.millrace.cluster.routing.rivals;

import dev.millrace.cluster.routing.Load;
import dev.millrace.cluster.routing.Router;
import java.util.ArrayDeque;
import java.util.Deque;

/** This node's load as it was a set time ago. */
final class PastLoad {
    private static final long SAMPLE_GAP_MS = 20;

    private final Deque<Load> samples = new ArrayDeque<>();
    private final Router.Context context;
    private final long kept;

    PastLoad(Router.Context context, long ageMs) {
        this.context = context;
        kept = 1 + ageMs / SAMPLE_GAP_MS;
        sample();
    }

    Load get() {
        return samples.element();
    }

    private void sample() {
        samples.add(context.load().get());
        if (samples.size() > kept) {
            samples.remove();
        }
        context.environment().loop().schedule(SAMPLE_GAP_MS, this::sample);
    }
}
