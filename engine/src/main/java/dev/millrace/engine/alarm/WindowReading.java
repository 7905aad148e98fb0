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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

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

    /** How far a bend goes: a sum is multiplied by {@code times}, and an extreme moves by {@code ofItself} times its size and {@code more}. */
    private record Reach(long times, double ofItself, long more, double most) {
        Reach(long times, double ofItself, long more) {
            this(times, ofItself, more, Double.MAX_VALUE);
        }
    }

    /** Past any threshold, yet with room for most rules' arithmetic. */
    private static final Reach FAR = new Reach(1L << 24, 1, 1L << 44);

    /** Before the sixth edition a value could become infinite, which the evaluator does not expect. */
    private static final Reach UNBOUNDED = new Reach(FAR.times, FAR.ofItself, FAR.more, Double.POSITIVE_INFINITY);

    /** For a rule that overflows there, or leaves a function's domain. The last two keep a value's sign. */
    private static final List<Reach> NEARER =
            List.of(new Reach(1024, 1024, 0), new Reach(16, 0.999, 0), new Reach(2, 0.0625, 0));

    private final List<Part> parts;
    private final int keyCount;

    WindowReading(QueryPlan.Windowed windows, int keyCount) {
        this.keyCount = keyCount;
        parts = IntStream.range(0, windows.outputs().size())
                .mapToObj(
                        i -> i < keyCount ? Part.KEY : partOf(windows.outputs().get(i), windows))
                .toList();
    }

    /** For a window whose rows come of partial windows, which bends the columns that lean. */
    WindowReading(Leans leans, int keyCount) {
        this.keyCount = keyCount;
        parts = leans.columns().stream()
                .map(lean -> switch (lean.way()) {
                    case SUM, COUNT, GROUPS -> Part.SUM;
                    case MAX, TABLE_MAX -> Part.MAX;
                    case MIN, TABLE_MIN -> Part.MIN;
                    case NONE, FIXED, ANY -> Part.OTHER;
                })
                .toList();
    }

    boolean reads(Expr condition, Part part) {
        return Exprs.hasLeaf(condition, leaf -> leaf instanceof Expr.Input input && parts.get(input.index()) == part);
    }

    boolean readsAggregate(Expr condition) {
        return Exprs.hasLeaf(condition, leaf -> leaf instanceof Expr.Input input && isAggregate(input.index()));
    }

    boolean isNullWhenEmpty(int column) {
        return isAggregate(column) && parts.get(column) != Part.COUNT;
    }

    private boolean isAggregate(int column) {
        Part part = parts.get(column);
        return part != Part.KEY && part != Part.START && part != Part.END;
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

    /**
     * Whether a gap could explain a verdict on this row. It tries the verdict on the furthest that the gap could have bent the
     * values, which needs no knowledge of the condition's form. Counts and sums are bent alike, so their ratios stand.
     *
     * @param surplus the window may also have rows that were sent before it began
     */
    boolean gapCouldExplain(Readings readings, int row, boolean surplus, boolean boundsBends, BooleanSupplier verdict) {
        boolean found = verdict.getAsBoolean();
        for (Bend bend : Bend.values()) {
            if (isPossible(bend, surplus)
                    && bend != Bend.MORE_AND_WIDER
                    && whenBent(bend, boundsBends ? FAR : UNBOUNDED, readings, row, keyCount, verdict::getAsBoolean)
                            != found) {
                return true;
            }
        }
        return false;
    }

    /** Whether a condition that is TRUE of this row stays so in every way that a gap could have bent it, however far. */
    boolean staysTrue(Expr condition, Readings readings, int row, boolean surplus, boolean judgesTrends, Judge judge) {
        Map<Expr, Expr> known = new HashMap<>();
        UnaryOperator<Expr> asItIs = expr -> known.computeIfAbsent(expr, unused -> judge.valueOf(expr, readings, row));
        boolean scales = reads(condition, Part.COUNT) || reads(condition, Part.SUM);
        boolean widens = reads(condition, Part.MAX) || reads(condition, Part.MIN);
        for (Bend bend : Bend.values()) {
            boolean matters = switch (bend) {
                case MORE_ROWS -> scales;
                case FEWER_ROWS -> scales && surplus;
                case WIDER_VALUES -> widens;
                case MORE_AND_WIDER -> scales && widens;
            };
            if (!matters) {
                continue;
            }
            Reach reach = bend == Bend.FEWER_ROWS ? FAR : reachOf(condition, bend, readings, row, judge);
            UnaryOperator<Expr> bending =
                    expr -> whenBent(bend, reach, readings, row, keyCount, () -> judge.valueOf(expr, readings, row));
            Map<Expr, Expr> bent = new HashMap<>();
            UnaryOperator<Expr> whenBent = judgesTrends ? expr -> bent.computeIfAbsent(expr, bending) : bending;
            Trends trends = judgesTrends ? new Trends(asItIs, whenBent, this::growsByFactor) : null;
            if (!new BentValues(asItIs, whenBent, trends, judge.effort).staysTrue(condition)) {
                return false;
            }
        }
        return true;
    }

    /** The furthest at which the condition's arithmetic has no fault, which would say nothing of the missing rows. */
    private Reach reachOf(Expr condition, Bend bend, Readings readings, int row, Judge judge) {
        Supplier<Long> faults = () -> {
            judge.takeFaults();
            judge.valueOf(condition, readings, row);
            return judge.takeFaults();
        };
        long far = whenBent(bend, FAR, readings, row, keyCount, faults);
        long own = far == 0 ? 0 : faults.get();
        return far <= own
                ? FAR
                : NEARER.stream()
                        .filter(reach -> whenBent(bend, reach, readings, row, keyCount, faults) <= own)
                        .findFirst()
                        .orElse(FAR);
    }

    /** As {@link #staysTrue}, by the rules of the fifth edition. */
    boolean stays(
            Turns condition, Turns.Holds wanted, Readings readings, int row, boolean surplus, Predicate<Expr> meets) {
        for (Bend bend : Bend.values()) {
            Predicate<Expr> whenBent =
                    part -> whenBent(bend, UNBOUNDED, readings, row, keyCount, () -> meets.test(part));
            if (isPossible(bend, surplus) && condition.between(meets, whenBent) != wanted) {
                return false;
            }
        }
        return true;
    }

    /** Whether a gap can bend the column. */
    boolean isBent(int column) {
        Part part = parts.get(column);
        return part == Part.COUNT || part == Part.SUM || part == Part.MAX || part == Part.MIN;
    }

    private boolean growsByFactor(int column) {
        return parts.get(column) == Part.COUNT || parts.get(column) == Part.SUM;
    }

    private static boolean isPossible(Bend bend, boolean surplus) {
        return surplus || bend != Bend.FEWER_ROWS;
    }

    /** Bends the columns from this one on, takes the verdict, and puts them back. */
    private <T> T whenBent(Bend bend, Reach reach, Readings readings, int row, int column, Supplier<T> verdict) {
        if (column == parts.size()) {
            return verdict.get();
        }
        ColumnVector values = readings.batch.column(column);
        if (values.type == ColumnType.DOUBLE) {
            double real = values.doubles[row];
            values.doubles[row] =
                    Math.max(-reach.most, Math.min(reach.most, bent(real, parts.get(column), bend, reach)));
            T found = whenBent(bend, reach, readings, row, column + 1, verdict);
            values.doubles[row] = real;
            return found;
        }
        if (values.type == ColumnType.VARCHAR) {
            return whenBent(bend, reach, readings, row, column + 1, verdict);
        }
        long real = values.longs[row];
        double bent = bent((double) real, parts.get(column), bend, reach);
        if (bent != (double) real) {
            values.longs[row] = values.type == ColumnType.BOOLEAN ? (bent > 0 ? 1 : 0) : (long) bent;
        }
        T found = whenBent(bend, reach, readings, row, column + 1, verdict);
        values.longs[row] = real;
        return found;
    }

    /** More rows take a sum further from zero, as they do where its values have one sign. */
    private static double bent(double value, Part part, Bend bend, Reach reach) {
        if (part == Part.COUNT || part == Part.SUM) {
            return switch (bend) {
                case MORE_ROWS, MORE_AND_WIDER -> (value == 0 ? 1 : value) * reach.times;
                case FEWER_ROWS -> 0;
                case WIDER_VALUES -> value;
            };
        }
        if ((bend == Bend.WIDER_VALUES || bend == Bend.MORE_AND_WIDER) && (part == Part.MAX || part == Part.MIN)) {
            return value + (part == Part.MAX ? 1 : -1) * (reach.ofItself * Math.abs(value) + reach.more);
        }
        return value;
    }

    private static Part partOf(Expr output, QueryPlan.Windowed windows) {
        if (!(output instanceof Expr.Input input)) {
            return Part.OTHER;
        }
        if (input.index() < 2) {
            return input.index() == 0 ? Part.START : Part.END;
        }
        if (input.index() < 2 + windows.keys().size()) {
            return Part.OTHER;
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
