package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's wall clock with its steps held back. Only the node itself can tell a step exactly, by its steady clock, so
 * this works when all nodes share a bad clock, and a new leader needs nothing from the old one.
 */
public final class SteadiedClock {
    /** A smaller move is within what {@code accepted_at} promises. */
    static final long STEP_MS = 100;

    /** Long enough to set a clock right. A step that lasts longer is taken for a correction. */
    static final long DOUBT_MS = 300_000;

    private static final Logger LOG = LoggerFactory.getLogger(SteadiedClock.class);

    /** A step of more than this starts the doubt afresh. Smaller ones must not put off a correction for ever. */
    private static final long NEW_DOUBT_MS = 1000;

    /** The wall clock shows {@code timeMs + heldStepMs}. */
    public record Reading(long timeMs, long heldStepMs) {}

    private final Clock clock;

    /** Both are a wall time less the steady time. */
    private long believedOffsetMs;

    private long seenOffsetMs;
    private long doubtEndsAtMs;

    /** What it believes has agreed with the cluster's time. */
    private boolean confirmed;

    SteadiedClock(Clock clock) {
        this.clock = clock;
        believedOffsetMs = seenOffsetMs = clock.wallMs() - clock.steadyMs();
    }

    public Reading read() {
        long steadyMs = clock.steadyMs();
        long offsetMs = clock.wallMs() - steadyMs;
        if (Math.abs(offsetMs - believedOffsetMs) <= STEP_MS) {
            believedOffsetMs = offsetMs;
        } else if (seenOffsetMs == believedOffsetMs || Math.abs(offsetMs - seenOffsetMs) > NEW_DOUBT_MS) {
            doubtEndsAtMs = steadyMs + DOUBT_MS;
            LOG.warn("The clock is {} ms from where it was. That is ignored for now", offsetMs - believedOffsetMs);
        } else if (steadyMs >= doubtEndsAtMs) {
            LOG.warn("The clock has kept its step of {} ms, so it is believed", offsetMs - believedOffsetMs);
            confirmed = false;
            believedOffsetMs = offsetMs;
        }
        seenOffsetMs = offsetMs;
        return new Reading(steadyMs + believedOffsetMs, offsetMs - believedOffsetMs);
    }

    /** A clock that was wrong may step towards the cluster's time at once. A right one may not, since ticks can be stale. */
    public Reading readAgainst(long clusterTime) {
        Reading reading = read();
        long shownMs = reading.timeMs() + reading.heldStepMs();
        confirmed |= Math.abs(reading.timeMs() - clusterTime) <= STEP_MS;
        if (confirmed || Math.abs(shownMs - clusterTime) >= Math.abs(reading.timeMs() - clusterTime)) {
            return reading;
        }
        believedOffsetMs = seenOffsetMs;
        return new Reading(shownMs, 0);
    }
}
