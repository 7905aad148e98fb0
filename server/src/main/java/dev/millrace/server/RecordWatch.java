package dev.millrace.server;

import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Tick;
import java.util.concurrent.TimeUnit;

/** Tells any thread whether the cluster is taking records. */
final class RecordWatch implements Ticks.Listener {
    private static final long LATELY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private volatile long seenAtNanos = System.nanoTime() - LATELY_NANOS;

    private volatile boolean hasHadTick;

    boolean hasHadTick() {
        return hasHadTick;
    }

    boolean sawAnyLately() {
        return System.nanoTime() - seenAtNanos < LATELY_NANOS;
    }

    @Override
    public void onTick(Tick tick) {
        if (!tick.batches().isEmpty()) {
            seenAtNanos = System.nanoTime();
        }
        hasHadTick = true;
    }

    @Override
    public void onViewReplaced() {}
}
