package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Measure;

/**
 * Counts and exact sums by group. A sum is fixed point in two limbs, each of which takes 32 bits of every value, so no
 * carry is needed until a window holds 2^31 rows of one group.
 */
final class RunningSums {
    private static final int COUNT = 0;
    private static final int HIGH = 1;
    private static final int LOW = 2;
    private static final int CELLS = 3;
    private static final int LIMB_BITS = 32;
    private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
    private static final int DOUBLE_BITS = 53;

    private final Measure measure;
    private final History history;

    RunningSums(Measure measure, int groups, long keepMs) {
        this.measure = measure;
        history = new History(groups * CELLS, keepMs);
    }

    void add(int group, double value) {
        long units = measure.toUnits(value);
        long[] cells = history.now;
        cells[group * CELLS + COUNT]++;
        cells[group * CELLS + HIGH] += units >>> LIMB_BITS;
        cells[group * CELLS + LOW] += units & LIMB_MASK;
    }

    void mark(long time) {
        history.mark(time);
    }

    /** What has been added since a marked time. */
    Span since(long time) {
        return new Span(history.at(time));
    }

    /** Each method takes a run of neighbouring groups as one. */
    final class Span {
        private final long[] before;

        private Span(long[] before) {
            this.before = before;
        }

        long count(int firstGroup, int groups) {
            return total(COUNT, firstGroup, groups);
        }

        /** Cuts the exact sum into two parts that doubles hold exactly, so that adding them is the only rounding. */
        double sum(int firstGroup, int groups) {
            long low = total(LOW, firstGroup, groups);
            long high = total(HIGH, firstGroup, groups) + (low >>> LIMB_BITS);
            long bottom = (high << LIMB_BITS | (low & LIMB_MASK)) & ((1L << DOUBLE_BITS) - 1);
            long top = high >>> (DOUBLE_BITS - LIMB_BITS);
            return measure.fromUnits(Math.scalb((double) top, DOUBLE_BITS) + (double) bottom);
        }

        private long total(int cell, int firstGroup, int groups) {
            long total = 0;
            for (int group = firstGroup; group < firstGroup + groups; group++) {
                total += history.now[group * CELLS + cell] - before[group * CELLS + cell];
            }
            return total;
        }
    }
}
