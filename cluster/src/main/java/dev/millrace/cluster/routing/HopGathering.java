package dev.millrace.cluster.routing;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.view.Tick;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps a node's partials open for a moment after each tick while others are sending it jobs. They learn of the tick
 * when it does, and each job that came after the close would make a partial of its own.
 */
public final class HopGathering {
    private static final long GATHER_MS = 12;
    private static final long QUIET_MS = 4;
    private static final long SENDERS_GONE_MS = 200;

    private final Environment environment;
    private final Runnable onGathered;

    /** The times of the ticks whose jobs may still be on their way, oldest first. */
    private final Deque<Long> awaited = new ArrayDeque<>();

    private long gatheredThrough;
    private long hopAtMs = Long.MIN_VALUE;
    private long hopAcceptedAt;

    public HopGathering(Environment environment, Runnable onGathered) {
        this.environment = environment;
        this.onGathered = onGathered;
    }

    public void onTick(Tick tick) {
        if (awaited.isEmpty() && hopAtMs < nowMs() - SENDERS_GONE_MS) {
            gatheredThrough = tick.time();
            return;
        }
        awaited.add(tick.time());
        environment.loop().schedule(GATHER_MS, this::endOldest);
    }

    public void onHop(long acceptedAt) {
        hopAtMs = nowMs();
        hopAcceptedAt = acceptedAt;
    }

    public long moreExpectedFrom() {
        return awaited.isEmpty() ? Long.MAX_VALUE : gatheredThrough;
    }

    private void endOldest() {
        if (hopAtMs > nowMs() - QUIET_MS && hopAcceptedAt < awaited.element()) {
            environment.loop().schedule(QUIET_MS, this::endOldest);
            return;
        }
        gatheredThrough = awaited.remove();
        onGathered.run();
    }

    private long nowMs() {
        return environment.clock().steadyMs();
    }
}
