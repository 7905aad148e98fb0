package dev.millrace.engine.expression;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;

/**
 * Finds a segment of a LIKE pattern in time that grows as the text's length times the logarithm of the segment's.
 *
 * <p>Each fixed symbol gets a random weight, and each {@code _} none. Where the segment matches, the weighted sum of the
 * text equals the segment's own. One convolution gives that sum for every place in a stretch of the text, and a
 * number-theoretic transform makes it quick and exact. Equal sums are then checked, so chance only costs time.
 */
final class WildcardSearch {
    /** 15 * 2^27 + 1, so it has roots of unity for transforms longer than any text. */
    private static final int PRIME = 2_013_265_921;

    private static final int GENERATOR = 31;
    private static final int INVERSE_OF_PRIME = 1 - (PRIME - 1);
    private static final long MONTGOMERY_ONE = (1L << Integer.SIZE) % PRIME;

    private final String text;
    private final int length;

    /** For each stage's half-width h, the powers of a 2h-th root of unity, from index h on. */
    private final int[] roots;

    private final int[] weights;
    private final int wantedSum;

    WildcardSearch(int[] symbols, int from, int to, String text) {
        this.text = text;
        length = to - from;
        int size = Integer.highestOneBit(Math.max(length, Math.min(text.length(), 3 * length))) * 2;
        roots = rootsFor(size);
        weights = new int[size];
        SplittableRandom random = new SplittableRandom(text.hashCode());
        long sum = 0;
        for (int i = 0; i < length; i++) {
            if (symbols[from + i] != Like.ANY_ONE) {
                weights[length - 1 - i] = random.nextInt(PRIME);
                sum += multiply(weights[length - 1 - i], symbols[from + i]);
            }
        }
        wantedSum = (int) (sum % PRIME * size % PRIME);
        toSpectrum(weights);
    }

    /** The first result of the check that is not negative, at a place from {@code start} on, or else -1. */
    int first(int start, IntUnaryOperator check) {
        int size = weights.length;
        int[] sums = new int[size];
        int place = start;
        while (true) {
            int count = 0;
            for (int at = place; count < size && at < text.length(); at += Character.charCount(sums[count++])) {
                sums[count] = text.codePointAt(at);
            }
            if (count < length) {
                return -1;
            }
            Arrays.fill(sums, count, size, 0);
            toSpectrum(sums);
            for (int i = 0; i < size; i++) {
                sums[i] = multiply(sums[i], weights[i]);
            }
            fromSpectrum(sums);
            for (int last = length - 1; last < count; last++) {
                int result = sums[-last & (size - 1)] == wantedSum ? check.applyAsInt(place) : -1;
                if (result >= 0) {
                    return result;
                }
                place += Character.charCount(text.codePointAt(place));
            }
        }
    }

    /** Leaves the spectrum in bit-reversed order, which is how {@link #fromSpectrum} takes it. */
    private void toSpectrum(int[] values) {
        for (int half = values.length / 2; half > 0; half /= 2) {
            for (int start = 0; start < values.length; start += 2 * half) {
                for (int i = 0; i < half; i++) {
                    int one = values[start + i];
                    int other = values[start + half + i];
                    values[start + i] = reduce(one - PRIME + other);
                    values[start + half + i] = multiply(reduce(one - other), roots[half + i]);
                }
            }
        }
    }

    /** With the same roots, the values come back multiplied by their number, and at their negated positions. */
    private void fromSpectrum(int[] values) {
        for (int half = 1; half < values.length; half *= 2) {
            for (int start = 0; start < values.length; start += 2 * half) {
                for (int i = 0; i < half; i++) {
                    int one = values[start + i];
                    int other = multiply(values[start + half + i], roots[half + i]);
                    values[start + i] = reduce(one - PRIME + other);
                    values[start + half + i] = reduce(one - other);
                }
            }
        }
    }

    private static int[] rootsFor(int size) {
        int[] roots = new int[size];
        for (int half = 1; half < size; half *= 2) {
            long root = 1;
            for (long base = GENERATOR, power = (PRIME - 1) / (2L * half); power > 0; power /= 2) {
                root = power % 2 == 1 ? root * base % PRIME : root;
                base = base * base % PRIME;
            }
            roots[half] = (int) MONTGOMERY_ONE;
            for (int i = 1; i < half; i++) {
                roots[half + i] = (int) (roots[half + i - 1] * root % PRIME);
            }
        }
        return roots;
    }

    /** Montgomery's product: divided by 2^32, modulo the prime. */
    private static int multiply(int one, int other) {
        long product = (long) one * other;
        int factor = (int) (product * INVERSE_OF_PRIME);
        long multiple = (long) factor * PRIME;
        return reduce((int) ((product - multiple) >> Integer.SIZE));
    }

    private static int reduce(int value) {
        return value + ((value >> 31) & PRIME);
    }
}
