package dev.millrace.bench.mix;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that the reference works out afresh from all of a window's values, by its definition.
 *
 * @param order what its values go by, if anything. A record where that is NULL is left out
 * @param ofValues is given at least one
 */
record Statistic(String sql, Num argument, @Nullable Num order, ToDoubleFunction<Values> ofValues, double ofNoValues) {
    /** Every value is a whole number of these. */
    private static final int UNIT_BITS = 60;

    private static final MathContext FAR_FINER_THAN_A_DOUBLE = new MathContext(60);

    /** Values with what they go by. Those that go by the same are in the order of their offsets. */
    static final class Values {
        private double[] values = new double[4];
        private double[] orders = new double[4];
        private int count;

        void add(double value, double order) {
            if (count == values.length) {
                values = Arrays.copyOf(values, 2 * count);
                orders = Arrays.copyOf(orders, 2 * count);
            }
            values[count] = value;
            orders[count++] = order;
        }

        void addAll(Values later) {
            for (int at = 0; at < later.count; at++) {
                add(later.values[at], later.orders[at]);
            }
        }

        private double[] sorted() {
            double[] sorted = Arrays.copyOf(values, count);
            Arrays.sort(sorted);
            return sorted;
        }

        /** The value that goes by the greatest, or with a sign of -1 the least. */
        private double extreme(int sign, boolean laterWins) {
            int best = 0;
            for (int at = 1; at < count; at++) {
                double lead = sign * (orders[at] - orders[best]);
                best = lead > 0 || (lead == 0 && laterWins) ? at : best;
            }
            return values[best];
        }

        private double variance(int freedomLost) {
            BigInteger sum = BigInteger.ZERO;
            BigInteger squares = BigInteger.ZERO;
            for (int at = 0; at < count; at++) {
                int shift = Math.max(0, Math.getExponent(values[at]));
                BigInteger units = BigInteger.valueOf((long) Math.scalb(values[at], UNIT_BITS - shift))
                        .shiftLeft(shift);
                sum = sum.add(units);
                squares = squares.add(units.multiply(units));
            }
            BigInteger spread = squares.multiply(BigInteger.valueOf(count)).subtract(sum.multiply(sum));
            BigInteger divisor =
                    BigInteger.valueOf((long) count * (count - freedomLost)).shiftLeft(2 * UNIT_BITS);
            return count == freedomLost
                    ? Double.NaN
                    : new BigDecimal(spread)
                            .divide(new BigDecimal(divisor), FAR_FINER_THAN_A_DOUBLE)
                            .doubleValue();
        }
    }

    private Statistic(String sql, Num argument, @Nullable Num order, ToDoubleFunction<Values> ofValues) {
        this(sql, argument, order, ofValues, Double.NaN);
    }

    static Statistic distinct(Num value) {
        ToDoubleFunction<Values> counter = all -> {
            double[] sorted = all.sorted();
            int count = 1;
            for (int at = 1; at < sorted.length; at++) {
                count += sorted[at] == sorted[at - 1] ? 0 : 1;
            }
            return count;
        };
        return new Statistic("COUNT(DISTINCT " + value.sql() + ")", value, null, counter, 0);
    }

    static Statistic median(Num value) {
        return new Statistic("MEDIAN(" + value.sql() + ")", value, null, continuous(0.5, value).ofValues);
    }

    static Statistic continuous(double share, Num value) {
        return new Statistic(percentile("CONT", share, value), value, null, all -> {
            double[] sorted = all.sorted();
            double position = share * (sorted.length - 1);
            double below = sorted[(int) position];
            return below + (sorted[(int) Math.ceil(position)] - below) * (position - Math.floor(position));
        });
    }

    static Statistic discrete(double share, Num value) {
        return new Statistic(
                percentile("DISC", share, value),
                value,
                null,
                all -> all.sorted()[Math.max(1, (int) Math.ceil(share * all.count)) - 1]);
    }

    /** The values are at least 1, as are those of the next. */
    static Statistic deviation(Num value) {
        return new Statistic("STDDEV(" + value.sql() + ")", value, null, all -> Math.sqrt(all.variance(1)));
    }

    static Statistic variance(Num value) {
        return new Statistic("VAR_POP(" + value.sql() + ")", value, null, all -> all.variance(0));
    }

    /** {@code stamp} is the stream's measured time, if it has one, as for the next. */
    static Statistic first(Num value, @Nullable Num stamp) {
        return new Statistic("FIRST_VALUE(" + value.sql() + ")", value, stamp, all -> all.extreme(-1, false));
    }

    static Statistic last(Num value, @Nullable Num stamp) {
        return new Statistic("LAST(" + value.sql() + ")", value, stamp, all -> all.extreme(1, true));
    }

    /** Only for windows on {@code accepted_at}, whose panes are in the order of their offsets. */
    static Statistic atGreatest(Num value, Num by) {
        return new Statistic("MAX_BY(" + value.sql() + ", " + by.sql() + ")", value, by, all -> all.extreme(1, false));
    }

    void add(Row row, Values into) {
        double value = argument.in(row);
        double by = order == null ? 0 : order.in(row);
        if (!Double.isNaN(value) && !Double.isNaN(by)) {
            into.add(value, by);
        }
    }

    /** NaN for NULL. */
    double result(Values all) {
        return all.count == 0 ? ofNoValues : ofValues.applyAsDouble(all);
    }

    private static String percentile(String kind, double share, Num value) {
        return "PERCENTILE_" + kind + "(" + share + ") WITHIN GROUP (ORDER BY " + value.sql() + ")";
    }
}
