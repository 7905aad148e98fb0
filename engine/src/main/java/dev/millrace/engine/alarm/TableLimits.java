package dev.millrace.engine.alarm;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import java.util.HashSet;
import java.util.Set;

/** The aggregates of a table's values that a condition holds its readings against, as {@code MAX(rating)} in {@code SUM(kw) > MAX(rating)}. */
final class TableLimits {
    /** Columns of the window's results. Keys are in neither. */
    private final Set<Integer> ofTables = new HashSet<>();

    private final Set<Integer> ofReadings = new HashSet<>();

    TableLimits(QueryPlan source) {
        if (source instanceof QueryPlan.Windowed windows) {
            int firstAggregate = QueryPlan.Windowed.FIRST_KEY + windows.keys().size();
            for (int column = 0; column < windows.outputs().size(); column++) {
                if (windows.outputs().get(column) instanceof Expr.Input input && input.index() >= firstAggregate) {
                    Aggregate aggregate = windows.aggregates().get(input.index() - firstAggregate);
                    (isOfTables(aggregate) ? ofTables : ofReadings).add(column);
                }
            }
        }
    }

    boolean isLimitIn(Expr condition, Expr.Input column) {
        return ofTables.contains(column.index())
                && Exprs.firstCall(condition, call -> comparesReadingsWith(call, column)) != null;
    }

    private boolean comparesReadingsWith(Expr.Call call, Expr.Input column) {
        return call.type() == ColumnType.BOOLEAN
                && call.operands().stream().noneMatch(operand -> operand.type() == ColumnType.BOOLEAN)
                && Exprs.hasLeaf(call, column::equals)
                && Exprs.hasLeaf(call, leaf -> leaf instanceof Expr.Input input && ofReadings.contains(input.index()));
    }

    private static boolean isOfTables(Aggregate aggregate) {
        return (aggregate.kind() == Aggregate.Kind.MIN || aggregate.kind() == Aggregate.Kind.MAX)
                && !readsRecord(aggregate.argument());
    }

    /** Other than to look a row up. */
    private static boolean readsRecord(Expr value) {
        return value instanceof Expr.Call call
                ? call.operator() != Operator.LOOKUP && call.operands().stream().anyMatch(TableLimits::readsRecord)
                : value instanceof Expr.Input;
    }
}
