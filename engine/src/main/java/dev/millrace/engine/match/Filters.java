package dev.millrace.engine.match;

import dev.millrace.engine.expression.Constants;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Puts a filter in the form that is matched. It passes the same rows, and says which faults count: those that are met from left to
 * right, once the conditions of an AND that cannot fault have been moved to its front.
 */
public final class Filters {
    /** What the constant texts of one filter may cost to work out, and how long each may be. */
    private static final long MOST_TEXT_WORK = 1 << 18;

    private static final int LONGEST_MADE_TEXT = 512;

    /** Which calls on literals are worked out. */
    private enum Folding {
        NUMBERS,
        TEXTS_TOO,
        /** And any call that a NULL settles. The faults of its other operands are lost. */
        NULLS_TOO
    }

    private final Constants constants = new Constants();
    private long textWorkEnds;
    private long partsFolded;

    /** All that it has done, in {@linkplain Budget steps}. */
    long work() {
        return partsFolded + constants.work();
    }

    /** Constants are worked out, NOT is moved inside AND, OR and comparisons, and a comparison has its literal second. */
    public Expr normalise(Expr filter) {
        return condition(foldConstants(filter, Folding.NUMBERS), false);
    }

    /** Only works out its constant numbers. */
    public Expr withNumbersMade(Expr condition) {
        return foldConstants(condition, Folding.NUMBERS);
    }

    /** Works out the constant texts of a normalised filter too. That comes second, so that it moves no condition. */
    Expr withTextsMade(Expr filter) {
        textWorkEnds = constants.work() + MOST_TEXT_WORK;
        return foldConstants(filter, Folding.TEXTS_TOO);
    }

    /** A normalised condition that is TRUE in the same rows, and has no literal under AND or OR. Its faults may differ. */
    Expr simplify(Expr condition) {
        textWorkEnds = constants.work() + MOST_TEXT_WORK / 64;
        return withoutLiterals(condition(foldConstants(condition, Folding.NULLS_TOO), false));
    }

    static Expr not(Expr condition) {
        return call(Operator.NOT, List.of(condition));
    }

    static boolean isNullIfAnyOperandIs(Expr.Call call) {
        return switch (call.operator()) {
            case AND, OR, CASE, COALESCE, NULLIF, IS_NULL, LOOKUP -> false;
            case FUNCTION -> Scalar.of(call).family != Scalar.Family.EXTREME;
            default -> true;
        };
    }

    public static List<Expr> operandsOf(Operator connective, Expr expr) {
        return expr instanceof Expr.Call call && call.operator() == connective ? call.operands() : List.of(expr);
    }

    static Expr connect(Operator connective, List<Expr> operands) {
        return operands.size() == 1 ? operands.get(0) : call(connective, operands);
    }

    public static boolean mayFault(Expr expr) {
        return Exprs.firstCall(expr, Filters::mayFaultItself) != null;
    }

    /** Whatever its operands do. */
    static boolean mayFaultItself(Expr.Call call) {
        Expr last = call.operands().get(call.operands().size() - 1);
        return switch (call.operator()) {
            case ADD, SUBTRACT, MULTIPLY, SQRT, POWER, CONCAT -> true;
            case DIVIDE, REMAINDER ->
                last instanceof Expr.LongLiteral integer
                        ? integer.value() < 1
                        : !(last instanceof Expr.DoubleLiteral real && real.value() >= 1);
            case NEGATE, ABS -> call.type() != ColumnType.DOUBLE;
            case ROUND -> !(last instanceof Expr.LongLiteral digits && digits.value() >= 0);
            case CAST -> castMayFault(last.type(), call.type());
            case FUNCTION -> Scalar.of(call).mayFault();
            default -> false;
        };
    }

    private static boolean castMayFault(ColumnType from, ColumnType to) {
        return from == ColumnType.VARCHAR
                || (to == ColumnType.INT && from != ColumnType.BOOLEAN)
                || (from == ColumnType.DOUBLE && to.heldAsLong() && to != ColumnType.BOOLEAN);
    }

    private static Expr condition(Expr expr, boolean negated) {
        if (expr instanceof Expr.Call call) {
            Operator operator = call.operator();
            List<Expr> operands = call.operands();
            if (operator == Operator.NOT) {
                return condition(operands.get(0), !negated);
            } else if (operator == Operator.AND || operator == Operator.OR) {
                return connective(
                        (operator == Operator.AND) != negated ? Operator.AND : Operator.OR, operands, negated);
            } else if (operator.isComparison()) {
                Operator comparison = negated ? opposite(operator) : operator;
                return Literals.isLiteral(operands.get(0))
                        ? call(comparison.mirrored(), List.of(operands.get(1), operands.get(0)))
                        : call(comparison, operands);
            }
        }
        return negated ? call(Operator.NOT, List.of(expr)) : expr;
    }

    private static Expr connective(Operator connective, List<Expr> operands, boolean negated) {
        List<Expr> first = new ArrayList<>();
        List<Expr> last = new ArrayList<>();
        for (Expr operand : operands) {
            for (Expr flat : operandsOf(connective, condition(operand, negated))) {
                (connective == Operator.AND && mayFault(flat) ? last : first).add(flat);
            }
        }
        first.addAll(last);
        return connect(connective, first);
    }

