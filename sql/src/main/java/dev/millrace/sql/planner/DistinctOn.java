package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Ranking;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.SelectContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Plans {@code SELECT DISTINCT ON (keys) ... ORDER BY keys, time DESC}, which keeps each key's latest record. */
final class DistinctOn {
    private DistinctOn() {}

    /** The alert is the query as it would be with no DISTINCT ON and no ORDER BY. */
    static QueryPlan.Latest plan(
            SelectContext select, QueryPlan.Alert records, Function<ConditionContext, Expr> binder) {
        List<Expr> reading = new ArrayList<>();
        for (ConditionContext written : select.distinctOn) {
            Expr key = binder.apply(written);
            if (!records.outputs().contains(key) || reading.contains(key)) {
                throw SqlErrors.bad(written.start, "each key of DISTINCT ON must be named once, and be selected");
            }
            reading.add(key);
        }
        int keyCount = reading.size();
        reading.add(timeOf(select, Set.copyOf(reading), binder));
        List<Integer> columns = new ArrayList<>();
        for (Expr output : records.outputs()) {
            if (!reading.contains(output)) {
                reading.add(output);
            }
            columns.add(reading.indexOf(output));
        }
        return new QueryPlan.Latest(
                new QueryPlan.Alert(records.filter(), List.copyOf(reading)), keyCount, List.copyOf(columns));
    }

    private static Expr timeOf(SelectContext select, Set<Expr> keys, Function<ConditionContext, Expr> binder) {
        List<Ranking.SortKey> order =
                Rankings.plan(select.sortKey(), Long.MAX_VALUE, binder).keys();
        if (select.limit() == null
                && order.size() == keys.size() + 1
                && order.stream()
                        .limit(keys.size())
                        .map(Ranking.SortKey::value)
                        .toList()
                        .containsAll(keys)) {
            Ranking.SortKey time = order.get(keys.size());
            if (time.descending()
                    && !time.nullsFirst()
                    && Set.of(ColumnType.TIMESTAMP, ColumnType.BIGINT, ColumnType.INT)
                            .contains(time.value().type())) {
                return time.value();
            }
        }
        throw SqlErrors.bad(
                select.sortKey().isEmpty() ? select.start : select.sortKey(0).start,
                "DISTINCT ON needs ORDER BY its keys and then a time or an integer DESC, with no LIMIT");
    }
}
