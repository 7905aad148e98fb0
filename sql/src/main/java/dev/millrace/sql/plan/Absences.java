package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Watermark;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the columns of a query's results from which a meter can be absent for a while, though its readings are sound. Any condition on the
 * way to a column can do that, but for a test of the one reading that the column is made of. So can a table that gives part of its value.
 */
public final class Absences {
    private static final Set<ColumnType> NUMBERS = Set.of(ColumnType.INT, ColumnType.BIGINT, ColumnType.DOUBLE);

    /** The group row starts with {@code window_start} and {@code window_end}. */
    private static final int FIRST_KEY = 2;

    private final IntPredicate ofInputs;

    /** @param ofInputs whether a column of the rows that are read may have absences already */
    public Absences(IntPredicate ofInputs) {
        this.ofInputs = ofInputs;
    }

    /** Whether a value over those rows takes some over from them. */
    public boolean areInheritedBy(Expr value) {
        return ValueParts.readingsIn(value)
                .anyMatch(reading -> reading instanceof Expr.Input input && ofInputs.test(input.index()));
    }

    boolean arePossibleIn(QueryPlan plan, int column) {
        if (plan instanceof QueryPlan.Alert alert) {
            return arePossibleIn(alert, List.of(alert.outputs().get(column)));
        } else if (plan instanceof QueryPlan.Windowed windowed) {
            return arePossibleIn(windowed, windowed.outputs().get(column));
        } else if (plan instanceof QueryPlan.Sequence sequence) {
            int origin = sequence.originOf(column);
            return origin < 0 || sequence.leavesRecordsOut() || arePossibleIn(sequence.source(), origin);
        }
        return true;
    }

    private boolean arePossibleIn(QueryPlan.Windowed plan, Expr output) {
        Ranking ranking = plan.ranking();
        if (!plan.having().equals(Literals.TRUE)
                || (ranking != null && ranking.limit() != Long.MAX_VALUE)
                || ValueParts.conditionsIn(output).findAny().isPresent()) {
            return true;
        }
        int keyCount = plan.keys().size();
        List<Expr> values = ValueParts.readingsIn(output)
                .map(input -> ((Expr.Input) input).index() - FIRST_KEY)
                .filter(at -> at >= 0)
                .map(at -> at < keyCount
                        ? plan.keys().get(at)
                        : plan.aggregates().get(at - keyCount).argument())
                .toList();
        return arePossibleIn(plan, values);
    }

    /** Among several readings one may be a label, such as a price, so no test of them is harmless. */
    private boolean arePossibleIn(QueryPlan plan, List<Expr> values) {
        boolean readsResults = Watermark.DERIVED.equals(Timing.of(plan).watermark());
        Set<Expr> readings = values.stream().flatMap(ValueParts::readingsIn).collect(Collectors.toSet());
        Set<Expr> harmless = readings.size() == 1 ? readings : Set.of();
        return values.stream().anyMatch(this::areInheritedBy)
                || readings.stream().anyMatch(reading -> TableLookup.of(reading) != null)
                || Stream.concat(
                                Stream.of(RowScope.unwrap(plan.filter())),
                                values.stream().flatMap(ValueParts::conditionsIn))
                        .filter(condition -> !(readsResults && RecordRows.isTest(condition)))
                        .anyMatch(condition -> picks(condition, harmless));
    }

    private static boolean picks(Expr condition, Set<Expr> harmless) {
        if (condition instanceof Expr.Call call) {
            return call.operator() == Operator.LOOKUP
                    || call.operands().stream().anyMatch(operand -> picks(operand, harmless));
        }
        return condition instanceof Expr.Input && !(harmless.contains(condition) && NUMBERS.contains(condition.type()));
    }
}
