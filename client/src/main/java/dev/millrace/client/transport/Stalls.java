package dev.millrace.client.transport;

/**
 * Whether a node is standing still, and whether it keeps doing so, as on a host that loses its time to other guests. A late reply does not
 * show that, since most wait only for the next tick. A probe does: a node that runs answers it at once. Thread-safe.
 */
public final class Stalls {
    /** A node is standing still once its probe is this overdue. */
    static final long STEP_MS = 15;

    /** So many such steps make a stall that counts against it. */
    static final int STEPS_IN_A_STALL = 2;

    /** A host that is being robbed stalls again within this time. */
    static final long STEADY_AFTER_MS = 500;

    public static final long PROBE_GAP_MS = 10;

    /** A probe may have to connect first. */
    private static final int ROUND_TRIPS_IN_A_PROBE = 3;

    private static final long UNKNOWN = Long.MAX_VALUE;

    private volatile boolean isStandingStill;
    private volatile boolean isWatched;
    private volatile boolean isShunned;

    // Guarded by this.
    private boolean isProbing;
    private int stepsOverdue;
    private long stalledUntilMs;
    private long probedAtMs = Long.MIN_VALUE / 2;
    private long quickestProbeMs = UNKNOWN;

    public boolean isStandingStill() {
        return isStandingStill;
    }

    /** Whether it stands still now, or has done so again and again. */
    public boolean isAvoided() {
        return isStandingStill || isShunned;
    }

    /** Whether it has lately stalled, and so is to be probed though nothing is overdue. */
    public boolean isWatched() {
        return isWatched;
    }

    /** It runs, whatever has become of the probe. */
    public void onHeard() {
        if (isStandingStill) {
            isStandingStill = false;
        }
    }

    /** If true, the caller must probe the node, call {@link #onOverdue} after each {@link #stepMs} with no answer, and then {@link #onProbed}. */
    public synchronized boolean claimProbe(long nowMs) {
        if (isProbing || nowMs - probedAtMs < PROBE_GAP_MS) {
            return false;
        }
        isProbing = true;
        stepsOverdue = 0;
        probedAtMs = nowMs;
        return true;
    }

    public synchronized long stepMs() {
        return STEP_MS + (quickestProbeMs == UNKNOWN ? STEP_MS : ROUND_TRIPS_IN_A_PROBE * quickestProbeMs);
    }

    /** Returns whether to go on counting. */
    public synchronized boolean onOverdue(long nowMs) {
        isStandingStill = true;
        if (++stepsOverdue < STEPS_IN_A_STALL) {
            return true;
        }
        isShunned |= isWatched && nowMs - stalledUntilMs < STEADY_AFTER_MS;
        isWatched = true;
        return false;
    }

    public synchronized void onProbed(long nowMs) {
        isProbing = false;
        isStandingStill = false;
        quickestProbeMs = Math.min(quickestProbeMs, nowMs - probedAtMs);
        if (stepsOverdue >= STEPS_IN_A_STALL) {
            stalledUntilMs = nowMs;
        } else if (nowMs - stalledUntilMs >= STEADY_AFTER_MS) {
            isWatched = false;
            isShunned = false;
        }
    }
}
