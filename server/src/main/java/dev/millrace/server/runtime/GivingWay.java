package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.FairScheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Slows a crowd of background work on a busy node. A low priority does not reach the work that a task causes in the collector, the
 * kernel and the loop, and that goes with the bytes that it makes. So a thread rests for each byte that its task allocated. An idle
 * node, a few forks, and any number that make little, all run at nearly full speed.
 */
public final class GivingWay implements FairScheduler.Pace {
    /** For a whole crowd beside a loop that is always busy. Beside one that is 30% busy a thread makes 9 MB a second, and at 10%, 250. */
    private static final double NANOS_PER_BYTE = 4000;

    /** So many wait whenever the slices of one query close a window. */
    private static final int FEW_PARTIES = 3;

    private static final int CROWD = 16;
    private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A thread's rests while every party has one turn. Forks that got no turns could never end, and would keep the loop busy for good. */
    private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final LongSupplier allocatedBytes;
    private final DoubleSupplier loopBusy;
    private final LongConsumer restForNanos;

    /**
     * @param allocatedBytes by the calling thread, so far
     * @param loopBusy the share of a core that the loop has lately used
     */
    public GivingWay(LongSupplier allocatedBytes, DoubleSupplier loopBusy, LongConsumer restForNanos) {
        this.allocatedBytes = allocatedBytes;
        this.loopBusy = loopBusy;
        this.restForNanos = restForNanos;
    }

    @Override
    public void run(Runnable task, int partiesWaiting) {
        if (partiesWaiting <= FEW_PARTIES) {
            task.run();
            return;
        }
        long bytesBefore = allocatedBytes.getAsLong();
        task.run();
        long bytes = allocatedBytes.getAsLong() - bytesBefore;
        double crowding = Math.min(1, (double) (partiesWaiting - FEW_PARTIES) / (CROWD - FEW_PARTIES));
        double pressure = crowding * crowding * Math.pow(loopBusy.getAsDouble(), 3);
        restForNanos.accept(Math.min(
                (long) (bytes * NANOS_PER_BYTE * pressure), Math.min(LONGEST_NANOS, ROUND_NANOS / partiesWaiting)));
    }
}
