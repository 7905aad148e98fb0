package dev.millrace.bench.mix;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.DoubleFunction;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A numeric expression. */
record Num(String sql, ToDoubleFunction<Row> value) implements Term {
    private interface Comparison {
        boolean holds(double left, double right);
    }

    static Num of(long constant) {
        double value = (double) constant;
        return new Num(Long.toString(constant), row -> value);
    }

    /** Rounded to six decimals, as a person might write it. */
    static Num of(double constant) {
        double value = Math.rint(constant * 1e6) / 1e6;
        String digits = BigDecimal.valueOf(value).toPlainString();
        return new Num(value < 0 ? "(" + digits + ")" : digits, row -> value);
    }

    double in(Row row) {
        return value.applyAsDouble(row);
    }

    @Override
    public @Nullable Object valueIn(Row row) {
        double number = in(row);
        return Double.isNaN(number) ? null : number;
    }

    Num plus(Num other) {
        return new Num("(" + sql + " + " + other.sql + ")", row -> in(row) + other.in(row));
    }

    Num minus(Num other) {
        return new Num("(" + sql + " - " + other.sql + ")", row -> in(row) - other.in(row));
    }

    Num times(Num other) {
        return new Num("(" + sql + " * " + other.sql + ")", row -> in(row) * other.in(row));
    }

    /** One side must be a DOUBLE. */
    Num over(Num other) {
        return new Num("(" + sql + " / " + other.sql + ")", row -> {
            double divisor = other.in(row);
            return divisor == 0 ? Double.NaN : in(row) / divisor;
        });
    }

    /** For an integer that is not negative, as is the next. */
    Num quotient(long divisor) {
        return new Num("(" + sql + " / " + divisor + ")", row -> Math.floor(in(row) / (double) divisor));
    }

    Num remainder(long divisor) {
        return new Num("(" + sql + " % " + divisor + ")", row -> in(row) % (double) divisor);
    }

    Num abs() {
        return new Num("ABS(" + sql + ")", row -> Math.abs(in(row)));
    }

    Num floor() {
        return new Num("FLOOR(" + sql + ")", row -> Math.floor(in(row)));
    }

    Num sqrt() {
        return new Num("SQRT(" + sql + ")", row -> Math.sqrt(in(row)));
    }

    Num squared() {
        return times(this);
    }

    Num orElse(Num other) {
        return new Num("COALESCE(" + sql + ", " + other.sql + ")", row -> {
            double first = in(row);
            return Double.isNaN(first) ? other.in(row) : first;
        });
    }

    /** A function of it, which stands for the {@code %s} of its SQL. What is not finite is NULL. */
    Num map(String form, DoubleUnaryOperator function) {
        return new Num(form.replace("%s", sql), row -> {
            double number = in(row);
            double result = Double.isNaN(number) ? number : function.applyAsDouble(number);
            return Double.isFinite(result) ? result + 0.0 : Double.NaN;
        });
    }

    /** The same for a function that gives a text. */
    Text toText(String form, DoubleFunction<String> function) {
        return new Text(form.replace("%s", sql), row -> {
            double number = in(row);
            return Double.isNaN(number) ? null : function.apply(number);
        });
    }

    /** The same for a condition. */
    Cond test(String form, DoublePredicate holds) {
        return new Cond(form.replace("%s", sql), row -> {
            double number = in(row);
            return Double.isNaN(number) ? Truth.UNKNOWN : Truth.of(holds.test(number));
        });
    }

    /** NULL gives way to any value. */
    Num orHigher(Num other) {
        return new Num("GREATEST(" + sql + ", " + other.sql + ")", row -> {
            double first = in(row);
            double second = other.in(row);
            return Double.isNaN(first) || second > first ? second : first;
        });
    }

    Cond is(Num other) {
        return compare(" = ", other, (left, right) -> left == right);
    }

    Cond below(Num other) {
        return compare(" < ", other, (left, right) -> left < right);
    }

    Cond above(Num other) {
        return compare(" > ", other, (left, right) -> left > right);
    }

    /** The bounds must not be NULL. */
    Cond between(Num low, Num high) {
        return new Cond(sql + " BETWEEN " + low.sql + " AND " + high.sql, row -> {
            double number = in(row);
            return Double.isNaN(number) ? Truth.UNKNOWN : Truth.of(low.in(row) <= number && number <= high.in(row));
        });
    }

    Cond among(long... constants) {
        long[] sorted = LongStream.of(constants).sorted().toArray();
        String list = LongStream.of(constants).mapToObj(Long::toString).collect(Collectors.joining(", "));
        return new Cond(sql + " IN (" + list + ")", row -> {
            double number = in(row);
            return Double.isNaN(number) ? Truth.UNKNOWN : Truth.of(Arrays.binarySearch(sorted, (long) number) >= 0);
        });
    }

    Cond isNull() {
        return new Cond(sql + " IS NULL", row -> Truth.of(Double.isNaN(in(row))));
    }

    private Cond compare(String operator, Num other, Comparison comparison) {
        return new Cond(sql + operator + other.sql, row -> {
            double left = in(row);
            double right = other.in(row);
            return Double.isNaN(left) || Double.isNaN(right) ? Truth.UNKNOWN : Truth.of(comparison.holds(left, right));
        });
    }
}
