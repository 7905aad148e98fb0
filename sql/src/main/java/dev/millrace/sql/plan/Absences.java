package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds whether a meter can be left out of a query's results for a while, though its readings are sound. Any condition can do that, but
 * for a threshold on the reading itself.
 */
final class Absences {
    private static final Set<Operator> ON_LABELS = Set.of(
            Operator.EQUAL, Operator.NOT_EQUAL, Operator.IN, Operator.LIKE, Operator.AND, Operator.OR, Operator.NOT);
    private static final Set<Operator> PASSING_ON = Set.of(Operator.COALESCE, Operator.NULLIF, Operator.CAST);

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
        Set<Expr> readings = values.stream().flatMap(Absences::readingsIn).collect(Collectors.toSet());
        return Stream.concat(Stream.of(RowScope.unwrap(filter)), values.stream().flatMap(Absences::conditionsIn))
                .anyMatch(condition -> picks(condition, true, readings::contains));
    }

    private static boolean picks(Expr expr, boolean isLabel, Predicate<Expr> isReading) {
        if (expr instanceof Expr.Call call) {
            boolean onLabels = ON_LABELS.contains(call.operator()) || (isLabel && PASSING_ON.contains(call.operator()));
            return call.operator() == Operator.LOOKUP
                    || call.operands().stream().anyMatch(operand -> picks(operand, onLabels, isReading));
        }
        return expr instanceof Expr.Input
                && (!isReading.test(expr)
                        || expr.type() == ColumnType.TIMESTAMP
                        || expr.type() == ColumnType.VARCHAR
                        || (isLabel && expr.type() != ColumnType.DOUBLE));
    }

    /** Those of each CASE in it, which is also what a FILTER becomes. */
    private static Stream<Expr> conditionsIn(Expr expr) {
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
