package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Environment;
import java.util.function.Supplier;

/** The bodies that are with the CPU pool, and how fast it has been clearing them. */
final class ParseQueue {
    /** About a tenth of a second of parsing. */
    private static final long BYTES_PER_CPU = 8 << 20;

    private static final double WEIGHT_OF_NEWEST = 1.0 / 16;

    private final Environment environment;
    private long waitingBytes;
    private long clearedAtNanos;

    // Moving averages of the gap between two finishes, and of what finished. The gap takes in all else that the pool
    // does.
    private double gapNanos;
    private double gapBytes = 1;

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

    boolean isFull() {
        return waitingBytes > BYTES_PER_CPU * environment.cpuCount();
    }

    /** The age of the oldest body would tell of a flood only once it had grown to several times the limit. */
    double waitMs() {
        return waitingBytes * gapNanos / gapBytes / 1e6;
    }

    private void onCleared(int bytes) {
        long nowNanos = environment.clock().steadyNanos();
        gapNanos += (nowNanos - clearedAtNanos - gapNanos) * WEIGHT_OF_NEWEST;
        gapBytes += (bytes - gapBytes) * WEIGHT_OF_NEWEST;
        clearedAtNanos = nowNanos;
        waitingBytes -= bytes;
    }
}
