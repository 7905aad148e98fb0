package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.Token;

/**
 * The constant times of one statement that were written with parts of a millisecond. Each is held as the millisecond before it, and a
 * comparison that would be wrong for that takes the one after. It goes by an expression's identity.
 */
final class FineTimes {
    private static final Set<Scalar> TRUNCATING = Set.of(Scalar.DATE_TRUNC, Scalar.TRUNC_IN_ZONE, Scalar.DATE_BIN);

    private final Set<Expr> roundedDown = Collections.newSetFromMap(new IdentityHashMap<>(0));

    /** @param time what the text was read as */
    Expr read(String text, Expr time) {
        if (TimeLiterals.hasPartsOfMillisecond(text)) {
            roundedDown.add(time);
        }
        return time;
    }

    /** For a constant that stands for another. */
    Expr like(Expr original, Expr copy) {
        if (roundedDown.contains(original)) {
            roundedDown.add(copy);
        }
        return copy;
    }

    boolean isRounded(Expr time) {
        return !roundedDown.isEmpty() && !roundedUp(time).equals(time);
    }

    Expr compare(Operator comparison, Expr left, Expr right, Token place) {
        if (isRounded(left)) {
            requireWhole(right, place);
            return compare(comparison.mirrored(), right, left, place);
        } else if (!isRounded(right)) {
            return Comparisons.compare(comparison, left, right, place);
        }
        return switch (comparison) {
            case LESS, GREATER_OR_EQUAL -> Comparisons.compare(comparison, left, roundedUp(right), place);
            case EQUAL -> Comparisons.between(left, roundedUp(right), right, place);
            case NOT_EQUAL -> Calls.not(compare(Operator.EQUAL, left, right, place), place);
            default -> Comparisons.compare(comparison, left, right, place);
        };
    }

    void requireWhole(Expr time, Token place) {
        if (isRounded(time)) {
            throw SqlErrors.bad(
                    place,
                    "a time with parts of a millisecond cannot be compared here; round it with DATE_TRUNC('millisecond', ...)");
        }
    }

    /** Whatever gives a time without truncating it moves by whole milliseconds, or picks one of its operands. */
    private Expr roundedUp(Expr time) {
        if (time instanceof Expr.LongLiteral constant && roundedDown.contains(time)) {
            return new Expr.LongLiteral(constant.value() + 1, ColumnType.TIMESTAMP);
        } else if (time instanceof Expr.Call call && call.type() == ColumnType.TIMESTAMP && !truncates(call)) {
            List<Expr> operands = new ArrayList<>(call.operands());
            operands.replaceAll(this::roundedUp);
            return new Expr.Call(call.operator(), List.copyOf(operands), call.type());
        }
        return time;
    }

    private static boolean truncates(Expr.Call call) {
        return call.operator() == Operator.FUNCTION && TRUNCATING.contains(Scalar.of(call));
    }
}
