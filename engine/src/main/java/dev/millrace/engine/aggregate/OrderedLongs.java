package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;

/** Every number as a long that sorts as the number does, so that one loop serves integers and doubles. */
public final class OrderedLongs {
    private OrderedLongs() {}

    public static long of(double value) {
        return flipNegative(Double.doubleToRawLongBits(value));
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

    public static void set(ColumnVector into, int row, long ordered) {
        if (into.type == ColumnType.DOUBLE) {
            into.doubles[row] = Double.longBitsToDouble(flipNegative(ordered));
        } else {
            into.longs[row] = ordered;
        }
    }

    private static long flipNegative(long bits) {
        return bits ^ ((bits >> 63) >>> 1);
    }
}
