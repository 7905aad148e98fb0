package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;

/** Every number as a long that sorts as the number does, so that one loop serves integers and doubles. */
public final class OrderedLongs {
    private OrderedLongs() {}

    public static long of(double value) {
        return flipNegative(Double.doubleToRawLongBits(value));
    }

    public static long of(ColumnVector values, int row) {
        return values.type == ColumnType.DOUBLE ? of(values.doubles[row]) : values.longs[row];
    }

    /** The selected values, by row position. The result is the column's own array, or else {@code scratch}. */
    public static long[] of(ColumnVector values, int[] rows, int count, long[] scratch) {
        if (values.type != ColumnType.DOUBLE) {
            return values.longs;
        }
        double[] doubles = values.doubles;
        for (int i = 0; i < count; i++) {
            scratch[rows[i]] = of(doubles[rows[i]]);
        }
        return scratch;
    }

    static double toDouble(long ordered) {
        return Double.longBitsToDouble(flipNegative(ordered));
    }

    public static void set(ColumnVector into, int row, long ordered) {
        if (into.type == ColumnType.DOUBLE) {
            into.doubles[row] = toDouble(ordered);
        } else {
            into.longs[row] = ordered;
        }
    }

    /** All ones if {@code one < other}, else 0. Arithmetic, since the compiler may turn a comparison into a branch. */
    public static int maskIfLess(long one, long other) {
        long difference = one - other;
        return (int) ((difference ^ ((one ^ other) & (difference ^ one))) >> 63);
    }

    /** 1 if the value is in the closed range, else 0. */
    public static int oneIfWithin(long value, long low, long high) {
        return 1 + (maskIfLess(value, low) | maskIfLess(high, value));
    }

    /** Writes the rows whose values are in the closed range to {@code kept}, which may be {@code rows}, and returns their number. */
    public static int selectWithin(
            ColumnVector values, long low, long high, boolean keepsNull, int[] rows, int count, int[] kept) {
        if (values.type == ColumnType.DOUBLE && !(keepsNull && values.mayHaveNulls)) {
            return selectWithin(values, toBound(low), toBound(high), rows, count, kept);
        }
        int ifNull = keepsNull ? 1 : 0;
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int isNull = values.oneIfNull(row);
            kept[keptCount] = row;
            keptCount += (oneIfWithin(of(values, row), low, high) & ~isNull) | (isNull & ifNull);
        }
        return keptCount;
    }

    /** The usual case. The difference of finite doubles has the true one's sign, and a sign needs no branch. */
    private static int selectWithin(ColumnVector values, double low, double high, int[] rows, int count, int[] kept) {
        double[] doubles = values.doubles;
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            long signs =
                    Double.doubleToRawLongBits(doubles[row] - low) | Double.doubleToRawLongBits(high - doubles[row]);
            kept[keptCount] = row;
            keptCount += (int) (~signs >>> 63) & ~values.oneIfNull(row);
        }
        return keptCount;
    }

    /** What lies past the infinities is no number. */
    private static double toBound(long ordered) {
        long infinity = of(Double.POSITIVE_INFINITY);
        return Double.longBitsToDouble(flipNegative(Math.max(~infinity, Math.min(infinity, ordered))));
    }

    private static long flipNegative(long bits) {
        return bits ^ ((bits >> 63) >>> 1);
    }
}
