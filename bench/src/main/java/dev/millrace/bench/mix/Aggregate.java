package dev.millrace.bench.mix;

import dev.millrace.records.Invariants;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate, whose state is three longs: a count, and either an extreme or an exact sum in two parts.
 *
 * @param filter which rows it sees, if not all
 */
record Aggregate(Kind kind, Num argument, @Nullable Cond filter) {
    static final int LONGS = 3;
    private static final int FINE_BITS = 44;
    private static final double COARSE_UNIT = 0x1p-16;
    private static final double FINE_UNIT = 0x1p-60;
    private static final Num EVERY_ROW = new Num("*", row -> 1);

    enum Kind {
        COUNT,
        SUM,
        AVG,
        MIN,
        MAX
    }

    static Aggregate of(Kind kind, Num argument) {
        return new Aggregate(kind, argument, null);
    }

    static Aggregate count(@Nullable Cond filter) {
        return new Aggregate(Kind.COUNT, EVERY_ROW, filter);
    }

    String sql() {
        return kind + "(" + argument.sql() + ")" + (filter == null ? "" : " FILTER (WHERE " + filter.sql() + ")");
    }

    void add(Row row, long[] state, int at) {
        double value = argument.in(row);
        if (Double.isNaN(value) || (filter != null && !filter.holds(row))) {
            return;
        }
        if (kind == Kind.SUM || kind == Kind.AVG) {
            double coarse = Math.rint(value / COARSE_UNIT);
            double fine = (value - coarse * COARSE_UNIT) / FINE_UNIT;
            Invariants.check(fine == Math.rint(fine), "a summed value is a whole number of fine units");
            merge(1, (long) coarse, (long) fine, state, at);
        } else {
            merge(1, Double.doubleToRawLongBits(value), 0, state, at);
        }
    }

    void merge(long count, long first, long second, long[] state, int at) {
        if (kind == Kind.SUM || kind == Kind.AVG) {
            long fine = state[at + 2] + second;
            state[at + 1] += first + (fine >> FINE_BITS);
            state[at + 2] = fine & ((1L << FINE_BITS) - 1);
        } else if (kind != Kind.COUNT) {
            double value = Double.longBitsToDouble(first);
            double known = Double.longBitsToDouble(state[at + 1]);
            if (count > 0 && (state[at] == 0 || (kind == Kind.MIN ? value < known : value > known))) {
                state[at + 1] = first;
            }
        }
        state[at] += count;
    }

    /** NaN for NULL. Both parts of a sum are exact as doubles, so adding them rounds once. */
    double result(long[] state, int at) {
        double count = (double) state[at];
        double sum = (double) state[at + 1] * COARSE_UNIT + (double) state[at + 2] * FINE_UNIT;
        return switch (kind) {
            case COUNT -> count;
            case SUM -> count == 0 ? Double.NaN : sum;
            case AVG -> count == 0 ? Double.NaN : sum / count;
            case MIN, MAX -> count == 0 ? Double.NaN : Double.longBitsToDouble(state[at + 1]);
        };
    }
}
