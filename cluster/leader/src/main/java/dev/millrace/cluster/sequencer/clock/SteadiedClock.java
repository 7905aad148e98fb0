package dev.millrace.cluster.sequencer.clock;

import dev.millrace.cluster.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's wall clock with its steps held back. Only the node itself can tell a step exactly, by its steady clock, so
 * this works when all nodes share a bad clock, and a new leader needs nothing from the old one.
 */
public final class SteadiedClock {
    /** A smaller move is within what {@code accepted_at} promises. */
    public static final long STEP_MS = 100;

    /** Long enough to set a clock right. A step that lasts longer is taken for a correction. */
    static final long DOUBT_MS = 300_000;

    private static final Logger LOG = LoggerFactory.getLogger(SteadiedClock.class);

    /** A step of more than this starts the doubt afresh. Smaller ones must not put off a correction for ever. */
    private static final long NEW_DOUBT_MS = 1000;

    /** Both clocks are read in whole milliseconds, so their difference moves by this with no step at all. */
    private static final long ROUNDING_MS = 1;

    /** A small step is taken a millisecond at a time, so that it stretches no window by over 1%. */
    private static final long SLEW_GAP_MS = 100;

    /** Taken at once, a step of up to this could be lost in the rounding of ticks, and leave no mark. */
    private static final long MOST_SLEWED_MS = 300;

    /** The wall clock shows {@code timeMs + heldStepMs}, give or take {@link #STEP_MS}. */
    public record Reading(long timeMs, long heldStepMs) {}

    private final Clock clock;

    /** Both are a wall time less the steady time. */
    private long believedOffsetMs;

    private long seenOffsetMs;
    private long doubtEndsAtMs;
    private long slewedAtMs;

    /** What it believes has agreed with the cluster's time. */
    private boolean confirmed;

    SteadiedClock(Clock clock) {
        this.clock = clock;
        believedOffsetMs = seenOffsetMs = clock.wallMs() - clock.steadyMs();
        slewedAtMs = clock.steadyMs();
    }

    public Reading read() {
        long steadyMs = clock.steadyMs();
        long offsetMs = clock.wallMs() - steadyMs;
        long slewMs = (steadyMs - slewedAtMs) / SLEW_GAP_MS;
        slewedAtMs += slewMs * SLEW_GAP_MS;
        long stepMs = offsetMs - believedOffsetMs;
        if (Math.abs(stepMs) <= ROUNDING_MS) {
            believedOffsetMs = offsetMs;
        } else if (Math.abs(stepMs) <= STEP_MS) {
            slewBy(stepMs, slewMs);
        } else if (Math.abs(seenOffsetMs - believedOffsetMs) <= STEP_MS
                || Math.abs(offsetMs - seenOffsetMs) > NEW_DOUBT_MS) {
            doubtEndsAtMs = steadyMs + DOUBT_MS;
            LOG.warn("The clock is {} ms from where it was. That is ignored for now", offsetMs - believedOffsetMs);
        } else if (steadyMs >= doubtEndsAtMs && Math.abs(stepMs) <= MOST_SLEWED_MS) {
            slewBy(stepMs, slewMs);
        } else if (steadyMs >= doubtEndsAtMs) {
            LOG.warn("The clock has kept its step of {} ms, so it is believed", offsetMs - believedOffsetMs);
            confirmed = false;
            believedOffsetMs = offsetMs;
        }
        seenOffsetMs = offsetMs;
        long heldMs = offsetMs - believedOffsetMs;
        return new Reading(steadyMs + believedOffsetMs, Math.abs(heldMs) <= STEP_MS ? 0 : heldMs);
    }

    private void slewBy(long stepMs, long mostMs) {
        believedOffsetMs += Math.max(-mostMs, Math.min(mostMs, stepMs));
    }

    /**
     * A clock that was wrong may step towards the cluster's time at once. A right one may only follow it forward, since ticks can be
     * stale.
     */
    public Reading readAgainst(long clusterTime) {
        Reading reading = read();
        long shownMs = reading.timeMs() + reading.heldStepMs();
        confirmed |= Math.abs(reading.timeMs() - clusterTime) <= STEP_MS;
        boolean followsJump = reading.heldStepMs() > 0 && Math.abs(shownMs - clusterTime) <= NEW_DOUBT_MS;
        if ((confirmed && !followsJump)
                || Math.abs(shownMs - clusterTime) >= Math.abs(reading.timeMs() - clusterTime)) {
            return reading;
        }
        believedOffsetMs = seenOffsetMs;
        return new Reading(shownMs, 0);
    }
}
