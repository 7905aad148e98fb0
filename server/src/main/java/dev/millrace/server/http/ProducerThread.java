package dev.millrace.server.http;

import dev.millrace.cluster.runtime.Clock;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gathers steady producers' connections on one thread, while that has time to spare. It then wakes once for many requests and serves them
 * with warm caches, and none of them waits behind a whole second's results. Safe from any thread.
 */
public final class ProducerThread {
    private static final double TAKES_BELOW_SHARE = 0.4;
    private static final double SHEDS_ABOVE_SHARE = 0.7;
    private static final long MEASURED_OVER_MS = 100;

    /** A thread that has had no request for this long is idle, whatever was last measured. */
    private static final long STALE_MS = 1000;

    private final EventLoop own;
    private final EventLoopGroup others;
    private final Clock clock;

    /** One connection moves in a millisecond, so that the measure keeps up. */
    private final AtomicLong movedAtMs = new AtomicLong(Long.MIN_VALUE);

    // Only its own thread writes these.
    private volatile double shareOfCore;
    private volatile long measuredAtMs;
    private long cpuNanos;

    /** If {@code own} is the only one of the {@code others}, nothing ever moves. */
    public ProducerThread(EventLoop own, EventLoopGroup others, Clock clock) {
        this.own = own;
        this.others = others;
        this.clock = clock;
        measuredAtMs = clock.steadyMs();
    }

    /** Where an idle connection of a steady producer should be. Call it on the thread where it is. */
    EventLoop placeFor(EventLoop present) {
        long nowMs = clock.steadyMs();
        if (!present.equals(own)) {
            boolean hasTime = shareOfCore < TAKES_BELOW_SHARE || nowMs - measuredAtMs > STALE_MS;
            return hasTime && claimMove(nowMs) ? own : present;
        }
        if (nowMs - measuredAtMs >= MEASURED_OVER_MS) {
            long spentNanos = clock.threadCpuNanos() - cpuNanos;
            cpuNanos += spentNanos;
            shareOfCore = spentNanos / 1e6 / (nowMs - measuredAtMs);
            measuredAtMs = nowMs;
        }
        return shareOfCore > SHEDS_ABOVE_SHARE && claimMove(nowMs) ? others.next() : own;
    }

    private boolean claimMove(long nowMs) {
        long lastMs = movedAtMs.get();
        return nowMs > lastMs && movedAtMs.compareAndSet(lastMs, nowMs);
    }
}
