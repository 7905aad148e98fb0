package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.Set;

/** Finds whether a meter can be left out of a query's results for a while, though its readings are sound. */
final class Absences {
    private static final Set<Operator> ON_LABELS = Set.of(
            Operator.EQUAL, Operator.NOT_EQUAL, Operator.IN, Operator.LIKE, Operator.AND, Operator.OR, Operator.NOT);

    private Absences() {}

    /** It can if the filter reads a table or a time, or picks among a column's values. A threshold is about the reading itself. */
    static boolean arePossibleUnder(Expr filter) {
        return picks(RowScope.unwrap(filter), true);
    }

    private static boolean picks(Expr expr, boolean isLabel) {
        if (expr instanceof Expr.Call call) {
            return call.operator() == Operator.LOOKUP
                    || call.operands().stream()
                            .anyMatch(operand -> picks(operand, ON_LABELS.contains(call.operator())));
        }
        return expr instanceof Expr.Input
                && (expr.type() == ColumnType.TIMESTAMP
                        || expr.type() == ColumnType.VARCHAR
                        || (isLabel && expr.type() != ColumnType.DOUBLE));
    }
}
