package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;

/**
 * {@link Keys} in half the room. A key's <em>code</em> is its distance from its dimension's <em>pivot</em>, rounded to 23 bits. Codes are even,
 * and never fall as keys rise. Keys near the pivot have one each, and so have NULL and the faults.
 *
 * <p>A bound that parts keys of one code is odd. Codes cannot tell on which side of it a key lies whose code is next to it.
 *
 * <p>Where a cell has few enough keys, their low bits tell them all apart. So a dimension has two <em>scales</em> of codes: the rounded one,
 * and that exact one.
 */
final class Codes {
    private static final int LOW_BITS = Character.SIZE;

    private Codes() {}

    static int scaleOf(int dimension, boolean isExact) {
        return 2 * dimension + (isExact ? 1 : 0);
    }

    static int dimensionOf(int scale) {
        return scale / 2;
    }

    static boolean areExactWithin(long low, long high) {
        return Long.compareUnsigned(high - low, Integer.MAX_VALUE) < 0;
    }

    static int exactOf(long key) {
        return 2 * (int) key;
    }

    static int of(long key, long pivot) {
        // In two parts that are each exact, since the difference may not fit in a long.
        float rounded = (float) ((double) ((key >> LOW_BITS) - (pivot >> LOW_BITS)) * (1 << LOW_BITS) + (char) key);
        int bits = Float.floatToRawIntBits(rounded);
        int belowValues = (int) (key - Keys.LOWEST) & OrderedLongs.maskIfLess(key, Keys.LOWEST);
        return ((bits ^ (bits >> 31 >>> 1)) & ~1) + 2 * belowValues;
    }

    /** 1 if the key before this one has its code, else 0. */
    static int oneIfShared(long key, long pivot) {
        return of(key - 1, pivot) == of(key, pivot) ? 1 : 0;
    }

    /** Of a code less a bound. */
    static boolean isTooClose(int difference) {
        return ((difference + 1) & ~2) == 0;
    }
}
