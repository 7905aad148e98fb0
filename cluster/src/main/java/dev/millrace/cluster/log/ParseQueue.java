package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.FadingSum;
import java.util.function.Supplier;

/** The bodies that are with the CPU pool, and how fast it has been clearing them. */
final class ParseQueue {
    /** About a tenth of a second of parsing. */
    private static final long BYTES_PER_CPU = 8 << 20;

    /** Long enough that neither one pause nor a run of tiny bodies sets the pace expected of large ones. */
    private static final double PACE_MEMORY_MS = 500;

    private final Environment environment;
    private long waitingBytes;
    private long clearedAtNanos;

    // The time for which anything was waiting, which takes in all else that the pool does, and what was cleared in it.
    private final FadingSum busyMs = new FadingSum(PACE_MEMORY_MS);
    private final FadingSum clearedBytes = new FadingSum(PACE_MEMORY_MS);

    ParseQueue(Environment environment) {
        this.environment = environment;
    }

    /** Runs the task on the pool, and then what it gives on the loop. */
    void submit(int bytes, Supplier<Runnable> task) {
        if (waitingBytes == 0) {
            clearedAtNanos = environment.clock().steadyNanos();
        }
        waitingBytes += bytes;
        environment.cpu().execute(() -> {
            Runnable nextStep = task.get();
            environment.loop().execute(() -> {
                onCleared(bytes);
                nextStep.run();
            });
        });
    }

    double shareFilled() {
        return (double) waitingBytes / (BYTES_PER_CPU * environment.cpuCount());
    }

    /** The age of the oldest body would tell of a flood only once it had grown to several times the limit. */
    double waitMs() {
        long nowMs = environment.clock().steadyMs();
        return waitingBytes * busyMs.at(nowMs) / Math.max(1, clearedBytes.at(nowMs));
    }

    private void onCleared(int bytes) {
        long nowNanos = environment.clock().steadyNanos();
        long nowMs = environment.clock().steadyMs();
        busyMs.add((nowNanos - clearedAtNanos) / 1e6, nowMs);
        clearedBytes.add(bytes, nowMs);
        clearedAtNanos = nowNanos;
        waitingBytes -= bytes;
    }
}
