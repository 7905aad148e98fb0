package dev.millrace.engine.alarm;

import dev.millrace.engine.alarm.WindowReading.Part;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a window with no rows for a key can do to it. As in SQL, its counts are 0 and its other aggregates NULL. If that makes each of a condition's tests of
 * aggregates NULL, it is no reading, whatever else the condition says. No key has to be kept or woken for a condition that cannot be met.
 *
 * @param keepsQuietKeys whether one may raise a key that has had rows
 * @param readsBounds whether one may be judged differently from the last
 */
record EmptyWindows(boolean mayRaise, boolean mayClear, boolean keepsQuietKeys, boolean readsBounds) {
    private static final Set<Operator> CONNECTIVES = EnumSet.of(Operator.AND, Operator.OR, Operator.NOT);

    /** Beside the comparisons, these give NULL if any operand is. */
    private static final Set<Operator> PASSING_NULL = EnumSet.of(
            Operator.NOT,
            Operator.IN,
            Operator.CAST,
            Operator.ADD,
            Operator.SUBTRACT,
            Operator.MULTIPLY,
            Operator.DIVIDE,
            Operator.NEGATE,
            Operator.ABS);

    /** @param mayMeet false only if an empty window fails a condition that reads neither its key nor its bounds */
    static EmptyWindows of(AlarmRule.OnCondition rule, WindowReading shape, Predicate<Expr> mayMeet) {
        Predicate<Expr> mayBeMet =
                condition -> testsAnAggregate(condition, shape, mayMeet) && mayBe(true, condition, shape, mayMeet);
        boolean mayRaise = mayBeMet.test(rule.raise().condition());
        return new EmptyWindows(mayRaise, mayBeMet.test(rule.clear().condition()), mayRaise, readsBounds(rule, shape));
    }

    /** For conditions on each row of some results, which have nothing to judge in such a window unless their plan has a row for it. */
    static EmptyWindows of(AlarmRule.@Nullable EmptyRow row, AlarmRule.OnCondition rule, WindowReading shape) {
        return row == null
                ? new EmptyWindows(false, false, false, false)
                : new EmptyWindows(row.mayRaise(), row.mayClear(), row.mayRaise(), readsBounds(rule, shape));
    }

    static boolean readsBounds(AlarmRule.OnCondition rule, WindowReading shape) {
        return Stream.of(rule.raise(), rule.clear()).anyMatch(trigger -> readsBounds(trigger.condition(), shape));
    }

    private static boolean readsBounds(Expr expr, WindowReading shape) {
        return shape.reads(expr, Part.START) || shape.reads(expr, Part.END);
    }

    /** False only if each of its tests of an aggregate is NULL in an empty window. */
    private static boolean testsAnAggregate(Expr condition, WindowReading shape, Predicate<Expr> mayMeet) {
        if (condition instanceof Expr.Call call && CONNECTIVES.contains(call.operator())) {
            for (Expr operand : call.operands()) {
                if (testsAnAggregate(operand, shape, mayMeet)) {
                    return true;
                }
            }
            return false;
        }
        return shape.readsAggregate(condition)
                && (mayBe(true, condition, shape, mayMeet) || mayBe(false, condition, shape, mayMeet));
    }

    /** False only if the condition has this truth in no empty window, whatever its key and bounds. */
    private static boolean mayBe(boolean truth, Expr condition, WindowReading shape, Predicate<Expr> mayMeet) {
        if (condition instanceof Expr.Call call && call.operator() == Operator.NOT) {
            return mayBe(!truth, call.operands().get(0), shape, mayMeet);
        }
        if (condition instanceof Expr.Call call
                && (call.operator() == Operator.AND || call.operator() == Operator.OR)) {
            boolean needsAll = truth == (call.operator() == Operator.AND);
            for (Expr operand : call.operands()) {
                if (mayBe(truth, operand, shape, mayMeet) != needsAll) {
                    return !needsAll;
                }
            }
            return needsAll;
        }
        if (readsBounds(condition, shape) || shape.reads(condition, Part.KEY)) {
            return !isNull(condition, shape);
        }
        return mayMeet.test(truth ? condition : new Expr.Call(Operator.NOT, List.of(condition), condition.type()));
    }

    /** True only if it is NULL in every empty window. */
    private static boolean isNull(Expr expr, WindowReading shape) {
        if (!(expr instanceof Expr.Call call)) {
            return expr instanceof Expr.Input input && shape.isNullWhenEmpty(input.index());
        }
        if (call.operator().isComparison() || PASSING_NULL.contains(call.operator())) {
            for (Expr operand : call.operands()) {
                if (isNull(operand, shape)) {
                    return true;
                }
            }
        }
        return false;
    }
}
