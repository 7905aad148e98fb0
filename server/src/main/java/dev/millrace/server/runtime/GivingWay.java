package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.FairScheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Slows a crowd of background work on a busy machine. A low priority does not reach the work that a task causes in the kernel, the
 * collector and the loop, so there must be fewer tasks. A thread rests in proportion to how long its task was kept off a core, and to
 * how many parties wait. So neither an idle machine nor a fork that keeps up loses much.
 */
public final class GivingWay implements FairScheduler.Pace {
    private static final int PARTIES_PER_REST = 2;
    private static final int MOST_RESTS = 16;
    private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Clock clock;
    private final LongConsumer restForNanos;

    public GivingWay(Clock clock, LongConsumer restForNanos) {
        this.clock = clock;
        this.restForNanos = restForNanos;
    }

    @Override
    public void run(Runnable task, int partiesWaiting) {
        long offCoreBefore = offCoreNanos();
        task.run();
        long rests = Math.min(partiesWaiting / PARTIES_PER_REST, MOST_RESTS);
        restForNanos.accept(Math.min(rests * (offCoreNanos() - offCoreBefore), LONGEST_NANOS));
    }

    private long offCoreNanos() {
        return clock.steadyNanos() - clock.threadCpuNanos();
    }
}
