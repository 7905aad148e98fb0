package dev.millrace.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The values that are the same for all records of one group of a window, while no table changes. */
public final class GroupConstants {
    private final List<Expr> known;

    /** The function gives the key columns of a table, by the key of its name. It may know of none. */
    public GroupConstants(QueryPlan.Windowed windows, Function<String, List<Integer>> tableKeys) {
        known = new ArrayList<>(windows.keys());
        for (Expr key : windows.keys()) {
            TableLookup joined = TableLookup.of(key);
            int place = joined == null ? -1 : tableKeys.apply(joined.table()).indexOf(joined.column());
            if (joined != null && place >= 0) {
                // A column of the row's own key equals what the row was looked up by.
                known.add(joined.key().get(place));
            }
        }
        for (Expr conjunct : KeyCondition.conjunctsOf(RowScope.unwrap(windows.filter()))) {
            if (conjunct instanceof Expr.Call call
                    && call.operator() == Operator.EQUAL
                    && call.operands().stream().anyMatch(this::include)) {
                known.addAll(call.operands());
            }
        }
    }

    public boolean include(Expr value) {
        return KeyCondition.overKeys(value, known, -1) != null;
    }
}
