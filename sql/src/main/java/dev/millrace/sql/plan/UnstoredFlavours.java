package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Watermark;
import java.util.function.IntPredicate;

/** Finds the columns that may be dates or local times, in a plan that was stored without its flavours. */
final class UnstoredFlavours {
    private static final Expr DAY = new Expr.TextLiteral(TimeField.DAY.name());
    /** In a group row. */
    private static final int FIRST_KEY = 2;
    /** An alarm's state and its two times stand between its keys and what it reports. */
    private static final int CHANGE_COLUMNS = 3;

    private final QueryPlan source;

    private UnstoredFlavours(QueryPlan source) {
        this.source = source;
    }

    static Flavour of(QueryPlan plan, int column) {
        return new UnstoredFlavours(plan.source()).isInDoubt(plan, column) ? Flavour.UNTOLD : Flavour.PLAIN;
    }

    private boolean isInDoubt(QueryPlan plan, int column) {
        if (plan instanceof QueryPlan.Alarm alarm && column >= alarm.rule().keyCount()) {
            int reported = column - alarm.rule().keyCount() - CHANGE_COLUMNS;
            return alarm.rule().plain() instanceof AlarmRule.OnCondition rule
                    && reported >= 0
                    && reported < rule.report().size()
                    && mayLackZone(rule.report().get(reported), this::isOutputInDoubt);
        }
        return plan instanceof QueryPlan.Latest latest
                ? isOutputInDoubt(latest.columns().get(column))
                : !(plan instanceof QueryPlan.Sequence || plan instanceof QueryPlan.Matches) && isOutputInDoubt(column);
    }

    private boolean isOutputInDoubt(int output) {
        return mayLackZone(
                source.outputs().get(output),
                source instanceof QueryPlan.Windowed windowed
                        ? column -> isGroupColumnInDoubt(windowed, column)
                        : column -> false);
    }

    /** What lies behind a column of the results that it reads is not in the plan. */
    private static boolean isGroupColumnInDoubt(QueryPlan.Windowed plan, int column) {
        if (column < FIRST_KEY) {
            return false;
        }
        int aggregate = column - FIRST_KEY - plan.keys().size();
        Watermark watermark = plan.timing().watermark();
        return mayLackZone(
                aggregate < 0
                        ? plan.keys().get(column - FIRST_KEY)
                        : plan.aggregates().get(aggregate).argument(),
                input -> watermark != null && watermark.isDerived() && input > Derivation.FIRST_BLOCK);
    }

    private static boolean mayLackZone(Expr expr, IntPredicate isInputInDoubt) {
        if (expr.type() != ColumnType.TIMESTAMP || TableLookup.of(expr) != null) {
            return false;
        } else if (!(expr instanceof Expr.Call call)) {
            return expr instanceof Expr.Input input
                    ? isInputInDoubt.test(input.index())
                    : expr instanceof Expr.LongLiteral;
        } else {
            Scalar function = call.operator() == Operator.FUNCTION ? Scalar.of(call) : null;
            return function != Scalar.FROM_LOCAL
                    && (function == Scalar.TO_LOCAL
                            || (function == Scalar.DATE_TRUNC && call.operands().contains(DAY))
                            || call.operands().stream().anyMatch(operand -> mayLackZone(operand, isInputInDoubt)));
        }
    }
}
