package dev.millrace.bench.workload;

import java.util.Random;

/** SplitMix64: any position of a random sequence can be computed directly, without those before it. */
public final class Seeds {
    private static final long STEP = 0x9E3779B97F4A7C15L;

    private Seeds() {}

    /** The random bits at a position in a seed's sequence. They also serve as the seed of a sequence of their own. */
    public static long at(long seed, long position) {
        return mix(seed + (position + 1) * STEP);
    }

    /** Gives the bits at {@code count} positions, from the first on, that are {@code step} apart. */
    static void fill(long seed, int first, int step, long[] into, int count) {
        long state = seed + (first + 1L) * STEP;
        long stride = step * STEP;
        for (int i = 0; i < count; i++, state += stride) {
            into[i] = state;
        }
        for (int i = 0; i < count; i++) {
            into[i] = mix(into[i]);
        }
    }

    private static long mix(long state) {
        long bits = (state ^ (state >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    /** A generator for one purpose, so that drawing more for one purpose changes nothing for the others. */
    public static Random random(long seed, String purpose) {
        return new Random(at(seed, purpose.hashCode()));
    }
}
