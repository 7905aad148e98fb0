package dev.millrace.engine.alarm;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.TableLookup;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What each column of a window's reading is: so what it holds with no rows, and how a gap could have bent it. */
final class WindowReading {
    enum Part {
        KEY,
        START,
        END,
        COUNT,
        SUM,
        MAX,
        MIN,
        /** A mean, a percentile and the like. With rows missing it is a smaller sample, but leans no way. */
        OTHER
    }

    /** A way in which the rows that a window should have had may differ from those that it has. */
    private enum Bend {
        MORE_ROWS,
        WIDER_VALUES,
        FEWER_ROWS,
        MORE_AND_WIDER
    }

    /** Past any threshold, yet with room for the rule's arithmetic. */
    private static final int MOST_DOUBLINGS = 24;

    private static final long FAR = 1L << 44;
    private static final int DOUBLINGS_TO_FAR = 88;
    private static final MathContext DIGITS = new MathContext(12);

    private final List<Part> parts;
    private final int keyCount;

    WindowReading(QueryPlan.Windowed windows, int keyCount) {
        this.keyCount = keyCount;
        parts = IntStream.range(0, windows.outputs().size())
                .mapToObj(
                        i -> i < keyCount ? Part.KEY : partOf(windows.outputs().get(i), windows))
                .toList();
    }

    boolean reads(Expr condition, Part part) {
        return Exprs.hasLeaf(condition, leaf -> leaf instanceof Expr.Input input && parts.get(input.index()) == part);
    }

    /** Writes what follows the key in the reading of a window with no rows. */
    void writeEmpty(long start, long end, ByteWriter out) {
        for (Part part : parts.subList(keyCount, parts.size())) {
            switch (part) {
                case START -> out.putByte(ResultValues.INTEGER).putSigned(start);
                case END -> out.putByte(ResultValues.INTEGER).putSigned(end);
                case COUNT -> out.putByte(ResultValues.INTEGER).putSigned(0);
                default -> out.putByte(ResultValues.NULL);
            }
        }
    }

    /** Whether a gap can bend the column. */
    boolean isBent(int column) {
        Part part = parts.get(column);
        return part == Part.COUNT || part == Part.SUM || part == Part.MAX || part == Part.MIN;
    }

    /**
     * Whether a gap could explain a verdict on this row. It tries the verdict on the furthest that the gap could have bent the
     * values, which needs no knowledge of the condition's form. Counts and sums are bent alike, so their ratios stand.
     *
     * @param surplus the window may also have rows that were sent before it began
     */
    boolean gapCouldExplain(Readings readings, int row, boolean surplus, BooleanSupplier verdict) {
        boolean found = verdict.getAsBoolean();
        return bends(surplus)
                .filter(bend -> bend != Bend.MORE_AND_WIDER)
                .anyMatch(bend -> whenBent(bend, 1, readings, row, keyCount, verdict) != found);
    }

    /** The same for every way, and for values short of the furthest, where the inside of a band is. */
    boolean gapCouldExplain(
            Readings readings, int row, boolean surplus, BooleanSupplier verdict, Turns turns, Predicate<Expr> meets) {
        boolean found = verdict.getAsBoolean();
        Function<Bend, DoublePredicate> differs =
                bend -> extent -> whenBent(bend, extent, readings, row, keyCount, verdict) != found;
        return bends(surplus).anyMatch(bend -> differs.apply(bend).test(1))
                || bends(surplus)
                        .anyMatch(bend -> turns.anyExtent(
                                differs.apply(bend),
                                test -> extent ->
                                        whenBent(bend, extent, readings, row, keyCount, () -> meets.test(test))));
    }

    private static Stream<Bend> bends(boolean surplus) {
        return Stream.of(Bend.values()).filter(bend -> surplus || bend != Bend.FEWER_ROWS);
    }

    /** Bends the columns from this one on, takes the verdict, and puts them back. The extent is from 0 to 1. */
    private boolean whenBent(
            Bend bend, double extent, Readings readings, int row, int column, BooleanSupplier verdict) {
        if (column == parts.size() || extent == 0) {
            return verdict.getAsBoolean();
        }
        ColumnVector values = readings.batch.column(column);
        if (values.type == ColumnType.DOUBLE) {
            double real = values.doubles[row];
            double bent = bent(real, parts.get(column), bend, extent);
            values.doubles[row] = bent == real || extent == 1 ? bent : rounded(bent);
            boolean found = whenBent(bend, extent, readings, row, column + 1, verdict);
            values.doubles[row] = real;
            return found;
        }
        if (values.type == ColumnType.VARCHAR) {
            return whenBent(bend, extent, readings, row, column + 1, verdict);
        }
        long real = values.longs[row];
        double bent = bent((double) real, parts.get(column), bend, extent);
        if (bent != (double) real) {
            values.longs[row] = values.type == ColumnType.BOOLEAN ? (bent > 0 ? 1 : 0) : Math.round(bent);
        }
        boolean found = whenBent(bend, extent, readings, row, column + 1, verdict);
        values.longs[row] = real;
        return found;
    }

    /** More rows take a sum further from zero, as they do where its values have one sign. */
    private static double bent(double value, Part part, Bend bend, double extent) {
        if (part == Part.COUNT || part == Part.SUM) {
            return switch (bend) {
                case MORE_ROWS, MORE_AND_WIDER -> (value == 0 ? 1 : value) * twoToThe(MOST_DOUBLINGS * extent);
                case FEWER_ROWS -> extent == 1 ? 0 : value * (1 - extent);
                case WIDER_VALUES -> value;
            };
        }
        if ((bend == Bend.WIDER_VALUES || bend == Bend.MORE_AND_WIDER) && (part == Part.MAX || part == Part.MIN)) {
            double share = twoToThe(DOUBLINGS_TO_FAR * (extent - 1));
            return value + (part == Part.MAX ? 1 : -1) * (Math.abs(value) + FAR) * share;
        }
        return value;
    }

    /** The same on every machine, and exact for a whole number. */
    private static double twoToThe(double power) {
        return StrictMath.pow(2, power);
    }

    /** To a few digits less than it has, so that a search can meet a constant exactly. */
    private static double rounded(double value) {
        return Double.isFinite(value) ? new BigDecimal(value).round(DIGITS).doubleValue() : value;
    }

    private static Part partOf(Expr output, QueryPlan.Windowed windows) {
        if (!(output instanceof Expr.Input input)) {
            return Part.OTHER;
        }
        if (input.index() < 2) {
            return input.index() == 0 ? Part.START : Part.END;
        }
        Aggregate aggregate =
                windows.aggregates().get(input.index() - 2 - windows.keys().size());
        // MAX(f.rating) is how a rule reads a table's value, which more rows would only repeat.
        boolean joined = TableLookup.of(aggregate.argument()) != null;
        return switch (aggregate.kind()) {
            case COUNT, COUNT_DISTINCT -> Part.COUNT;
            case SUM -> Part.SUM;
            case MAX -> joined ? Part.OTHER : Part.MAX;
            case MIN -> joined ? Part.OTHER : Part.MIN;
            default -> Part.OTHER;
        };
    }
}
