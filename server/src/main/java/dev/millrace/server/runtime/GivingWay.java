package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.FairScheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Slows a crowd of background work on a busy node. A low priority does not reach the work that a task causes in the collector, the
 * kernel and the loop, and that goes with the bytes that it makes. So a thread rests for each byte that its task allocated. A node
 * with idle cores, a few forks, and any number that make little, all run at nearly full speed. On any node they keep a quarter of it.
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

    /** For each nanosecond of a task's own CPU time, when every core is busy. */
    private static final int MOST_REST_PER_WORK = 3;

    /** Nobody rests while the node uses less of its cores than this. */
    private static final double ROOMY = 0.5;

    /** What has been used: by the calling thread so far, and lately by the node. */
    public interface Use {
        long allocatedBytes();

        long cpuNanos();

        /** As a share of one core. */
        double loopBusy();

        /** As a share of all the node's cores. */
        double coresBusy();
    }

    private final Use use;
    private final LongConsumer restForNanos;

    public GivingWay(Use use, LongConsumer restForNanos) {
        this.use = use;
        this.restForNanos = restForNanos;
    }

    @Override
    public long run(Runnable task, int partiesWaiting) {
        if (partiesWaiting <= FEW_PARTIES) {
            task.run();
            return 0;
        }
        long bytesBefore = use.allocatedBytes();
        long nanosBefore = use.cpuNanos();
        task.run();
        long bytes = use.allocatedBytes() - bytesBefore;
        long nanos = use.cpuNanos() - nanosBefore;
        double crowding = Math.min(1, (double) (partiesWaiting - FEW_PARTIES) / (CROWD - FEW_PARTIES));
        double pressure = crowding * crowding * Math.pow(use.loopBusy(), 3);
        double scarcity = Math.max(0, Math.min(1, (use.coresBusy() - ROOMY) / (1 - ROOMY)));
        long restNanos = Math.min(
                (long) Math.min(bytes * NANOS_PER_BYTE * pressure, nanos * MOST_REST_PER_WORK * scarcity),
                Math.min(LONGEST_NANOS, ROUND_NANOS / partiesWaiting));
        restForNanos.accept(restNanos);
        return restNanos;
    }
}
