package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.PeerHealth;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** The times that this node has stood still. While no producer uses it, nothing else would show that it is sick. */
public final class OwnPauses {
    /** Long enough to stall a producer. */
    private static final long LEAST_MS = 350;

    /** With these two, one pause of any length adds under 8 ms to the usual wait, and that fades in half a second. */
    private static final long LONGEST_COUNTED_MS = 50;

    private static final double NEWEST_WEIGHT = 0.15;

    /** More than one pause can cause. */
    private static final double LEAST_ROBBED_WAIT_MS = 8;

    /** A node is named if it has had this many, each within {@code APART_MS} of the next. */
    private static final int MANY = 5;

    private static final long APART_MS = 12_000;

    private final Clock clock;
    private final Deque<Long> latestMs = new ArrayDeque<>();
    private long lastAtMs;
    private long count;
    private double usualWaitMs;
    private long loopCpuMs;

    OwnPauses(Clock clock) {
        this.clock = clock;
    }

    /** Call it from a timer, with the time by which that is late. */
    void onRunAfter(long pauseMs) {
        long cpuNowMs = clock.loopCpuMs();
        long idleMs = pauseMs - (cpuNowMs - loopCpuMs);
        loopCpuMs = cpuNowMs;
        usualWaitMs += NEWEST_WEIGHT * (Math.max(0, Math.min(LONGEST_COUNTED_MS, idleMs)) - usualWaitMs);
        if (pauseMs > LEAST_MS) {
            if (clock.steadyMs() - lastAtMs > APART_MS) {
                latestMs.clear();
            } else if (latestMs.size() == MANY) {
                latestMs.remove();
            }
            latestMs.add(pauseMs);
            lastAtMs = clock.steadyMs();
            count++;
        }
    }

    /** How long a task has lately had to wait for this node to run, beyond what the loop's own work explains. */
    public long usualWaitMs() {
        return (long) usualWaitMs;
    }

    /** How long a task may well have to wait, on a host that keeps standing still. Otherwise it is 0. */
    public long likelyStallMs() {
        return usualWaitMs < LEAST_ROBBED_WAIT_MS
                ? 0
                : (long) (PeerHealth.STUCK_MS * usualWaitMs / LEAST_ROBBED_WAIT_MS);
    }

    /** Since this start was admitted. */
    public long count() {
        return count;
    }

    Optional<String> problem() {
        return latestMs.size() < MANY || clock.steadyMs() - lastAtMs > APART_MS
                ? Optional.empty()
                : Optional.of("it keeps standing still, lately for up to "
                        + latestMs.stream().mapToLong(ms -> ms).max().orElseThrow()
                        + " ms. Check its machine, or drain it");
    }
}
