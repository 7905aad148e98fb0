package dev.millrace.engine.alarm;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Whether a condition is TRUE all the way from a window's values to the furthest that a gap could have bent them. Both ends may be
 * outside a band, so each comparison is judged by itself: one that is the same at both ends is taken to be so between them.
 */
final class Turns {
    enum Holds {
        NEVER,
        SOMETIMES,
        ALWAYS
    }

    private final boolean needsAll;

    /** Empty for a single comparison. */
    private final List<Turns> parts = new ArrayList<>();

    private final Expr condition;

    /** Where one of these turns, a single comparison may turn and turn back. */
    private final List<Expr> crossings = new ArrayList<>();

    /** {@code isBent} tells the columns that a gap can bend. */
    Turns(Expr condition, IntPredicate isBent) {
        this(condition, false, isBent);
    }

    private Turns(Expr given, boolean isNegated, IntPredicate isBent) {
        Expr bare = given;
        boolean negated = isNegated;
        while (bare instanceof Expr.Call call && call.operator() == Operator.NOT) {
            bare = call.operands().get(0);
            negated = !negated;
        }
        condition = negated ? new Expr.Call(Operator.NOT, List.of(bare), ColumnType.BOOLEAN) : bare;
        if (bare instanceof Expr.Call call && (call.operator() == Operator.AND || call.operator() == Operator.OR)) {
            needsAll = (call.operator() == Operator.AND) != negated;
            for (Expr operand : call.operands()) {
                parts.add(new Turns(operand, negated, isBent));
            }
        } else {
            needsAll = true;
            addCrossings(bare, false, isBent);
        }
    }

    /** The predicates tell whether a condition is TRUE at each end. */
    Holds between(Predicate<Expr> asItIs, Predicate<Expr> whenBent) {
        if (parts.isEmpty()) {
            boolean holds = asItIs.test(condition);
            boolean turns = holds != whenBent.test(condition)
                    || crossings.stream().anyMatch(crossing -> asItIs.test(crossing) != whenBent.test(crossing));
            return turns ? Holds.SOMETIMES : holds ? Holds.ALWAYS : Holds.NEVER;
        }
        Holds decisive = needsAll ? Holds.NEVER : Holds.ALWAYS;
        Holds all = needsAll ? Holds.ALWAYS : Holds.NEVER;
        for (Turns part : parts) {
            Holds own = part.between(asItIs, whenBent);
            if (own == decisive) {
                return decisive;
            }
            all = own == Holds.SOMETIMES ? own : all;
        }
        return all;
    }

    /**
     * Returns whether it reads a column that is bent.
     *
     * @param isFolded it is under an operator, such as ABS, that may give the same for two different values
     */
    private boolean addCrossings(Expr expr, boolean isFolded, IntPredicate isBent) {
        if (!(expr instanceof Expr.Call call)) {
            return expr instanceof Expr.Input input && isBent.test(input.index());
        }
        List<Expr> operands = call.operands();
        boolean folds = switch (call.operator()) {
            case ABS, POWER, CASE, FUNCTION -> true;
            case MULTIPLY -> operands.stream().allMatch(Expr.Call.class::isInstance);
            default -> false;
        };
        boolean readsBent = false;
        for (Expr operand : operands) {
            readsBent |= addCrossings(operand, isFolded || folds, isBent);
        }
        boolean hasCrossings = switch (call.operator()) {
            case EQUAL, NOT_EQUAL, IN -> true;
            case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, ADD, SUBTRACT -> isFolded;
            default -> false;
        };
        if (readsBent && hasCrossings && call.type() != ColumnType.BOOLEAN) {
            addCrossing(
                    call,
                    call.type() == ColumnType.DOUBLE
                            ? new Expr.DoubleLiteral(0)
                            : new Expr.LongLiteral(0, call.type()));
        } else if (readsBent && hasCrossings) {
            operands.subList(1, operands.size()).forEach(bound -> addCrossing(operands.get(0), bound));
        }
        return readsBent;
    }

    private void addCrossing(Expr value, Expr bound) {
        if (value.type() != ColumnType.VARCHAR && value.type() != ColumnType.BOOLEAN) {
            crossings.add(new Expr.Call(Operator.LESS, List.of(value, bound), ColumnType.BOOLEAN));
        }
    }
}
