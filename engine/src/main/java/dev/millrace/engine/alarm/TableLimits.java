package dev.millrace.engine.alarm;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;

/** The aggregates of a table's values that a condition holds its readings against, as {@code MAX(rating)} in {@code SUM(kw) > MAX(rating)}. */
final class TableLimits {
    private TableLimits() {}

    /** The leans are those of the reading, whose aggregates may have been taken in any layer. */
    static boolean isLimitIn(Expr condition, Expr.Input column, Leans leans) {
        return leans.at(column.index()).way().isOfTables()
                && Exprs.firstCall(condition, call -> comparesReadingsWith(call, column, leans)) != null;
    }

    private static boolean comparesReadingsWith(Expr.Call call, Expr.Input column, Leans leans) {
        return call.type() == ColumnType.BOOLEAN
                && call.operands().stream().noneMatch(operand -> operand.type() == ColumnType.BOOLEAN)
                && Exprs.hasLeaf(call, column::equals)
                && Exprs.hasLeaf(
                        call, leaf -> leaf instanceof Expr.Input input && isOfReadings(leans.at(input.index())));
    }

    private static boolean isOfReadings(Lean lean) {
        return !lean.isExact() && !lean.way().isOfTables() && lean.way() != Lean.Way.FIXED;
    }

    static boolean isOfTables(Aggregate aggregate) {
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
