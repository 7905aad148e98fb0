package dev.millrace.simulator.world;

import dev.millrace.cluster.runtime.Network.Traffic;

/** Something that serves frames one at a time. A frame waits only for those that are at least as urgent, and sets the others back. */
final class Pipe {
    private final long[] freeAtNanos = new long[Traffic.values().length];

    @SuppressWarnings("EnumOrdinal")
    long freeAtNanos(Traffic traffic) {
        return freeAtNanos[traffic.ordinal()];
    }

    /** Gives when the frame is through. */
    @SuppressWarnings("EnumOrdinal")
    long pass(long nowNanos, long costNanos, Traffic traffic) {
        for (int rank = traffic.ordinal(); rank < freeAtNanos.length; rank++) {
            freeAtNanos[rank] = Math.max(nowNanos, freeAtNanos[rank]) + costNanos;
        }
        return freeAtNanos(traffic);
    }
}
