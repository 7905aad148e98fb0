package dev.millrace.engine.match;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The law of cosines, {@code A sin a + B cos a cos d}, by which people measure distances on a globe. Its two terms move against each
 * other, so their intervals say nothing of a small circle. Those of {@code R cos(a - c) - B cos a (1 - cos d)}, which is equal, do.
 *
 * @param slack how far rounding may part the two. Past the angles for which that holds, a cosine is taken to have any value
 */
record Cosines(Expr respelt, double slack) {
    private static final double LARGEST_FACTOR = 1e6;
    private static final double SLACK = 5e-10;

    /** A literal times some other factors. */
    private record Product(double literal, List<Expr> factors) {
        static Product of(Expr expr) {
            if (expr instanceof Expr.DoubleLiteral number) {
                return new Product(number.value(), List.of());
            }
            if (!(expr instanceof Expr.Call call && call.operator() == Operator.MULTIPLY)) {
                return new Product(1, List.of(expr));
            }
            Product left = of(call.operands().get(0));
            Product right = of(call.operands().get(1));
            List<Expr> factors = new ArrayList<>(left.factors);
            factors.addAll(right.factors);
            // A product that could overflow on the way, or lose its digits, is not taken apart.
            return left.isModest() && right.isModest()
                    ? new Product(left.literal * right.literal, factors)
                    : new Product(1, List.of(expr));
        }

        boolean isModest() {
            return Math.abs(literal) <= LARGEST_FACTOR && Math.abs(literal) >= 1 / LARGEST_FACTOR;
        }
    }

    /** Null for any other expression. */
    static @Nullable Cosines of(Expr expr) {
        if (!(expr instanceof Expr.Call sum && sum.operator() == Operator.ADD && sum.type() == ColumnType.DOUBLE)) {
            return null;
        }
        Product one = Product.of(sum.operands().get(0));
        Product other = Product.of(sum.operands().get(1));
        return one.factors.size() == 1 ? of(one, other) : of(other, one);
    }

    private static @Nullable Cosines of(Product sine, Product cosines) {
        if (sine.factors.size() != 1
                || Scalar.calledBy(sine.factors.get(0)) != Scalar.SIN
                || cosines.factors.size() != 2
                || !cosines.factors.stream().allMatch(factor -> Scalar.calledBy(factor) == Scalar.COS)) {
            return null;
        }
        Expr angle = Scalar.argumentsOf((Expr.Call) sine.factors.get(0)).get(0);
        int own = cosines.factors.indexOf(cos(angle));
        if (own < 0) {
            return null;
        }
        double reach = StrictMath.hypot(sine.literal, cosines.literal);
        Expr centre = new Expr.DoubleLiteral(StrictMath.atan2(sine.literal, cosines.literal));
        Expr along =
                call(Operator.MULTIPLY, new Expr.DoubleLiteral(reach), cos(call(Operator.SUBTRACT, angle, centre)));
        Expr across = call(
                Operator.MULTIPLY,
                call(Operator.MULTIPLY, new Expr.DoubleLiteral(cosines.literal), cos(angle)),
                call(Operator.SUBTRACT, new Expr.DoubleLiteral(1), cosines.factors.get(1 - own)));
        return new Cosines(call(Operator.SUBTRACT, along, across), SLACK * reach);
    }

    private static Expr cos(Expr angle) {
        return Scalar.COS.call(List.of(angle));
    }

    private static Expr call(Operator operator, Expr left, Expr right) {
        return new Expr.Call(operator, List.of(left, right), ColumnType.DOUBLE);
    }
}
