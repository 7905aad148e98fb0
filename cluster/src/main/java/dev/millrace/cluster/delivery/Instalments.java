package dev.millrace.cluster.delivery;

import dev.millrace.cluster.runtime.Environment;

/** Work for each name of a subscription, spread over turns of the loop. Done in one, the widest would keep ticks out for seconds. */
final class Instalments {
    private static final int NAMES = 5_000;

    interface Work {
        void run(int from, int to);
    }

    private final Environment environment;

    Instalments(Environment environment) {
        this.environment = environment;
    }

    /** The first runs at once, and {@code then} in the same turn as the last. */
    void run(int names, Work work, Runnable then) {
        runFrom(0, names, work, then);
    }

    private void runFrom(int from, int names, Work work, Runnable then) {
        long beganMs = environment.clock().steadyMs();
        int to = Math.min(names, from + NAMES);
        work.run(from, to);
        if (to == names) {
            then.run();
        } else {
            // A tick takes several turns, so the loop is left alone for as long as it was held.
            long pauseMs = 1 + environment.clock().steadyMs() - beganMs;
            environment.loop().schedule(pauseMs, () -> runFrom(to, names, work, then));
        }
    }
}
