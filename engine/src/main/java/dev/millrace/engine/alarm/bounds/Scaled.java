package dev.millrace.engine.alarm.bounds;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.Scalar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A number of the coefficient, times a power of the one positive factor by which several columns grow together. A sum has degree 1, so a sum over a
 * count has degree 0, and keeps the value that it has.
 */
record Scaled(double degree, Interval coefficient) {
    /** The coefficient that the same numbers have at another degree. */
    Interval at(double other, Interval factor) {
        return other == degree
                ? coefficient
                : coefficient.times(factor.through(value -> StrictMath.pow(value, degree - other)));
    }

    /** Null unless the factor can be taken out of the call. */
    static @Nullable Scaled of(Expr.Call call, List<Scaled> arguments, Interval factor) {
        Scaled first = arguments.get(0);
        Scaled last = arguments.get(arguments.size() - 1);
        Scalar scalar = Scalar.calledBy(call);
        boolean aligns = call.operator() == Operator.ADD
                || call.operator() == Operator.SUBTRACT
                || scalar == Scalar.ATAN2
                || (scalar != null && scalar.family == Scalar.Family.EXTREME);
        double common = Math.max(first.degree, last.degree);
        double degree = aligns ? (scalar == Scalar.ATAN2 ? 0 : common) : degreeOf(call, first, last);
        if (!Double.isFinite(degree)) {
            return null;
        }
        Interval coefficient = Arithmetic.valuesOf(
                call,
                aligns ? first.at(common, factor) : first.coefficient,
                aligns ? last.at(common, factor) : last.coefficient);
        return coefficient == null ? null : new Scaled(degree, coefficient);
    }

    private static double degreeOf(Expr.Call call, Scaled first, Scaled last) {
        boolean isReal = call.type() == ColumnType.DOUBLE;
        return switch (call.operator()) {
            case NEGATE, ABS -> first.degree;
            case CAST -> isReal || call.operands().get(0).type() != ColumnType.DOUBLE ? first.degree : Double.NaN;
            case MULTIPLY -> first.degree + last.degree;
            case DIVIDE -> isReal || first.degree == last.degree ? first.degree - last.degree : Double.NaN;
            case SQRT -> first.degree / 2;
            case POWER ->
                last.degree == 0 && last.coefficient.isPoint() ? first.degree * last.coefficient.low() : Double.NaN;
            default -> Double.NaN;
        };
    }
}
