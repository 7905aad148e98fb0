package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.ticks.Muster;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Topology;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Says when the leader is to make a tick. Each period has at most one. It comes as soon as that period's round of batches is all there, and
 * waits only a few milliseconds for a sender that is late or has nothing to send.
 */
final class Cadence {
    /** Half of the shortest period, after which a batch counts for the next round. */
    private static final long LONGEST_HOLD_MS = Topology.TICK_PERIODS_MS.get(0) / 2;

    private final LongSupplier periodMs;
    private final Muster muster;
    private long lastArrivalMs;

    Cadence(LongSupplier periodMs) {
        this.periodMs = periodMs;
        muster = new Muster(periodMs);
    }

    void onArrival(List<Envelope> envelopes, long agreedMs) {
        lastArrivalMs = agreedMs;
        for (Envelope envelope : envelopes) {
            if (envelope.submission() instanceof Submission.SyncedBatch
                    || envelope.submission() instanceof Submission.StampedBatch) {
                muster.onBatch(envelope.incarnation(), agreedMs);
            }
        }
    }

    /** How much longer this period's tick waits for its round. */
    long holdMs(long agreedMs) {
        long leftMs = LONGEST_HOLD_MS - Math.floorMod(agreedMs, periodMs.getAsLong());
        return leftMs > 0 && muster.awaitsAny(agreedMs) ? leftMs : 0;
    }

    /** A tick costs every node something, so between the idle ones there is one only if it has something to do. Ask again after each arrival. */
    long untilNextMs(long agreedMs, long lastTime, boolean hasWork) {
        long gapMs = hasWork ? periodMs.getAsLong() : Topology.IDLE_TICK_MS;
        long pastMs = Math.floorMod(agreedMs, gapMs);
        if (lastTime < agreedMs - pastMs) {
            return holdMs(agreedMs);
        }
        boolean willHold = muster.roundAt(agreedMs) == agreedMs - pastMs + gapMs && muster.awaitsAny(agreedMs);
        return gapMs - pastMs + (willHold ? LONGEST_HOLD_MS : 0);
    }

    /** A tick has the time at which it was due, or the present time if it carries something that came since. */
    long timeFor(long dueTime, long agreedMs) {
        return lastArrivalMs >= dueTime ? Math.max(dueTime, agreedMs) : dueTime;
    }
}
