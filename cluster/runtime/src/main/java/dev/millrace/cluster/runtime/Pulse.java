package dev.millrace.cluster.runtime;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Repeats a task for as long as it returns true, so that an idle node has no timer. */
public final class Pulse {
    private final Loop loop;
    private final LongSupplier gapMs;
    private final BooleanSupplier task;
    private boolean running;

    public Pulse(Loop loop, long gapMs, BooleanSupplier task) {
        this(loop, () -> gapMs, task);
    }

    public Pulse(Loop loop, LongSupplier gapMs, BooleanSupplier task) {
        this.loop = loop;
        this.gapMs = gapMs;
        this.task = task;
    }

    /** Does nothing if it is running already. */
    public void start() {
        if (!running) {
            running = true;
            loop.schedule(gapMs.getAsLong(), () -> {
                running = false;
                if (task.getAsBoolean()) {
                    start();
                }
            });
        }
    }
}
