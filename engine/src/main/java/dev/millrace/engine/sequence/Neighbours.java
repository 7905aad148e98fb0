package dev.millrace.engine.sequence;

import dev.millrace.engine.alarm.Key;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/**
 * The last readings of some keys that may all be one counter, as when a tariff is among the columns. No schema says so, but the values do:
 * one counter's readings under other keys lie within each step that spans them, and those of other meters hardly ever do.
 */
final class Neighbours {
    static final byte[] NONE = {0, 0};

    private static final int KEPT = 2;
    /** A long run of evidence outweighs a few coincidences or wrong readings, and can still be overturned. */
    private static final int MOST_BELIEF = 8;
    /** A reading may be off by this share of a step. */
    private static final double SLACK = 0.1;
    /** A counter that goes on under a new key does so by at most so many of its largest steps. */
    private static final double ORDINARY_STEPS = 10;

    /** @param owner a hash of its key */
    record Reading(long owner, long stamp, double level, double largestStep) {}

    /** The rows of one window of results have one stamp, though they were measured at different times. */
    private final boolean stampsAreExact;

    /** The oldest comes first. */
    private final List<Reading> last = new ArrayList<>();

    /** Above 0 if they look like one counter, and below if like several. */
    private int belief;

    Neighbours(boolean stampsAreExact) {
        this.stampsAreExact = stampsAreExact;
    }

    /** It has 64 bits, since two keys with one hash are taken for one group. */
    static long ownerOf(Key key) {
        long hash = key.bytes.length;
        for (byte each : key.bytes) {
            hash = HashCommon.murmurHash3(hash + (each & 0xff) + 1);
        }
        return hash;
    }

    /** Whether a key's first reading looks like the next of another key's, so that the step between them is lost. */
    boolean goOnIn(Reading first) {
        boolean goesOn = false;
        boolean isTied = false;
        for (Reading other : last) {
            double step = first.level - other.level;
            isTied |= stampsAreExact && other.stamp == first.stamp;
            goesOn |= step > 0 && step <= ORDINARY_STEPS * other.largestStep;
        }
        believe(isTied ? -1 : 0);
        return goesOn && belief >= 0;
    }

    /** Whether the step to a reading, from this base and stamp, seems to include what was used under another key. */
    boolean areWithin(double base, long since, Reading reading) {
        double slack = SLACK * (reading.level - base);
        boolean fits = false;
        boolean clashes = false;
        boolean isTied = false;
        for (Reading other : last) {
            if (other.owner == reading.owner || other.stamp < since) {
                continue;
            }
            if (stampsAreExact && (other.stamp == since || other.stamp == reading.stamp)) {
                isTied = true;
            } else if (slack > 0) {
                double highest = other.stamp == reading.stamp ? Math.nextDown(reading.level) : reading.level + slack;
                fits |= other.level > base && other.level <= highest;
                clashes |= other.level < base - slack || other.level > highest;
            }
        }
        believe(fits ? 2 : clashes || isTied ? -1 : 0);
        return fits ? belief >= 0 : clashes && belief > 0;
    }

    /** A 0 may be a dropout, and says nothing of whose counter it is. */
    void add(Reading reading) {
        if (reading.level != 0) {
            if (last.size() == KEPT) {
                last.remove(0);
            }
            last.add(reading);
        }
    }

    void read(byte[] kept) {
        ByteReader in = new ByteReader(Bytes.of(kept));
        belief = (int) in.getSigned();
        last.clear();
        for (long left = in.getUnsigned(); left > 0; left--) {
            last.add(new Reading(in.getSigned(), in.getUnsigned(), in.getDouble(), in.getDouble()));
        }
    }

    void write(ByteWriter out) {
        out.putSigned(belief).putUnsigned(last.size());
        last.forEach(reading -> out.putSigned(reading.owner)
                .putUnsigned(reading.stamp)
                .putDouble(reading.level)
                .putDouble(reading.largestStep));
    }

    private void believe(int evidence) {
        belief = Math.max(-MOST_BELIEF, Math.min(MOST_BELIEF, belief + evidence));
    }
}
