package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Aggregate;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.Set;

/** How often each value of one column came up in one group: all that the DISTINCT aggregates and the percentiles need. */
public final class ValueCounts {
    private final ColumnVector decoded;

    /** Ordered longs, perhaps with repeats. */
    private final LongArrayList numbers = new LongArrayList();

    private final LongArrayList counts = new LongArrayList();
    private Set<String> texts = new HashSet<>();
    private long total;
    private boolean sorted = true;

    public ValueCounts(ColumnType type) {
        decoded = new ColumnVector(type, 1);
    }

    /** Skips NULL. Numbers are cheapest in rising order. */
    public void add(ColumnVector column, int row, long count) {
        if (column.isNull(row)) {
            return;
        }
        total += count;
        if (column.type == ColumnType.VARCHAR) {
            texts.add(column.texts[row]);
            return;
        }
        long number = OrderedLongs.of(column, row);
        sorted &= numbers.isEmpty() || numbers.topLong() <= number;
        numbers.add(number);
        counts.add(count);
    }

    public void clear() {
        numbers.clear();
        counts.clear();
        texts = texts.isEmpty() ? texts : new HashSet<>();
        total = 0;
        sorted = true;
    }

    /** Sets the result's first row, and returns false if the aggregate is NULL instead. */
    public boolean finish(Aggregate.Kind kind, double fraction, ColumnVector result) {
        if (!sorted) {
            LongArrays.radixSort(numbers.elements(), counts.elements(), 0, numbers.size());
            sorted = true;
        }
        if (kind == Aggregate.Kind.COUNT_DISTINCT) {
            result.longs[0] = distinctCount();
        } else if (total == 0) {
            return false;
        } else if (kind == Aggregate.Kind.SUM_DISTINCT || kind == Aggregate.Kind.AVG_DISTINCT) {
            return sumDistinct(kind == Aggregate.Kind.AVG_DISTINCT ? distinctCount() : 1, result);
        } else if (kind == Aggregate.Kind.PERCENTILE_DISC) {
            OrderedLongs.set(result, 0, numberAt(Math.max(0, (long) Math.ceil(fraction * (double) total) - 1)));
        } else {
            result.doubles[0] = interpolated(fraction * (double) (total - 1)) + 0.0;
        }
        return true;
    }

    public boolean isEmpty() {
        return total == 0;
    }

    /** Exact, as SUM is. False if it overflows. */
    private boolean sumDistinct(long divisor, ColumnVector result) {
        WideSum sum = WideSum.ofInteger(0);
        for (int i = 0; i < numbers.size(); i++) {
            if (i == 0 || numbers.getLong(i) != numbers.getLong(i - 1)) {
                OrderedLongs.set(decoded, 0, numbers.getLong(i));
                sum = sum.plus(
                        decoded.type == ColumnType.DOUBLE
                                ? WideSum.of(decoded.doubles[0])
                                : WideSum.ofInteger(decoded.longs[0]));
            }
        }
        if (result.type != ColumnType.DOUBLE) {
            result.longs[0] = sum.units().longValue();
            return sum.units().bitLength() < Long.SIZE;
        }
        result.doubles[0] = sum.over(BigInteger.ONE) / (double) divisor + 0.0;
        return Double.isFinite(result.doubles[0]);
    }

    private long distinctCount() {
        long distinct = texts.size();
        for (int i = 0; i < numbers.size(); i++) {
            distinct += i == 0 || numbers.getLong(i) != numbers.getLong(i - 1) ? 1 : 0;
        }
        return distinct;
    }

    private double interpolated(double position) {
        double share = position - Math.floor(position);
        double below = doubleAt((long) position);
        double above = share == 0 ? below : doubleAt((long) position + 1);
        double gap = above - below;
        return Double.isFinite(gap) ? below + gap * share : below * (1 - share) + above * share;
    }

    private double doubleAt(long position) {
        OrderedLongs.set(decoded, 0, numberAt(position));
        return decoded.type == ColumnType.DOUBLE ? decoded.doubles[0] : (double) decoded.longs[0];
    }

    /** The position counts from 0, through all the values in order. */
    private long numberAt(long position) {
        int index = 0;
        for (long through = counts.getLong(0); through <= position; through += counts.getLong(index)) {
            index++;
        }
        return numbers.getLong(index);
    }
}
