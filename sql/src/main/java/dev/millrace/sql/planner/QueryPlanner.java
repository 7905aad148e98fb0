package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Ranking;
import dev.millrace.sql.plan.Timing;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.ItemContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.SelectContext;
import dev.millrace.sql.syntax.SqlParser.WindowContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Plans one SELECT, clause by clause. */
final class QueryPlanner {
    private record Output(Expr expr, Token place) {}

    private final SelectContext select;
    private final FromClause from;
    private final PlanBudget budget;
    private final List<Output> outputs = new ArrayList<>();
    private final DistinctNames outputNames = new DistinctNames();

    QueryPlanner(SelectContext select, Origin origin, Function<NameContext, Schema> tables, PlanBudget budget) {
        this.select = select;
        this.budget = budget;
        from = new FromClause(origin, tables, budget);
    }

    QueryPlan plan() {
        WindowContext window = select.source().window();
        if (!select.distinctOn.isEmpty()) {
            return planLatest(window);
        }
        if (select.DISTINCT() != null) {
            return planDistinct(window);
        }
        if (window == null && from.columns.results() == null) {
            return select.keys.isEmpty() ? planAlert() : planByPeriod();
        }
        return planWindowed(from.window(window), window == null && select.keys.isEmpty() && select.having == null);
    }

    /** Known once the query is planned. */
    List<String> columnNames() {
        return outputNames.spellings();
    }

    List<Flavour> flavours() {
        return outputs.stream()
                .map(output -> from.scope.flavours().toStore(output.expr))
                .toList();
    }

    @Nullable
    Series series() {
        return from.scope.usedSeries();
    }

    List<Statement.JoinedTable> tables() {
        return from.sources.tables();
    }

    private QueryPlan planAlert() {
        if (select.having != null) {
            throw needsAWindow();
        }
        if (Rankings.isRanked(select)) {
            throw SqlErrors.bad(
                    select.source().start, "ORDER BY and LIMIT need a window: select FROM TUMBLE(...) or HOP(...)");
        }
        return planRecords();
    }

    private QueryPlan planByPeriod() {
        bindOutputs(Clause.WINDOWED_SELECT);
        Expr filter = from.bindFilter(select.where, select.start);
        List<Cadence> periods = new ArrayList<>();
        for (ConditionContext written : select.keys) {
            Expr key = bindKey(written, Clause.GROUP_BY);
            Stream.ofNullable(Periods.of(key, from.columns)).forEach(periods::add);
            if (!from.columns.isWindowBound(key)) {
                from.grouping.addKey(key, written.start);
            }
        }
        QueryPlan plan = finish(
                periods.stream().min(Comparator.comparingLong(Cadence::sizeMs)).orElseThrow(this::needsAWindow),
                filter);
        Series series = series();
        if (series != null) {
            // The period is among the keys, so each would begin with no previous reading.
            throw SqlErrors.bad(series.place, Tokens.keyword(series.place) + " needs FROM TUMBLE(...) or HOP(...)");
        }
        return plan;
    }

    private MillraceException needsAWindow() {
        return SqlErrors.bad(
                select.source().start,
                "GROUP BY and HAVING need a window: select FROM TUMBLE(...) or HOP(...), or group by a period of the stream's time, such as DATE_TRUNC('hour', accepted_at)");
    }

    private QueryPlan planLatest(@Nullable WindowContext window) {
        if (window != null || from.columns.results() != null || !select.keys.isEmpty() || select.having != null) {
            throw SqlErrors.bad(
                    select.DISTINCT().getSymbol(), "DISTINCT ON reads a stream, with no window, GROUP BY or HAVING");
        }
        QueryPlan plan = DistinctOn.plan(select, planRecords(), key -> bindKey(key, Clause.ALERT_SELECT));
        if (series() != null) {
            throw SqlErrors.bad(select.DISTINCT().getSymbol(), "DISTINCT ON cannot go with LAG");
        }
        return plan;
    }

    private QueryPlan.Alert planRecords() {
        bindOutputs(Clause.ALERT_SELECT);
        List<Expr> exprs = new ArrayList<>();
        for (Output output : outputs) {
            exprs.add(output.expr);
        }
        return new QueryPlan.Alert(
                from.columns.scoped(from.bindFilter(select.where, select.start), Timing.PLAIN), List.copyOf(exprs));
    }

