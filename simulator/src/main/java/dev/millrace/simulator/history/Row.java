package dev.millrace.simulator.history;

import dev.millrace.records.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record. Every stream has these columns.
 *
 * @param id unique in a run
 * @param units the column {@code v}, in units so small that adding the doubles in turn would round, and adding these
 *     does not
 */
public record Row(long id, long k, long units, @Nullable String tag) {
    public static final String COLUMNS = "(id BIGINT, k INT, v DOUBLE, tag VARCHAR)";
    public static final List<ColumnType> TYPES =
            List.of(ColumnType.BIGINT, ColumnType.INT, ColumnType.DOUBLE, ColumnType.VARCHAR);
    public static final int KEYS = 6;
    public static final List<String> TAGS = List.of("a", "b", "c");
    public static final long MOST_UNITS = 1L << 47;

    private static final double UNIT = 0x1p-20;

    public static double valueOf(long units) {
        return units * UNIT;
    }

    public static long unitsOf(double value) {
        return (long) (value / UNIT);
    }

    public double v() {
        return valueOf(units);
    }
}
