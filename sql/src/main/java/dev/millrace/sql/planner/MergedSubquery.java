package dev.millrace.sql.planner;

import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.ResultSchema;
import dev.millrace.sql.plan.RowScope;
import dev.millrace.sql.syntax.SqlParser.AlarmContext;
import dev.millrace.sql.syntax.SqlParser.OverContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.SqlParser.SelectContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * A subquery that only filters a stream's records and computes columns of them, as part of its reader's plan. The reader is then a query on the
 * stream, and can go by its measured time. The subquery's own results could not give it that, since they come as their records arrive.
 */
final class MergedSubquery {
    private final List<Sources.Starred> columns = new ArrayList<>();
    private final Flavours flavours = new Flavours();
    private final Layers.Planned planned;

    /** Its plan is one that {@link #canMerge} allows. */
    MergedSubquery(Layers.Planned planned) {
        this.planned = planned;
        ResultSchema results = planned.results();
        for (int column = 0; column < results.columns().size(); column++) {
            columns.add(new Sources.Starred(
                    results.columns().get(column).name(),
                    flavours.as(
                            results.flavours().get(column),
                            planned.plan().outputs().get(column))));
        }
    }

    static boolean canMerge(QueryPlan plan) {
        return plan instanceof QueryPlan.Alert && RowScope.of(plan.filter()) == RowScope.ALL;
    }

    /** Whether a query gives a row for each that it reads and lets pass, whatever their windows are. */
    static boolean onlyFilters(SelectContext select) {
        return keepsRowsApart(select) && !namesABound(select);
    }

    static boolean keepsRowsApart(SelectContext select) {
        return select.source().window() == null
                && select.DISTINCT() == null
                && select.keys.isEmpty()
                && select.having == null
                && !Rankings.isRanked(select);
    }

    /** Whether an alarm judges the rows that it reads one by one, whatever their windows are. */
    static boolean judgesRows(AlarmContext alarm) {
        return alarm.source().window() == null && !AlarmPlanner.hasAggregate(alarm) && !namesABound(alarm);
    }

    static boolean hasTimers(AlarmContext alarm) {
        return alarm.silence != null || alarm.trigger().stream().anyMatch(trigger -> trigger.hold() != null);
    }

    static boolean lagsByArrival(ParserRuleContext item) {
        return Aggregates.hasPart(
                item,
                part -> part instanceof OverContext over
                        && over.order != null
                        && FromClause.impliedName(over.order.condition()).key().equals(StreamColumns.ACCEPTED_AT));
    }

    static boolean namesABound(ParserRuleContext statement) {
        return Aggregates.hasPart(
                statement,
                part -> part instanceof ReferenceContext reference
                        && ResultColumns.isBound(Tokens.name(reference.columnName)));
    }

    @Nullable
    Expr find(Name name) {
        return Sources.Starred.find(columns, name);
    }

    List<Sources.Starred> star() {
        return columns;
    }

    Flavours flavours() {
        return flavours;
    }

    List<Expr> conditions() {
        return Join.conjunctsOf(planned.plan().filter());
    }

    List<Statement.JoinedTable> tables() {
        return planned.tables();
    }
}