    /** Repeats of a record have its stamp, so they meet in any window on that. */
    private QueryPlan planDistinct(@Nullable WindowContext written) {
        Token place = select.DISTINCT().getSymbol();
        if (!select.keys.isEmpty() || select.having != null) {
            throw SqlErrors.bad(place, "DISTINCT is not supported together with GROUP BY; group in a subquery");
        }
        boolean byStamp = written == null && from.columns.results() == null;
        Cadence window = byStamp
                ? Sequences.steps(from.columns.watermark(), "DISTINCT with no window", place)
                : from.window(written);
        bindOutputs(written == null ? Clause.UNGROUPED_SELECT : Clause.WINDOWED_SELECT);
        if (byStamp) {
            Expr.Input stamp = new Expr.Input(
                    Objects.requireNonNull(window.timing().watermark()).column(), ColumnType.TIMESTAMP);
            if (outputs.stream().noneMatch(output -> output.expr.equals(stamp)) || Rankings.isRanked(select)) {
                throw SqlErrors.bad(
                        place,
                        "DISTINCT with no window must select "
                                + from.columns.nameOf(stamp).written() + ", and cannot have ORDER BY or LIMIT");
            }
        }
        outputs.stream()
                .filter(output -> !from.columns.isWindowBound(output.expr) && !from.columns.isInheritedEnd(output.expr))
                .forEach(output -> from.grouping.addKey(output.expr, output.place));
        return finish(window, from.bindFilter(select.where, select.start));
    }

    /** @param keepsRows it reads results, and gives a row for each of theirs that passes */
    private QueryPlan planWindowed(Cadence window, boolean keepsRows) {
        bindOutputs(keepsRows ? Clause.UNGROUPED_SELECT : Clause.WINDOWED_SELECT);
        Expr filter = from.bindFilter(select.where, select.start);
        if (keepsRows) {
            from.keepRows(
                    Stream.concat(
                                    outputs.stream().map(Output::expr),
                                    select.sortKey().stream().map(key -> bindKey(key.condition(), Clause.ORDER_BY)))
                            .toList(),
                    select.start);
        } else {
            bindKeys();
        }
        return finish(window, filter);
    }

    private QueryPlan finish(Cadence window, Expr filter) {
        Expr having = from.bindCondition(select.having, Clause.HAVING);
        Ranking ranking =
                Rankings.plan(select, key -> from.grouping.toGroupRow(bindKey(key, Clause.ORDER_BY), key.start));
        List<Expr> exprs = new ArrayList<>();
        for (Output output : outputs) {
            exprs.add(from.grouping.toGroupRow(output.expr, output.place));
        }
        return from.windowed(
                window,
                filter,
                select.having == null ? having : from.grouping.toGroupRow(having, select.having.start),
                exprs,
                ranking);
    }

    private void bindOutputs(Clause clause) {
        for (ItemContext item : select.item()) {
            ConditionContext expression = item.condition();
            if (expression == null) {
                for (Sources.Starred column : from.sources.star(item.start)) {
                    addOutput(column.name(), budget.charge(column.value(), item.start), item.start);
                }
            } else if (item.name() == null) {
                addOutput(FromClause.impliedName(expression), from.bind(expression, clause), item.start);
            } else {
                Name alias = Tokens.name(item.name());
                Expr expr = from.bind(expression, clause);
                addOutput(alias, expr, item.start);
                from.scope.addAlias(alias, expr);
            }
        }
    }

    private void addOutput(Name name, Expr expr, Token place) {
        RequestPlanner.checkCount(outputs.size() + 1, Limits.COLUMNS, "columns", place);
        outputNames.add(name, place);
        outputs.add(new Output(expr, place));
    }

    private void bindKeys() {
        boolean byWindow = false;
        for (ConditionContext key : select.keys) {
            Expr expr = bindKey(key, Clause.GROUP_BY);
            StreamColumns.OfResults results = from.columns.results();
            byWindow |= results != null
                    && results.cadence() != null
                    && results.columns().isWindowBound(expr);
            if (from.columns.isWindowBound(expr)) {
                byWindow = true;
            } else if (!from.columns.isInheritedEnd(expr)) {
                from.grouping.addKey(expr, key.start);
            }
        }
        if (!byWindow) {
            Token place = select.keys.isEmpty() ? select.source().start : select.keys.get(0).start;
            String other = select.keys.isEmpty() && from.grouping.aggregates().isEmpty()
                    ? "; to give each record with its window's start, select DATE_BIN from the stream itself"
                    : "";
            throw SqlErrors.bad(
                    place, "a query with a window must GROUP BY window_end, or window_start, or both" + other);
        }
    }

    private Expr bindKey(ConditionContext key, Clause clause) {
        Expr expr = from.bind(key, clause);
        return Rankings.isPosition(key) ? outputAt(((Expr.LongLiteral) expr).value(), clause, key.start) : expr;
    }

    private Expr outputAt(long position, Clause clause, Token place) {
        if (position < 1 || position > outputs.size()) {
            throw SqlErrors.bad(place, clause.description + " " + position + " is not a position in the SELECT list");
        }
        return budget.charge(outputs.get((int) position - 1).expr, place);
    }
}
