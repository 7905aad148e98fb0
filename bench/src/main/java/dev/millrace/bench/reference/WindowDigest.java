package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Seeds;

/** A reusable 64-bit hash of a window's start, its partial flag, and its values in order. */
public final class WindowDigest {
    private long hash;
    private int values;

    public void begin(long windowStart, boolean partial) {
        hash = Seeds.at(windowStart, partial ? 1 : 0);
        values = 0;
    }

    /** Integers go in as doubles too: the storm has none too large for that. */
    public void add(double value) {
        hash = Seeds.at(hash, Double.doubleToLongBits(value));
        values++;
    }

    public long hash() {
        return hash;
    }

    public int values() {
        return values;
    }
}
