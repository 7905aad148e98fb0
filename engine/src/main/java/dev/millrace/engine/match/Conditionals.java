package dev.millrace.engine.match;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the choices out of a condition. CASE, COALESCE, NULLIF, GREATEST, LEAST and a condition that is used as a value each have one of a
 * few values. So what is said of one is an OR: for each value, that it is chosen, and that the same can be said of it.
 */
final class Conditionals {
    /** The condition is copied for each value. */
    private static final int LARGEST_CONDITION = 400;

    /** Whether an AND or OR is NULL is asked of its operands twice, so only down to this depth. */
    private static final int DEEPEST_CONNECTIVE = 3;

    private record Branch(Expr guard, Expr value) {}

    private final Filters filters;

    Conditionals(Filters filters) {
        this.filters = filters;
    }

    /** Takes out the outermost. The condition is neither AND nor OR. */
    @Nullable
    Implied of(Expr condition) {
        if (Exprs.sizeOf(condition) > LARGEST_CONDITION) {
            return null;
        }
        Expr test = condition instanceof Expr.Call not && not.operator() == Operator.NOT
                ? not.operands().get(0)
                : condition;
        Expr.Call choice = Exprs.firstCall(
                test, call -> isChoice(call) || (call.type() == ColumnType.BOOLEAN && !call.equals(test)));
        if (choice == null) {
            return null;
        }
        if (!isChoice(choice) && test.equals(isNull(choice))) {
            // Its operands do not tell whether it is NULL.
            return null;
        }
        List<Expr> alternatives = new ArrayList<>();
        for (Branch branch : branchesOf(choice)) {
            Expr then = Exprs.replace(condition, choice, branch.value);
            alternatives.add(Filters.connect(Operator.AND, List.of(branch.guard, then)));
        }
        return new Implied(filters.simplify(Filters.connect(Operator.OR, alternatives)), true);
    }

    private static boolean isChoice(Expr.Call call) {
        Scalar function = Scalar.calledBy(call);
        return call.operator() == Operator.CASE
                || call.operator() == Operator.COALESCE
                || call.operator() == Operator.NULLIF
                || (function != null && function.family == Scalar.Family.EXTREME);
    }

    /** In any row, exactly one guard is TRUE. */
    private static List<Branch> branchesOf(Expr.Call choice) {
        if (!isChoice(choice)) {
            return List.of(
                    new Branch(choice, Literals.TRUE),
                    new Branch(Filters.not(choice), Literals.FALSE),
                    new Branch(isNull(choice), new Expr.NullLiteral(ColumnType.BOOLEAN)));
        }
        List<Expr> operands = choice.operands();
        Expr first = operands.get(0);
        return switch (choice.operator()) {
            case CASE -> either(first, operands.get(1), without(choice, 0, 2));
            case COALESCE ->
                operands.size() == 1
                        ? List.of(new Branch(Literals.TRUE, first))
                        : List.of(
                                new Branch(Filters.not(isNull(first)), first),
                                new Branch(isNull(first), without(choice, 0, 1)));
            case NULLIF ->
                either(test(Operator.EQUAL, first, operands.get(1)), new Expr.NullLiteral(choice.type()), first);
            default -> ofExtreme(choice);
        };
    }

    private static List<Branch> ofExtreme(Expr.Call choice) {
        Expr first = choice.operands().get(1);
        if (choice.operands().size() == 2) {
            return List.of(new Branch(Literals.TRUE, first));
        }
        Expr rest = without(choice, 1, 2);
        Operator wins = Scalar.of(choice) == Scalar.GREATEST ? Operator.GREATER : Operator.LESS;
        return List.of(
                new Branch(or(test(wins, first, rest), isNull(rest)), first),
                new Branch(
                        or(Filters.not(test(wins, first, rest)), and(isNull(first), Filters.not(isNull(rest)))), rest));
    }

    private static List<Branch> either(Expr guard, Expr value, Expr otherwise) {
        return List.of(new Branch(guard, value), new Branch(or(Filters.not(guard), isNull(guard)), otherwise));
    }

    /** The choice among its other operands. */
    private static Expr without(Expr.Call choice, int from, int to) {
        List<Expr> operands = new ArrayList<>(choice.operands());
        operands.subList(from, to).clear();
        return operands.size() == from + 1
                ? operands.get(from)
                : new Expr.Call(choice.operator(), operands, choice.type());
    }

    /** TRUE where the value is NULL. Of a condition, it asks about that condition's operands, since those are indexed. */
    private static Expr isNull(Expr value) {
        return isNull(value, 0);
    }

    private static Expr isNull(Expr value, int depth) {
        if (!(value instanceof Expr.Call call) || call.type() != ColumnType.BOOLEAN) {
            return test(Operator.IS_NULL, value);
        } else if (call.operator() == Operator.IS_NULL) {
            return Literals.FALSE;
        } else if (call.operator() == Operator.AND || call.operator() == Operator.OR) {
            if (depth == DEEPEST_CONNECTIVE || Exprs.sizeOf(call) > LARGEST_CONDITION / 16) {
                return test(Operator.IS_NULL, call);
            }
            // Some operand is NULL, and none settles it.
            List<Expr> all = new ArrayList<>(List.of(anyNull(call.operands(), depth + 1)));
            for (Expr each : call.operands()) {
                all.add(or(call.operator() == Operator.AND ? each : Filters.not(each), isNull(each, depth + 1)));
            }
            return Filters.connect(Operator.AND, all);
        }
        return Filters.isNullIfAnyOperandIs(call) && !Filters.mayFaultItself(call)
                ? anyNull(call.operands(), depth)
                : test(Operator.IS_NULL, call);
    }

    private static Expr anyNull(List<Expr> values, int depth) {
        return Filters.connect(
                Operator.OR, values.stream().map(value -> isNull(value, depth)).toList());
    }

    private static Expr or(Expr one, Expr other) {
        return test(Operator.OR, one, other);
    }

    private static Expr and(Expr one, Expr other) {
        return test(Operator.AND, one, other);
    }

    private static Expr test(Operator operator, Expr... operands) {
        return new Expr.Call(operator, List.of(operands), ColumnType.BOOLEAN);
    }
}
