package dev.millrace.cluster.routing;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.records.FadingSum;

/**
 * How much of this node's CPU its producers take. A queue forms only once the cores are full, and by then passing a small request on
 * costs as much as taking it. So producers are placed by this, well before there is any delay to see.
 */
public final class Occupancy {
    static final double MEMORY_MS = 250;

    /** A node takes more producers up to this share, at which five times their records would still fit. */
    static final double ROOMY = 0.15;

    /** It sends some away above this. The gap keeps an uneven flow from moving them back and forth. */
    static final double CROWDED = 0.25;

    /** Every request passes through the one loop, so further cores add little room. */
    private static final int MOST_CORES = 4;

    /** About what ticks, copies, windows and subscribers take of a node, whatever its own producers send. */
    private static final double FIXED_CORES = 0.4;

    /** So a home is crowded at 50 MB/s, which is about what one connection to a holder carries between cloud machines. */
    private static final double FULL_BYTES_PER_MS = 200_000;

    private final Clock clock;
    private final double cores;
    private final FadingSum cpuMs = new FadingSum(MEMORY_MS);

    Occupancy(Clock clock, int cpuCount) {
        this.clock = clock;
        cores = Math.min(MOST_CORES, cpuCount) - FIXED_CORES;
    }

    /** What a request counts as: its CPU time, or as much of the node as its bytes take of a link, if that is more. */
    double weightOf(double requestCpuMs, int bodyBytes) {
        return Math.max(requestCpuMs, cores * bodyBytes / FULL_BYTES_PER_MS);
    }

    void onTaken(double requestCpuMs) {
        cpuMs.add(requestCpuMs, clock.steadyMs());
    }

    /** Counts a producer that is about to come as if it had long been here. For one that leaves, the cores are negative. */
    void expect(double moreCores) {
        long nowMs = clock.steadyMs();
        cpuMs.add(Math.max(moreCores * MEMORY_MS, -cpuMs.at(nowMs)), nowMs);
    }

    double share() {
        return shareOf(cpuMs.perMsAt(clock.steadyMs()));
    }

    double shareOf(double busyCores) {
        return busyCores / cores;
    }
}
