package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.EnumSet;
import java.util.Set;

/** Tells whether a window's value can depend on when its rows came, or in what order. */
public final class Arrivals {
    private static final Set<Aggregate.Kind> ORDERED = EnumSet.of(
            Aggregate.Kind.FIRST_VALUE, Aggregate.Kind.LAST_VALUE, Aggregate.Kind.LATER_SUM, Aggregate.Kind.ROWS);

    /** A table changes with time, and so does whether a row is late. The others go by the rows' order. */
    private static final Set<Operator> TIMED = EnumSet.of(
            Operator.LOOKUP,
            Operator.AMONG_ON_TIME,
            Operator.AMONG_LATE,
            Operator.BY_RISING,
            Operator.BY_FALLING,
            Operator.LAG,
            Operator.LAG_KNOWN,
            Operator.COUNTER_STEP,
            Operator.OFFSET);

    private Arrivals() {}

    /** False only if the same rows give the same result, however they are spread through the window. */
    public static boolean matterTo(QueryPlan plan) {
        return !(plan instanceof QueryPlan.Windowed windows)
                || matterTo(windows.filter())
                || windows.keys().stream().anyMatch(Arrivals::matterTo)
                || windows.aggregates().stream()
                        .anyMatch(each -> ORDERED.contains(each.kind()) || matterTo(each.argument()));
    }

    /** A plan does not say which of its inputs is {@code accepted_at}, so any TIMESTAMP counts. */
    private static boolean matterTo(Expr expr) {
        if (expr instanceof Expr.Call call) {
            for (Expr operand : call.operands()) {
                if (matterTo(operand)) {
                    return true;
                }
            }
            return TIMED.contains(call.operator());
        }
        return expr instanceof Expr.Input && expr.type() == ColumnType.TIMESTAMP;
    }
}
