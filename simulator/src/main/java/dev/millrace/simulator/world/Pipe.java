package dev.millrace.simulator.world;

/** Something that serves frames one at a time. An urgent frame waits only for others like it, and sets bulk ones back. */
final class Pipe {
    private long urgentFreeAtNanos;
    private long bulkFreeAtNanos;

    long freeAtNanos(boolean bulk) {
        return bulk ? bulkFreeAtNanos : urgentFreeAtNanos;
    }

    /** Gives when the frame is through. */
    long pass(long nowNanos, long costNanos, boolean bulk) {
        bulkFreeAtNanos = Math.max(nowNanos, bulkFreeAtNanos) + costNanos;
        if (!bulk) {
            urgentFreeAtNanos = Math.max(nowNanos, urgentFreeAtNanos) + costNanos;
        }
        return freeAtNanos(bulk);
    }
}
