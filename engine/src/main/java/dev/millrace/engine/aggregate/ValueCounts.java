package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Aggregate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * How often each value of one column came up in each of some groups: all that the DISTINCT aggregates and the percentiles need. The groups
 * are filled one after another, and numbered so.
 */
public final class ValueCounts {
    private final ColumnType type;

    /** Ordered longs. Those of a group that has ended are distinct and rising. A text is only counted, and takes a place here. */
    private final long[] numbers;

    /** In a group that has ended, each includes those before it. */
    private final long[] counts;

    /** Where each group's values begin, and then where the last one's end. */
    private final IntArrayList starts;

    private Set<String> texts = Set.of();
    private int size;
    private boolean isSorted = true;

    /** So many values will be added at most. */
    public ValueCounts(ColumnType type, int most) {
        this.type = type;
        numbers = new long[type == ColumnType.VARCHAR ? 0 : most];
        counts = new long[numbers.length];
        starts = new IntArrayList(2);
    }

    /** Of groups that have all ended. It reads the arrays, and copies nothing. */
    public ValueCounts(ColumnType type, long[] numbers, long[] runningCounts, IntArrayList starts) {
        this.type = type;
        this.numbers = numbers;
        counts = runningCounts;
        this.starts = starts;
    }

    public long bytes() {
        return (long) Long.BYTES * (numbers.length + counts.length) + (long) Integer.BYTES * starts.size();
    }

    /** Ends the group before, if there is one. */
    public void beginGroup() {
        endGroup();
        texts = type == ColumnType.VARCHAR ? new HashSet<>() : texts;
    }

    /** Skips NULL. Numbers are cheapest in rising order. */
    public void add(ColumnVector column, int row, long count) {
        if (column.isNull(row)) {
            return;
        } else if (type == ColumnType.VARCHAR) {
            size += texts.add(column.texts[row]) ? 1 : 0;
            return;
        }
        numbers[size] = OrderedLongs.of(column, row);
        counts[size] = count;
        isSorted &= size == starts.topInt() || numbers[size - 1] <= numbers[size];
        size++;
    }

    /** Follows the last group's values. */
    public void endGroup() {
        if (!starts.isEmpty() && type != ColumnType.VARCHAR) {
            int from = starts.topInt();
            if (!isSorted) {
                LongArrays.radixSort(numbers, counts, from, size);
            }
            int end = from;
            long total = 0;
            for (int at = from; at < size; at++) {
                total += counts[at];
                end += at > from && numbers[at] == numbers[end - 1] ? 0 : 1;
                numbers[end - 1] = numbers[at];
                counts[end - 1] = total;
            }
            size = end;
        }
        starts.add(size);
        texts = Set.of();
        isSorted = true;
    }

    /** Sets the result's first row, and returns false if the aggregate is NULL instead. */
    public boolean finish(int group, Aggregate.Kind kind, double fraction, ColumnVector result) {
        int from = starts.getInt(group);
        int to = starts.getInt(group + 1);
        if (kind == Aggregate.Kind.COUNT_DISTINCT) {
            result.longs[0] = (long) to - from;
        } else if (from == to) {
            return false;
        } else if (kind == Aggregate.Kind.SUM_DISTINCT || kind == Aggregate.Kind.AVG_DISTINCT) {
            return sumDistinct(from, to, kind == Aggregate.Kind.AVG_DISTINCT ? (long) to - from : 1, result);
        } else if (kind == Aggregate.Kind.PERCENTILE_DISC) {
            long position = Math.max(0, (long) Math.ceil(fraction * (double) counts[to - 1]) - 1);
            OrderedLongs.set(result, 0, numberAt(from, to, position));
        } else {
            result.doubles[0] = interpolated(from, to, fraction * (double) (counts[to - 1] - 1)) + 0.0;
        }
        return true;
    }

    public boolean isEmpty(int group) {
        return starts.getInt(group) == starts.getInt(group + 1);
    }

    /** Exact, as SUM is. False if it overflows. */
    private boolean sumDistinct(int from, int to, long divisor, ColumnVector result) {
        WideSum sum = WideSum.ofInteger(0);
        for (int at = from; at < to; at++) {
            sum = sum.plus(
                    type == ColumnType.DOUBLE ? WideSum.of(doubleOf(numbers[at])) : WideSum.ofInteger(numbers[at]));
        }
        if (result.type != ColumnType.DOUBLE) {
            result.longs[0] = sum.units().longValue();
            return sum.units().bitLength() < Long.SIZE;
        }
        result.doubles[0] = sum.over(BigInteger.ONE) / (double) divisor + 0.0;
        return Double.isFinite(result.doubles[0]);
    }

    private double interpolated(int from, int to, double position) {
        double share = position - Math.floor(position);
        double below = doubleOf(numberAt(from, to, (long) position));
        double above = share == 0 ? below : doubleOf(numberAt(from, to, (long) position + 1));
        double gap = above - below;
        return Double.isFinite(gap) ? below + gap * share : below * (1 - share) + above * share;
    }

    private double doubleOf(long number) {
        return type == ColumnType.DOUBLE ? OrderedLongs.toDouble(number) : (double) number;
    }

    /** The position counts from 0, through all of a group's values in order. */
    private long numberAt(int from, int to, long position) {
        int found = Arrays.binarySearch(counts, from, to, position + 1);
        return numbers[found < 0 ? -found - 1 : found];
    }
}
