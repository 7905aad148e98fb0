package dev.millrace.engine.alarm;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * Proves that an expression goes one way as a gap bends a window's values, given that each of its operands does. On that way, sums and counts
 * grow by one factor, and extremes move in a straight line. What it cannot prove, {@link BentValues} bounds by the operands' spans.
 */
final class Trends {
    private static final double NO_DEGREE = Double.NaN;

    private final UnaryOperator<Expr> asItIs;
    private final UnaryOperator<Expr> whenBent;
    private final IntPredicate growsByFactor;

    /** The operators give an expression's value at each end, and the predicate tells the columns that are sums or counts. */
    Trends(UnaryOperator<Expr> asItIs, UnaryOperator<Expr> whenBent, IntPredicate growsByFactor) {
        this.asItIs = asItIs;
        this.whenBent = whenBent;
        this.growsByFactor = growsByFactor;
    }

    /** Whether its values at the ends of an operand's span say nothing of those between, as with a remainder. */
    static boolean wanders(Expr.Call call) {
        Scalar scalar = Scalar.calledBy(call);
        if (scalar == null) {
            return call.operator() == Operator.REMAINDER || call.type() == ColumnType.VARCHAR;
        }
        return switch (scalar) {
            case SIN, COS, TAN, COT, BIT_AND, BIT_OR, BIT_XOR, SHIFT_LEFT, DATE_PART -> true;
            default -> call.type() == ColumnType.VARCHAR;
        };
    }

    /** It leaves the turns of one operand's function, such as that of ABS at zero, to its caller. */
    boolean goesOneWay(Expr.Call call) {
        List<Expr> operands = call.operands();
        if (operands.stream().filter(this::moves).count() < 2 || isExtreme(call) || hasDegree(call)) {
            return true;
        }
        Expr left = operands.get(operands.size() - 2);
        Expr right = operands.get(operands.size() - 1);
        boolean areStraight = isStraight(left) && isStraight(right);
        return switch (call.operator()) {
            case ADD -> areStraight || rise(left) * rise(right) > 0;
            case SUBTRACT -> areStraight || rise(left) * rise(right) < 0;
            case MULTIPLY -> swell(left) * swell(right) > 0;
            case DIVIDE -> areStraight || swell(left) * swell(right) < 0;
            default -> false;
        };
    }

    /** Whether two expressions that each go one way pass each other at most once. */
    boolean crossAtMostOnce(Expr left, Expr right) {
        return !moves(left)
                || !moves(right)
                || rise(left) * rise(right) < 0
                || (isStraight(left) && isStraight(right))
                || (hasDegree(left) && hasDegree(right));
    }

    private boolean hasDegree(Expr expr) {
        return !Double.isNaN(degreeOf(expr));
    }

    /** The power of the factor by which it grows. A sum has 1, and a mean 0. */
    private double degreeOf(Expr expr) {
        if (!(expr instanceof Expr.Call call)) {
            return !moves(expr) ? 0 : growsByFactor.test(((Expr.Input) expr).index()) ? 1 : NO_DEGREE;
        }
        double degree = degreeByParts(call);
        return Double.isNaN(degree) && !moves(call) && isStraight(call) ? 0 : degree;
    }

    private double degreeByParts(Expr.Call call) {
        Expr followed = followedBy(call);
        if (!followed.equals(call)) {
            return degreeOf(followed);
        }
        double[] degrees = call.operands().stream().mapToDouble(this::degreeOf).toArray();
        double first = degrees[0];
        double last = degrees[degrees.length - 1];
        return switch (call.operator()) {
            case ADD, SUBTRACT -> first == last ? first : NO_DEGREE;
            case MULTIPLY -> first + last;
            case DIVIDE -> call.type() == ColumnType.DOUBLE || first == last ? first - last : NO_DEGREE;
            case SQRT -> first / 2;
            case POWER ->
                last == 0 ? first * numberOf(asItIs.apply(call.operands().get(1))) : NO_DEGREE;
            case FUNCTION -> Scalar.of(call) == Scalar.ATAN2 && degrees[1] == last ? 0 : NO_DEGREE;
            default -> NO_DEGREE;
        };
    }

    /** Whether it is a constant plus a multiple of how far the way has been gone. */
    private boolean isStraight(Expr expr) {
        if (!(expr instanceof Expr.Call call) || call.operands().stream().noneMatch(this::moves)) {
            return true;
        }
        Expr followed = followedBy(call);
        if (!followed.equals(call)) {
            return isStraight(followed);
        }
        List<Expr> operands = call.operands();
        boolean isLinear = switch (call.operator()) {
            case ADD, SUBTRACT -> true;
            case MULTIPLY -> !moves(operands.get(0)) || !moves(operands.get(1));
            case DIVIDE -> call.type() == ColumnType.DOUBLE && !moves(operands.get(1));
            default -> false;
        };
        return isLinear && operands.stream().allMatch(this::isStraight);
    }

    /** The operand that a call equals all the way, but for its sign or type. If there is none, the call. */
    private Expr followedBy(Expr.Call call) {
        if (isExtreme(call)) {
            return Scalar.argumentsOf(call).stream()
                    .filter(operand -> asItIs.apply(operand).equals(asItIs.apply(call))
                            && whenBent.apply(operand).equals(whenBent.apply(call)))
                    .findFirst()
                    .orElse(call);
        }
        Expr first = call.operands().get(0);
        return switch (call.operator()) {
            case NEGATE, ABS -> first;
            case CAST -> first.type() == ColumnType.DOUBLE ? call : first;
            default -> call;
        };
    }

    private boolean moves(Expr expr) {
        return (expr instanceof Expr.Call || expr instanceof Expr.Input)
                && !asItIs.apply(expr).equals(whenBent.apply(expr));
    }

    /** 1 if it rises, and -1 if it falls. It is NaN if an end is no number. */
    private double rise(Expr expr) {
        return Math.signum(numberOf(whenBent.apply(expr)) - numberOf(asItIs.apply(expr)));
    }

    /** The same of its distance from zero, unless it passes zero. */
    private double swell(Expr expr) {
        double own = numberOf(asItIs.apply(expr));
        double bent = numberOf(whenBent.apply(expr));
        return own * bent < 0 ? Double.NaN : Math.signum(Math.abs(bent) - Math.abs(own));
    }

    private static boolean isExtreme(Expr.Call call) {
        Scalar scalar = Scalar.calledBy(call);
        return scalar != null && scalar.family == Scalar.Family.EXTREME;
    }

    /** NaN if the literal is no number. */
    static double numberOf(Expr literal) {
        if (literal instanceof Expr.LongLiteral whole) {
            return (double) whole.value();
        }
        return literal instanceof Expr.DoubleLiteral real ? real.value() : Double.NaN;
    }
}