    private static Expr withoutLiterals(Expr condition) {
        if (!(condition instanceof Expr.Call call)
                || (call.operator() != Operator.AND && call.operator() != Operator.OR)) {
            return condition instanceof Expr.NullLiteral ? Literals.FALSE : condition;
        }
        Expr decisive = call.operator() == Operator.AND ? Literals.FALSE : Literals.TRUE;
        Set<Expr> kept = new LinkedHashSet<>();
        for (Expr operand : call.operands()) {
            Expr plain = withoutLiterals(operand);
            if (plain.equals(decisive)) {
                return decisive;
            } else if (!Literals.isLiteral(plain)) {
                kept.addAll(operandsOf(call.operator(), plain));
            }
        }
        Expr neutral = call.operator() == Operator.AND ? Literals.TRUE : Literals.FALSE;
        return kept.isEmpty() ? neutral : connect(call.operator(), List.copyOf(kept));
    }

    private static Operator opposite(Operator comparison) {
        return switch (comparison) {
            case EQUAL -> Operator.NOT_EQUAL;
            case NOT_EQUAL -> Operator.EQUAL;
            case LESS -> Operator.GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> Operator.GREATER;
            case GREATER -> Operator.LESS_OR_EQUAL;
            default -> Operator.LESS;
        };
    }

    @SuppressWarnings("ReferenceEquality") // An expression with nothing to work out is kept, and not copied.
    private Expr foldConstants(Expr expr, Folding folding) {
        partsFolded++;
        if (!(expr instanceof Expr.Call call)) {
            return expr;
        }
        List<Expr> operands = new ArrayList<>(call.operands().size());
        boolean changed = false;
        boolean constant = true;
        for (Expr operand : call.operands()) {
            Expr folded = foldConstants(operand, folding);
            operands.add(folded);
            changed |= folded != operand;
            constant &= Literals.isLiteral(folded);
        }
        Expr folded = changed ? new Expr.Call(call.operator(), operands, call.type()) : call;
        if (folding == Folding.NULLS_TOO
                && isNullIfAnyOperandIs(call)
                && operands.stream().anyMatch(Expr.NullLiteral.class::isInstance)) {
            return new Expr.NullLiteral(call.type());
        } else if (constant && isCheap(call)) {
            return literalOf(folded);
        } else if (folding == Folding.NUMBERS || call.operator() == Operator.LOOKUP) {
            return folded;
        } else if (constant && constants.work() < textWorkEnds) {
            Expr made = literalOf(folded);
            return made instanceof Expr.TextLiteral text && text.value().length() > LONGEST_MADE_TEXT ? folded : made;
        }
        Expr first = operands.get(0);
        return call.operator().isComparison() && Literals.isLiteral(first) && !(first instanceof Expr.NullLiteral)
                ? call(call.operator().mirrored(), List.of(operands.get(1), first))
                : withoutSpelling(folded);
    }

    /** An integer has one spelling, so it can be compared in place of its text. */
    private static Expr withoutSpelling(Expr expr) {
        if (expr instanceof Expr.Call call
                && (call.operator() == Operator.EQUAL || call.operator() == Operator.NOT_EQUAL)
                && call.operands().get(0) instanceof Expr.Call cast
                && cast.operator() == Operator.CAST
                && call.operands().get(1) instanceof Expr.TextLiteral text) {
            Expr value = cast.operands().get(0);
            if ((value.type() == ColumnType.INT || value.type() == ColumnType.BIGINT)
                    && Literals.parse(text.value(), value.type()) instanceof Expr.LongLiteral number
                    && Long.toString(number.value()).equals(text.value())) {
                return call(call.operator(), List.of(value, number));
            }
        }
        return expr;
    }

    /** Text that is made could be far longer than the filter, and a search far costlier. A table's value is no constant. */
    private static boolean isCheap(Expr.Call call) {
        Scalar function = Scalar.calledBy(call);
        return function == null
                ? call.operator() != Operator.CONCAT && call.operator() != Operator.LOOKUP
                : function.family != Scalar.Family.TEXT && function.family != Scalar.Family.REGEX;
    }

    /** One that meets a fault stays as it is, so that the fault is counted for each row. */
    private Expr literalOf(Expr constant) {
        ColumnVector value = constants.valueOf(constant);
        Expr literal;
        if (value == null) {
            literal = constant;
        } else if (value.isNull(0)) {
            literal = new Expr.NullLiteral(value.type);
        } else if (value.type == ColumnType.VARCHAR) {
            literal = new Expr.TextLiteral(value.texts[0]);
        } else if (value.type == ColumnType.DOUBLE) {
            literal = new Expr.DoubleLiteral(value.doubles[0]);
        } else {
            literal = new Expr.LongLiteral(value.longs[0], value.type);
        }

        return literal;
    }

    private static Expr call(Operator operator, List<Expr> operands) {
        return new Expr.Call(operator, operands, ColumnType.BOOLEAN);
    }
}
