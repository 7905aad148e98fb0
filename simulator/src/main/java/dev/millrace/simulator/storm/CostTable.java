package dev.millrace.simulator.storm;

import dev.millrace.cluster.runtime.Network.Traffic;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.simulator.world.CpuCosts;

/** What a warm node's work takes, in nanoseconds. The manual says where each figure comes from. */
record CostTable(double slowdown) implements CpuCosts {
    private static final double TASK = 4000;
    private static final double FRAME = 10_000;
    private static final double SOCKET_BYTE = 0.7;

    /** Ticks, reports and votes are decoded field by field and acted on, where other frames are mostly passed along. */
    private static final double URGENT_BYTE = 25;

    private static final double HTTP_MESSAGE = 15_000;

    /** Rows are written to a subscriber as JSON. */
    private static final double RESULT_BYTE = 10;

    static double nanosOf(Work work) {
        return switch (work) {
            case BODY_BYTE -> 0.25;
            case FOLD_UNIT -> 1;
            case FINISHED_BYTE -> 3.5;
            case MERGED_BYTE -> 5;
            case DEALT_BYTE -> 8.5;
            case CLOSED_BYTE -> 1;
            case CHECKPOINT_BYTE -> 3;
            // The storm is measured once its queries have been learnt.
            case PLAN_BYTE -> 0;
        };
    }

    @Override
    public long ofTask() {
        return slowed(TASK);
    }

    @Override
    public long of(Work work, long amount) {
        return slowed(nanosOf(work) * (double) amount);
    }

    @Override
    public long ofSending(int frameBytes) {
        return slowed(FRAME + SOCKET_BYTE * frameBytes);
    }

    @Override
    public long ofReceiving(int frameBytes, Traffic traffic) {
        return slowed(FRAME + (traffic == Traffic.URGENT ? URGENT_BYTE : SOCKET_BYTE) * frameBytes);
    }

    /** For reading a request, or writing a reply. */
    long ofHttp(int bytes) {
        return slowed(HTTP_MESSAGE + SOCKET_BYTE * bytes);
    }

    long ofResults(int bytes) {
        return slowed(HTTP_MESSAGE + RESULT_BYTE * bytes);
    }

    private long slowed(double nanos) {
        return (long) (nanos * slowdown);
    }
}
