package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A condition that is TRUE exactly where a dimension's key is in a set. */
record Membership(Dimension dimension, long[] keys) {
    /** Doubles hold every integer up to this. */
    private static final double EXACT_IN_A_DOUBLE = 0x1p53;

    /**
     * Null unless it compares a dimension with literals, or is a dimension. With IS NULL, only if it cannot fault.
     *
     * @param hasOtherWay whether the index could do without a dimension
     */
    static @Nullable Membership of(Expr condition, boolean hasOtherWay, Dimensions dimensions) {
        boolean negated = condition instanceof Expr.Call not && not.operator() == Operator.NOT;
        Expr plain = negated ? ((Expr.Call) condition).operands().get(0) : condition;
        Membership membership = plain instanceof Expr.Call call ? ofCall(call, hasOtherWay, dimensions) : null;
        if (membership == null) {
            membership = of(plain, Dimensions.Use.OPERAND.unless(hasOtherWay), Keys.point(1), dimensions);
        }
        if (membership == null || !negated) {
            return membership;
        }
        boolean asksForNull = membership.keys.length > 0 && membership.keys[0] == Keys.NULL;
        return new Membership(membership.dimension, asksForNull ? Keys.VALUES : Keys.otherValues(membership.keys));
    }

    private static @Nullable Membership ofCall(Expr.Call call, boolean hasOtherWay, Dimensions dimensions) {
        Dimensions.Use asKey = Dimensions.Use.KEY.unless(hasOtherWay);
        Operator operator = call.operator();
        Expr value = call.operands().get(0);
        List<Expr> literals = call.operands().subList(1, call.operands().size());
        if (operator == Operator.IS_NULL) {
            return Filters.mayFault(value) ? null : of(value, asKey, Keys.point(Keys.NULL), dimensions);
        } else if (operator == Operator.EQUAL || operator == Operator.IN || operator == Operator.NOT_EQUAL) {
            Membership listed = value.type() == ColumnType.VARCHAR
                    ? ofTexts(value, asKey, literals, dimensions)
                    : of(value, asKey, numbers(Operator.EQUAL, value, literals), dimensions);
            return listed != null && operator == Operator.NOT_EQUAL
                    ? new Membership(listed.dimension, Keys.otherValues(listed.keys))
                    : listed;
        }
        return operator.isComparison()
                ? of(value, Dimensions.Use.BOUNDED.unless(hasOtherWay), numbers(operator, value, literals), dimensions)
                : null;
    }

    private static @Nullable Membership of(
            Expr value, Dimensions.Use use, long @Nullable [] keys, Dimensions dimensions) {
        Dimension dimension = keys == null ? null : dimensions.acquire(value, use);
        return keys == null || dimension == null ? null : new Membership(dimension, keys);
    }

    private static @Nullable Membership ofTexts(
            Expr value, Dimensions.Use use, List<Expr> literals, Dimensions dimensions) {
        Dimension dimension = literals.get(0) instanceof Expr.TextLiteral ? dimensions.acquire(value, use) : null;
        if (dimension == null) {
            return null;
        }
        List<long[]> points = new ArrayList<>(literals.size());
        for (Expr literal : literals) {
            points.add(Keys.point(dimensions.acquireText(dimension, ((Expr.TextLiteral) literal).value())));
        }
        return new Membership(dimension, Keys.union(points));
    }

    /** Where the comparison holds for any of the literals, or null if keys cannot say that exactly. */
    private static long @Nullable [] numbers(Operator comparison, Expr value, List<Expr> literals) {
        List<long[]> sets = new ArrayList<>(literals.size());
        boolean real = value.type() == ColumnType.DOUBLE;
        for (Expr literal : literals) {
            if (literal instanceof Expr.DoubleLiteral bound && real) {
                sets.add(Keys.where(comparison, OrderedLongs.of(bound.value() + 0.0)));
            } else if (literal instanceof Expr.DoubleLiteral bound && Math.abs(bound.value()) < EXACT_IN_A_DOUBLE) {
                sets.add(integersWhere(comparison, bound.value()));
            } else if (literal instanceof Expr.LongLiteral bound && !real && bound.value() > Keys.LOWEST) {
                sets.add(Keys.where(comparison, bound.value()));
            } else if (literal instanceof Expr.LongLiteral bound
                    && Math.abs((double) bound.value()) < EXACT_IN_A_DOUBLE) {
                sets.add(Keys.where(comparison, OrderedLongs.of((double) bound.value())));
            } else {
                return null;
            }
        }
        return Keys.union(sets);
    }

    private static long[] integersWhere(Operator comparison, double bound) {
        double floor = Math.floor(bound);
        if (floor == bound) {
            return Keys.where(comparison, (long) floor);
        } else if (comparison == Operator.EQUAL) {
            return Keys.NONE;
        }
        return Keys.where(comparison.holdsFor(1) ? Operator.GREATER : Operator.LESS_OR_EQUAL, (long) floor);
    }
}
