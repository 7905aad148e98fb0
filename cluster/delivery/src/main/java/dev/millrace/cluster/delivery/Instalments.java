package dev.millrace.cluster.delivery;

import dev.millrace.cluster.runtime.Environment;
import java.util.function.BooleanSupplier;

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
            afterPause(beganMs, () -> runFrom(to, names, work, then));
        }
    }

    /** For work that measures its own steps, and says when it is done. The first is on a later turn. */
    void finish(BooleanSupplier step, Runnable then) {
        afterPause(environment.clock().steadyMs(), () -> repeat(step, then));
    }

    private void repeat(BooleanSupplier step, Runnable then) {
        long beganMs = environment.clock().steadyMs();
        if (step.getAsBoolean()) {
            then.run();
        } else {
            afterPause(beganMs, () -> repeat(step, then));
        }
    }

    /** A tick takes several turns, so the loop is left alone for as long as it was held. */
    private void afterPause(long beganMs, Runnable next) {
        environment.loop().schedule(1 + environment.clock().steadyMs() - beganMs, next);
    }
}
