package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Seeds;
import org.jspecify.annotations.Nullable;

/** A reusable 64-bit hash of a window's start, its partial flag, and its values in order. */
public final class WindowDigest {
    private long hash;
    private int values;

    public void begin(long windowStart, boolean partial) {
        hash = Seeds.at(windowStart, partial ? 1 : 0);
        values = 0;
    }

    /** Integers go in as doubles too, since no run has one too large for that. NaN stands for NULL. */
    public void add(double value) {
        hash = Seeds.at(hash, Double.doubleToLongBits(value));
        values++;
    }

    /** A number, text or NULL. */
    public void addValue(@Nullable Object value) {
        if (value instanceof String text) {
            for (int index = 0; index < text.length(); index++) {
                hash = hash * 1_000_003 + text.charAt(index);
            }
            add(text.length());
        } else {
            add(value instanceof Number number ? number.doubleValue() : Double.NaN);
        }
    }

    public long hash() {
        return hash;
    }

    public int values() {
        return values;
    }
}
