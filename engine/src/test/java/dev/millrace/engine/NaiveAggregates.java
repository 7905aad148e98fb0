package dev.millrace.engine;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Each aggregate by its textbook definition, from all of a group's values, with sums as BigDecimal. */
final class NaiveAggregates {
    /** More digits than any tie between two doubles has. */
    private static final MathContext AMPLE = new MathContext(1200);

    private NaiveAggregates() {}

    /** The values are in order of measured time and then of offset, and none is NULL. */
    static Object of(Aggregate aggregate, List<Object> values) {
        if (values.isEmpty()) {
            return aggregate.kind() == Aggregate.Kind.COUNT || aggregate.kind() == Aggregate.Kind.COUNT_DISTINCT
                    ? 0L
                    : null;
        }
        return switch (aggregate.kind()) {
            case COUNT -> Long.valueOf(values.size());
            case COUNT_DISTINCT -> Long.valueOf(Set.copyOf(values).size());
            case MIN -> Collections.min(values, NaiveAggregates::compare);
            case MAX -> Collections.max(values, NaiveAggregates::compare);
            case SUM, AVG -> total(aggregate, values);
            case SUM_DISTINCT, AVG_DISTINCT ->
                total(aggregate, values.stream().distinct().toList());
            case VAR_SAMP -> variance(values, values.size() - 1);
            case VAR_POP -> variance(values, values.size());
            case STDDEV_SAMP -> root(variance(values, values.size() - 1));
            case STDDEV_POP -> root(variance(values, values.size()));
            case LATER_SUM, ROWS -> throw new IllegalArgumentException("only a sequence or a pattern has it");
            case FIRST_VALUE -> values.get(0);
            case LAST_VALUE -> values.get(values.size() - 1);
            case PERCENTILE_CONT, PERCENTILE_DISC -> percentile(aggregate, values);
        };
    }

    @SuppressWarnings("unchecked") // The values of one column have one type.
    static int compare(Object one, Object other) {
        return one instanceof String text
                ? Arrays.compare(
                        text.codePoints().toArray(),
                        ((String) other).codePoints().toArray())
                : ((Comparable<Object>) one).compareTo(other);
    }

    private static Object total(Aggregate aggregate, List<Object> values) {
        BigDecimal exact = sum(values.stream().map(NaiveAggregates::exact));
        if (aggregate.type() != ColumnType.DOUBLE) {
            return exact.toBigInteger().bitLength() < Long.SIZE ? Long.valueOf(exact.longValue()) : null;
        }
        double sum = Double.parseDouble(exact.toString());
        return finite(aggregate.kind().name().startsWith("AVG") ? sum / values.size() : sum);
    }

    /** From the deviations, each scaled by the count so that the mean needs no division. */
    private static Double variance(List<Object> values, long degrees) {
        if (degrees == 0) {
            return null;
        }
        BigDecimal count = BigDecimal.valueOf(values.size());
        BigDecimal total = sum(values.stream().map(NaiveAggregates::exact));
        BigDecimal squares = sum(values.stream()
                .map(value -> exact(value).multiply(count).subtract(total).pow(2)));
        BigDecimal divisor = count.pow(2).multiply(BigDecimal.valueOf(degrees));
        return finite(Double.parseDouble(squares.divide(divisor, AMPLE).toString()));
    }

    private static Double root(Double variance) {
        return variance == null ? null : Math.sqrt(variance);
    }

    private static Object percentile(Aggregate aggregate, List<Object> values) {
        List<Object> sorted = values.stream().sorted(NaiveAggregates::compare).toList();
        double fraction = aggregate.fraction().value();
        if (aggregate.kind() == Aggregate.Kind.PERCENTILE_DISC) {
            return sorted.get(Math.max(1, (int) Math.ceil(fraction * sorted.size())) - 1);
        }
        double position = fraction * (sorted.size() - 1);
        double below = ((Number) sorted.get((int) Math.floor(position))).doubleValue();
        double above = ((Number) sorted.get((int) Math.ceil(position))).doubleValue();
        double share = position % 1;
        return finite(
                Double.isFinite(above - below) ? below + (above - below) * share : below * (1 - share) + above * share);
    }

    private static BigDecimal exact(Object number) {
        return number instanceof Double real ? new BigDecimal(real) : BigDecimal.valueOf((Long) number);
    }

    private static BigDecimal sum(Stream<BigDecimal> terms) {
        return terms.reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private static Double finite(double value) {
        return Double.isFinite(value) ? Double.valueOf(value + 0.0) : null;
    }
}
