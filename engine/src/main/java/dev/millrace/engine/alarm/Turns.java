package dev.millrace.engine.alarm;

import dev.millrace.engine.sharing.Exprs;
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
 * This is the rule of the fifth edition. {@link BentValues} has today's.
 */
final class Turns {
    enum Holds {
        NEVER,
        SOMETIMES,
        ALWAYS
    }

    /** Something inside a single comparison by which that may turn and turn back. */
    private interface Crossing {
        boolean isMade(Predicate<Expr> asItIs, Predicate<Expr> whenBent);
    }

    private final boolean needsAll;

    /** Empty for a single comparison. */
    private final List<Turns> parts = new ArrayList<>();

    private final Expr condition;

    private final Crossing crossing;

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
            crossing = (asItIs, whenBent) -> false;
            for (Expr operand : call.operands()) {
                parts.add(new Turns(operand, negated, isBent));
            }
        } else {
            needsAll = true;
            crossing = crossingsIn(bare, false, isBent);
        }
    }

    /** The predicates tell whether a condition is TRUE at each end. */
    Holds between(Predicate<Expr> asItIs, Predicate<Expr> whenBent) {
        if (parts.isEmpty()) {
            boolean holds = asItIs.test(condition);
            boolean turns = holds != whenBent.test(condition) || crossing.isMade(asItIs, whenBent);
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

    /** {@code isFolded} says that it is under an operator, such as ABS, that gives the same on both sides of zero. */
    private static Crossing crossingsIn(Expr expr, boolean isFolded, IntPredicate isBent) {
        if (!(expr instanceof Expr.Call call)
                || !Exprs.hasLeaf(call, leaf -> leaf instanceof Expr.Input input && isBent.test(input.index()))) {
            return (asItIs, whenBent) -> false;
        }
        List<Expr> operands = call.operands();
        if (call.operator() == Operator.CASE) {
            return crossingsOfCase(operands, isFolded, isBent);
        }
        boolean folds = switch (call.operator()) {
            case ABS, POWER -> true;
            case MULTIPLY -> operands.stream().allMatch(Expr.Call.class::isInstance);
            default -> false;
        };
        List<Crossing> all = new ArrayList<>();
        operands.forEach(operand -> all.add(crossingsOfOperand(operand, isFolded || folds, isBent)));
        List<Expr> bounds = switch (call.operator()) {
            case EQUAL, NOT_EQUAL, IN -> operands.subList(1, operands.size());
            case ADD, SUBTRACT -> isFolded ? List.of(zeroOf(call.type())) : List.of();
            default -> List.of();
        };
        Expr value = call.type() == ColumnType.BOOLEAN ? operands.get(0) : call;
        if (value.type() != ColumnType.VARCHAR && value.type() != ColumnType.BOOLEAN) {
            for (Expr bound : bounds) {
                Expr isBelow = new Expr.Call(Operator.LESS, List.of(value, bound), ColumnType.BOOLEAN);
                all.add((asItIs, whenBent) -> asItIs.test(isBelow) != whenBent.test(isBelow));
            }
        }
        return (asItIs, whenBent) -> all.stream().anyMatch(each -> each.isMade(asItIs, whenBent));
    }

    private static Crossing crossingsOfOperand(Expr operand, boolean isFolded, IntPredicate isBent) {
        if (operand.type() != ColumnType.BOOLEAN) {
            return crossingsIn(operand, isFolded, isBent);
        }
        Turns inner = new Turns(operand, isBent);
        return (asItIs, whenBent) -> inner.between(asItIs, whenBent) == Holds.SOMETIMES;
    }

    /** Only the branches that can be reached count. */
    private static Crossing crossingsOfCase(List<Expr> operands, boolean isFolded, IntPredicate isBent) {
        List<Turns> whens = new ArrayList<>();
        List<Crossing> thens = new ArrayList<>();
        for (int next = 0; next < operands.size() - 1; next += 2) {
            whens.add(new Turns(operands.get(next), isBent));
            thens.add(crossingsOfOperand(operands.get(next + 1), isFolded, isBent));
        }
        Crossing otherwise = crossingsOfOperand(operands.get(operands.size() - 1), isFolded, isBent);
        return (asItIs, whenBent) -> {
            for (int branch = 0; branch < whens.size(); branch++) {
                Holds holds = whens.get(branch).between(asItIs, whenBent);
                if (holds != Holds.NEVER) {
                    return holds == Holds.SOMETIMES || thens.get(branch).isMade(asItIs, whenBent);
                }
            }
            return otherwise.isMade(asItIs, whenBent);
        };
    }

    private static Expr zeroOf(ColumnType type) {
        return type == ColumnType.DOUBLE ? new Expr.DoubleLiteral(0) : new Expr.LongLiteral(0, type);
    }
}
