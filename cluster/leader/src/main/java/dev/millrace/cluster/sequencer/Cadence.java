package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.ticks.Muster;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Topology;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Says when the leader is to make a tick. A period's tick comes as soon as its round of batches is all there, and waits only a few
 * milliseconds for a sender that is late or has nothing to send. While the cluster can afford the shortest period, a batch that has missed its
 * round gets a second tick, so that a stall does not cost a period more than it lasted.
 */
final class Cadence {
    private static final long SHORTEST_PERIOD_MS = Topology.TICK_PERIODS_MS.get(0);

    /** Half of the shortest period, after which a batch counts for the next round. */
    private static final long LONGEST_HOLD_MS = SHORTEST_PERIOD_MS / 2;

    /** The epochs of every lane that has long ones end on multiples of this. */
    private static final long EPOCHS_END_EVERY_MS = 50;

    /** One stall often holds up several senders. */
    private static final long STRAGGLERS_COME_WITHIN_MS = 1;

    private final LongSupplier periodMs;
    private final Muster muster;
    private long lastArrivalMs;
    private boolean hasBatches;
    private long lastStragglerMs;
    private long periodWithTwoTicks;

    Cadence(LongSupplier periodMs) {
        this.periodMs = periodMs;
        muster = new Muster(periodMs);
    }

    void onArrival(List<Envelope> envelopes, long agreedMs) {
        lastArrivalMs = agreedMs;
        for (Envelope envelope : envelopes) {
            if (envelope.submission() instanceof Submission.SyncedBatch
                    || envelope.submission() instanceof Submission.StampedBatch) {
                onBatch(envelope.incarnation(), agreedMs);
            }
        }
    }

    private void onBatch(int sender, long agreedMs) {
        hasBatches = true;
        boolean isStraggler = periodMs.getAsLong() == SHORTEST_PERIOD_MS
                && !muster.knows(sender, agreedMs)
                && periodOf(agreedMs + Muster.LEAD_MS) == periodOf(agreedMs);
        if (isStraggler) {
            lastStragglerMs = agreedMs;
        }
        if (isStraggler && muster.roundAt(agreedMs) > agreedMs) {
            muster.expect(sender, agreedMs);
        } else {
            muster.onBatch(sender, agreedMs);
        }
    }

    boolean isSecondTickDue(long agreedMs, long lastTime) {
        return untilSecondTickMs(agreedMs, lastTime) == 0;
    }

    /** Call it for every tick, with the time of the one before. */
    void onTick(long time, long lastTime) {
        hasBatches = false;
        if (periodOf(time) == periodOf(lastTime)) {
            periodWithTwoTicks = periodOf(time);
        }
    }

    private long untilSecondTickMs(long agreedMs, long lastTime) {
        boolean mayCome = lastStragglerMs > lastTime
                && periodOf(agreedMs) == periodOf(lastTime)
                && periodOf(agreedMs) != periodWithTwoTicks;
        return mayCome ? Math.max(0, lastStragglerMs + STRAGGLERS_COME_WITHIN_MS - agreedMs) : Long.MAX_VALUE;
    }

    private static long periodOf(long timeMs) {
        return Math.floorDiv(timeMs, SHORTEST_PERIOD_MS);
    }

    /** How much longer this period's tick waits for its round. */
    long holdMs(long agreedMs) {
        long pastMs = Math.floorMod(agreedMs, periodMs.getAsLong());
        return Math.max(0, (muster.awaitsAny(agreedMs) ? LONGEST_HOLD_MS : leastDelayMs(agreedMs - pastMs)) - pastMs);
    }

    /**
     * A tick stamps its records a millisecond before its time. Where epochs may end, that is to be in the next one. The nodes can then finish
     * their partials at the tick before, and windows close as soon as this one comes.
     */
    private long leastDelayMs(long roundTime) {
        return roundTime % EPOCHS_END_EVERY_MS == 0 && hasBatches ? 1 : 0;
    }

    /** A tick costs every node something, so between the idle ones there is one only if it has something to do. Ask again after each arrival. */
    long untilNextMs(long agreedMs, long lastTime, boolean hasWork) {
        long gapMs = hasWork ? periodMs.getAsLong() : Topology.IDLE_TICK_MS;
        long pastMs = Math.floorMod(agreedMs, gapMs);
        if (lastTime < agreedMs - pastMs) {
            return holdMs(agreedMs);
        }
        boolean willHold = muster.roundAt(agreedMs) == agreedMs - pastMs + gapMs && muster.awaitsAny(agreedMs);
        return Math.min(
                gapMs - pastMs + (willHold ? LONGEST_HOLD_MS : leastDelayMs(agreedMs - pastMs + gapMs)),
                untilSecondTickMs(agreedMs, lastTime));
    }

    /** A tick has the time at which it was due, or the present time if it carries something that came since. */
    long timeFor(long dueTime, long agreedMs) {
        return lastArrivalMs >= dueTime
                ? Math.max(dueTime, agreedMs)
                : Math.min(dueTime + leastDelayMs(dueTime), Math.max(dueTime, agreedMs));
    }
}
