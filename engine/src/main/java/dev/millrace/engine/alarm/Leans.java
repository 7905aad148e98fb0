package dev.millrace.engine.alarm;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.TableLookup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * How rows that come of partial windows may differ from those of whole ones, beside being too few.
 *
 * @param areReal whole windows would have given each of these rows too
 * @param columns any after the last are exact
 */
public record Leans(boolean areReal, List<Lean> columns) {
    public static final Leans EXACT = new Leans(true, List.of());
    public static final Leans UNKNOWN = new Leans(false, List.of());

    private static final Expr ROW_NUMBER = new Expr.Input(Derivation.ROW_NUMBER, ColumnType.BIGINT);

    /** Of a derived stream's rows, given those of each input's results. */
    public static Leans of(Derivation plan, List<Leans> inputs) {
        List<Lean> row = new ArrayList<>(Collections.nCopies(Derivation.FIRST_BLOCK, Lean.NONE));
        boolean areReal = inputs.stream().allMatch(Leans::areReal);
        int blocks = plan.joins().size() + 1;
        for (int block = 0; block < blocks; block++) {
            List<Leans> sources = blocks == 1 ? inputs : List.of(inputs.get(block));
            Derivation.Join join = block == 0 ? null : plan.joins().get(block - 1);
            // A row's partner may be among those that are missing.
            boolean mayLack = join != null && join.isOuter();
            for (int value = 0; value <= plan.inputs().get(block).columnCount(); value++) {
                Lean lean = Lean.NONE;
                for (Leans source : sources) {
                    lean = lean.or(source.inBlock(value));
                }
                row.add(mayLack ? Lean.ANY : inputs.size() > 1 && !lean.isExact() ? lean.sampled() : lean);
            }
            for (Derivation.Key key : join == null ? List.<Derivation.Key>of() : join.keys()) {
                areReal &= inputs.get(block).inBlock(key.value()).isExact()
                        && inputs.get(key.earlierInput())
                                .inBlock(key.earlierValue())
                                .isExact();
            }
        }
        return new Leans(areReal, row);
    }

    /** Of the results of a query that reads such rows, before the tenth edition. See {@link PartialRows#through}. */
    public Leans through(QueryPlan plan) {
        if (plan instanceof QueryPlan.Windowed windows) {
            return throughWindows(windows, this::of, true);
        }
        return plan instanceof QueryPlan.Alarm || areExact() ? EXACT : UNKNOWN;
    }

    /** Whether a condition on such a row can be judged at all. */
    boolean canJudge(Expr condition) {
        return areReal
                && !Exprs.hasLeaf(
                        condition,
                        leaf -> leaf instanceof Expr.Input input
                                && at(input.index()).way() == Lean.Way.ANY);
    }

    boolean readsSample(Expr condition) {
        return Exprs.hasLeaf(
                condition,
                leaf -> leaf instanceof Expr.Input input && at(input.index()).isSampled());
    }

    boolean areExact() {
        return areReal && areExactBefore(columns.size());
    }

    boolean areExactBefore(int column) {
        return IntStream.range(0, column).allMatch(each -> at(each).isExact());
    }

    Lean at(int column) {
        return column < columns.size() ? columns.get(column) : Lean.NONE;
    }

    /** A block begins with its window's start. */
    private Lean inBlock(int value) {
        return value == 0 ? Lean.NONE : at(value - 1);
    }

    /** Where it presumes signs, a row that passed by a high sum counts as real. */
    Leans throughWindows(QueryPlan.Windowed windows, Function<Aggregate, Lean> aggregates, boolean presumesSigns) {
        List<Lean> groupRow = new ArrayList<>(Collections.nCopies(QueryPlan.Windowed.FIRST_KEY, Lean.NONE));
        windows.keys().forEach(key -> groupRow.add(of(key)));
        boolean hasSameGroups =
                windows.keys().contains(ROW_NUMBER) || groupRow.stream().allMatch(Lean::isExact);
        windows.aggregates().forEach(each -> groupRow.add(aggregates.apply(each)));
        Leans groups = new Leans(true, groupRow);
        return new Leans(
                areReal
                        && hasSameGroups
                        && windows.ranking() == null
                        && staysTrue(windows.filter(), presumesSigns)
                        && groups.staysTrue(windows.having(), presumesSigns),
                windows.outputs().stream().map(groups::of).toList());
    }

    /** MAX(f.rating) is how a rule reads a table's value, which more rows would only repeat. */
    private Lean of(Aggregate aggregate) {
        Lean argument = of(aggregate.argument());
        boolean isExtreme = aggregate.kind() == Aggregate.Kind.MAX || aggregate.kind() == Aggregate.Kind.MIN;
        return isExtreme && TableLookup.of(aggregate.argument()) != null
                ? argument.sampled()
                : argument.under(aggregate.kind());
    }

    Lean of(Expr value) {
        if (value instanceof Expr.Input input) {
            return at(input.index());
        }
        if (!(value instanceof Expr.Call call)) {
            return Lean.NONE;
        }
        List<Lean> operands = call.operands().stream().map(this::of).toList();
        Lean all = operands.stream().reduce(Lean.NONE, Lean::or);
        boolean keepsItsWay = switch (call.operator()) {
            case CAST ->
                call.type() == ColumnType.DOUBLE && call.operands().get(0).type() != ColumnType.VARCHAR;
            case MULTIPLY -> call.operands().stream().anyMatch(operand -> numberIn(operand) > 0);
            case DIVIDE -> numberIn(call.operands().get(1)) > 0;
            case ROUND, FLOOR, CEIL -> operands.stream().skip(1).allMatch(Lean::isExact);
            case ADD -> operands.stream().allMatch(operand -> operand.way().grows());
            default -> false;
        };
        return all.way().stays() || keepsItsWay ? all : Lean.ANY;
    }

    /** Whether a row that passes would also pass with its whole window's values. */
    private boolean staysTrue(Expr condition, boolean presumesSigns) {
        if (of(condition).isExact()) {
            return true;
        }
        if (!(condition instanceof Expr.Call call)) {
            return false;
        }
        Operator operator = call.operator();
        if (operator == Operator.AND
                || operator == Operator.OR
                || operator == Operator.AMONG_ON_TIME
                || operator == Operator.AMONG_LATE) {
            return call.operands().stream().allMatch(operand -> staysTrue(operand, presumesSigns));
        }
        boolean isAbove = operator == Operator.GREATER || operator == Operator.GREATER_OR_EQUAL;
        boolean isBelow = operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL;
        if (!(isAbove || isBelow) || !of(call.operands().get(1)).isExact()) {
            return false;
        }
        Lean left = of(call.operands().get(0));
        return !left.isSampled()
                && (isAbove
                        ? left.way().plain() == Lean.Way.MAX
                                || (left.way() == Lean.Way.SUM
                                        ? presumesSigns
                                                && numberIn(call.operands().get(1)) >= 0
                                        : left.way().grows())
                        : left.way().plain() == Lean.Way.MIN);
    }

    /** NaN unless it is a literal number. */
    static double numberIn(Expr value) {
        if (value instanceof Expr.LongLiteral whole) {
            return (double) whole.value();
        }
        return value instanceof Expr.DoubleLiteral real ? real.value() : Double.NaN;
    }
}
