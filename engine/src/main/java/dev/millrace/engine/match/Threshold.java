package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A comparison such as {@code amount > usual * 8}, which no index can look up. For any one row its answer changes at most
 * once as the constant grows, rounding included. So a row that fails it for two constants fails for all between them.
 *
 * @param family the comparison without its constant
 * @param rank sorts as the constant does
 */
record Threshold(Expr comparison, Expr family, long rank) {
    /** The first that a row must pass, if nothing before it in the condition could count a fault. */
    static @Nullable Threshold in(Expr condition) {
        for (Expr conjunct : FilterSplitter.operandsOf(Operator.AND, condition)) {
            Threshold threshold = conjunct instanceof Expr.Call call ? of(call) : null;
            if (threshold != null || !cannotFault(conjunct)) {
                return threshold;
            }
        }
        return null;
    }

    private static @Nullable Threshold of(Expr.Call comparison) {
        Operator operator = comparison.operator();
        if (!operator.isComparison() || operator.holdsFor(-1) == operator.holdsFor(1)) {
            return null;
        }
        for (int side = 0; side < 2; side++) {
            if (comparison.operands().get(side) instanceof Expr.Call term && isMonotonic(term.operator())) {
                for (int position = 0; position < 2; position++) {
                    Expr constant = term.operands().get(position);
                    Long rank = rankOf(constant);
                    if (rank != null) {
                        Expr blanked = with(term, position, new Expr.NullLiteral(constant.type()));
                        return new Threshold(comparison, with(comparison, side, blanked), rank);
                    }
                }
            }
        }
        return null;
    }

    private static boolean isMonotonic(Operator operator) {
        return operator == Operator.ADD || operator == Operator.SUBTRACT || operator == Operator.MULTIPLY;
    }

    private static @Nullable Long rankOf(Expr constant) {
        if (constant instanceof Expr.DoubleLiteral number) {
            return OrderedLongs.of(number.value());
        }
        return constant instanceof Expr.LongLiteral number ? number.value() : null;
    }

    private static boolean cannotFault(Expr condition) {
        return condition instanceof Expr.Call call
                && call.operator().isComparison()
                && call.operands().stream().noneMatch(Expr.Call.class::isInstance);
    }

    private static Expr with(Expr.Call call, int position, Expr operand) {
        List<Expr> operands = new ArrayList<>(call.operands());
        operands.set(position, operand);
        return new Expr.Call(call.operator(), operands, call.type());
    }
}
