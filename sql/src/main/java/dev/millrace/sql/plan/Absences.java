package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds whether a meter can be left out of a query's results for a while, though its readings are sound. Any condition can do that, but
 * for a threshold on the reading itself.
 */
final class Absences {
    private static final Set<Operator> IN_THRESHOLDS = Set.of(
            Operator.LESS,
            Operator.LESS_OR_EQUAL,
            Operator.GREATER,
            Operator.GREATER_OR_EQUAL,
            Operator.AND,
            Operator.OR,
            Operator.NOT,
            Operator.CAST);

    private static final Set<ColumnType> NUMBERS = Set.of(ColumnType.INT, ColumnType.BIGINT, ColumnType.DOUBLE);

    private Absences() {}

    static boolean arePossibleIn(QueryPlan plan) {
        if (!(plan.source() instanceof QueryPlan.Windowed windowed)) {
            return anyPicks(plan.filter(), plan.outputs());
        }
        List<Expr> arguments =
                windowed.aggregates().stream().map(Aggregate::argument).toList();
        Ranking ranking = windowed.ranking();
        return anyPicks(windowed.filter(), arguments)
                || !windowed.having().equals(Literals.TRUE)
                || (ranking != null && ranking.limit() != Long.MAX_VALUE)
                || windowed.outputs().stream()
                        .flatMap(Absences::conditionsIn)
                        .findAny()
                        .isPresent();
    }

    /** The readings are the columns that the values are made of. */
    private static boolean anyPicks(Expr filter, List<Expr> values) {
        Set<Expr> readings = values.stream()
                .flatMap(Absences::readingsIn)
                .filter(Expr.Input.class::isInstance)
                .collect(Collectors.toSet());
        return Stream.concat(Stream.of(RowScope.unwrap(filter)), values.stream().flatMap(Absences::conditionsIn))
                .anyMatch(condition -> picks(condition, readings));
    }

    /** Any test of a lone reading is about that. Among several, one may be a label, so only a threshold is. */
    private static boolean picks(Expr expr, Set<Expr> readings) {
        if (expr instanceof Expr.Call call) {
            return call.operator() == Operator.LOOKUP
                    || (readings.size() > 1 && !IN_THRESHOLDS.contains(call.operator()))
                    || call.operands().stream().anyMatch(operand -> picks(operand, readings));
        }
        return expr instanceof Expr.Input && !(readings.contains(expr) && NUMBERS.contains(expr.type()));
    }

    /** Those of each CASE in it, which is also what a FILTER becomes, and each NULLIF. */
    private static Stream<Expr> conditionsIn(Expr expr) {
        if (expr instanceof Expr.Call call && call.operator() == Operator.NULLIF) {
            return Stream.of(expr);
        }
        return expr instanceof Expr.Call call
                ? IntStream.range(0, call.operands().size())
                        .boxed()
                        .flatMap(place -> isCondition(call, place)
                                ? Stream.of(call.operands().get(place))
                                : conditionsIn(call.operands().get(place)))
                : Stream.empty();
    }

    private static Stream<Expr> readingsIn(Expr expr) {
        return expr instanceof Expr.Call call
                ? IntStream.range(0, call.operands().size())
                        .filter(place -> !isCondition(call, place))
                        .mapToObj(call.operands()::get)
                        .flatMap(Absences::readingsIn)
                : Stream.of(expr);
    }

    private static boolean isCondition(Expr.Call call, int place) {
        return call.operator() == Operator.CASE
                && place % 2 == 0
                && place < call.operands().size() - 1;
    }
}
