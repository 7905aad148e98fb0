package dev.millrace.cluster.ticks;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.LongSupplier;

/**
 * Tells when a <em>round</em> is all there. Busy nodes send their batches just before each multiple of the period, so that a holder can sync
 * them together and one tick can take them all. Whoever sent one in the last round is expected in this. What comes at some time counts for
 * the nearest multiple.
 *
 * <p>It only saves work: whoever waits for a round must also have a deadline.
 */
public final class Muster {
    /** A round leaves this long before its time, which is about what a sync and two hops take. */
    public static final long LEAD_MS = 2;

    private final LongSupplier periodMs;
    private IntSet present = new IntOpenHashSet();
    private IntSet absent = new IntOpenHashSet();
    private long round;

    public Muster(LongSupplier periodMs) {
        this.periodMs = periodMs;
    }

    /** The time of the round that is nearest. */
    public long roundAt(long timeMs) {
        long period = periodMs.getAsLong();
        return Math.floorDiv(timeMs + period / 2, period) * period;
    }

    public void onBatch(int incarnation, long timeMs) {
        moveTo(timeMs);
        present.add(incarnation);
        absent.remove(incarnation);
    }

    /** Whether the sender had a batch in the last round, or has one in this. If not, it was held up, or has been quiet. */
    public boolean knows(int incarnation, long timeMs) {
        moveTo(timeMs);
        return absent.contains(incarnation) || present.contains(incarnation);
    }

    /** For a batch that came too early to be its sender's part in the nearest round. */
    public void expect(int incarnation, long timeMs) {
        moveTo(timeMs);
        absent.add(incarnation);
    }

    /** Whether anybody is still expected in the round that is nearest. */
    public boolean awaitsAny(long timeMs) {
        moveTo(timeMs);
        return !absent.isEmpty();
    }

    private void moveTo(long timeMs) {
        long nearest = roundAt(timeMs);
        if (nearest != round) {
            IntSet spare = absent;
            absent = present;
            present = spare;
            present.clear();
            if (nearest != round + periodMs.getAsLong()) {
                absent.clear();
            }
            round = nearest;
        }
    }
}
