package dev.millrace.sql.planner;

import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.SqlParser.ValueContext;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds how much of a computed interval is days, which pass on a zone's calendar. The interval's own value is only its length. */
final class CalendarDays {
    private CalendarDays() {}

    /**
     * In milliseconds. Null unless the value is made of intervals as written, by sums, differences and factors.
     *
     * @param interval one that binds to a whole number of milliseconds
     */
    static @Nullable Expr in(ValueContext interval, Function<ValueContext, Expr> binder) {
        Span span = Span.of(interval);
        if (span != null) {
            return Scalars.integer(span.daysMs());
        } else if (interval instanceof SqlParser.ParenthesizedContext inner
                && inner.condition() instanceof SqlParser.TestedContext tested) {
            return in(tested.value(), binder);
        } else if (interval instanceof SqlParser.SignedContext signed) {
            Expr days = in(signed.value(), binder);
            return days == null || signed.sign.getText().equals("+") ? days : Calls.negate(days);
        }
        return interval instanceof SqlParser.ArithmeticContext arithmetic ? inResultOf(arithmetic, binder) : null;
    }

    private static @Nullable Expr inResultOf(
            SqlParser.ArithmeticContext arithmetic, Function<ValueContext, Expr> binder) {
        Operator operator = Calls.arithmeticSpelt(arithmetic.operator);
        Expr left = in(arithmetic.left, binder);
        Expr right = in(arithmetic.right, binder);
        if (operator == Operator.MULTIPLY && (left == null) != (right == null)) {
            left = left == null ? binder.apply(arithmetic.left) : left;
            right = right == null ? binder.apply(arithmetic.right) : right;
        } else if (operator != Operator.ADD && operator != Operator.SUBTRACT) {
            return null;
        }
        return left == null || right == null ? null : Calls.arithmetic(operator, left, right, arithmetic.operator);
    }
}
