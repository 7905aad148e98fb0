package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Ranking;
import dev.millrace.sql.plan.Timing;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlLexer;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.ItemContext;
import dev.millrace.sql.syntax.SqlParser.JoinContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.SqlParser.SelectContext;
import dev.millrace.sql.syntax.SqlParser.TestedContext;
import dev.millrace.sql.syntax.SqlParser.WindowContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Plans one SELECT, clause by clause. */
final class QueryPlanner {
    private record Output(Expr expr, Token place) {}

    private final SelectContext select;
    private final Scope scope;
    private final Grouping grouping;
    private final StreamColumns columns;
    private final Sources sources;
    private final PlanBudget budget;
    private final List<Output> outputs = new ArrayList<>();
    private final DistinctNames outputNames = new DistinctNames();

    QueryPlanner(
            SelectContext select,
            Name stream,
            StreamColumns columns,
            Function<NameContext, Schema> tables,
            PlanBudget budget) {
        this.select = select;

        this.budget = budget;
        this.columns = columns;
        sources = new Sources(select.alias != null ? Tokens.name(select.alias) : stream, columns, budget);
        grouping = new Grouping(columns, sources);
        scope = new Scope(sources, columns, grouping, budget);
        for (JoinContext join : select.join()) {
            sources.join(join, tables.apply(join.table), () -> bindCondition(join.on, Clause.ON));
        }
    }

    QueryPlan plan() {
        WindowContext window = select.source().window();
        return window == null ? planAlert() : planWindowed(Window.of(window, columns));
    }

    /** Known once the query is planned. */
    List<String> columnNames() {
        return outputNames.spellings();
    }

    List<Statement.JoinedTable> tables() {
        return sources.tables();
    }

    private QueryPlan planAlert() {
        if (!select.keys.isEmpty() || select.having != null) {
            throw SqlErrors.bad(
                    select.source().start, "GROUP BY and HAVING need a window: select FROM TUMBLE(...) or HOP(...)");
        }
        if (Rankings.isRanked(select)) {
            throw SqlErrors.bad(
                    select.source().start, "ORDER BY and LIMIT need a window: select FROM TUMBLE(...) or HOP(...)");
        }
        bindOutputs(Clause.ALERT_SELECT);
        List<Expr> exprs = new ArrayList<>();
        for (Output output : outputs) {
            exprs.add(output.expr);
        }
        return new QueryPlan.Alert(columns.scoped(bindFilter(), Timing.PLAIN), List.copyOf(exprs));
    }

    private QueryPlan planWindowed(Window window) {
        bindOutputs(Clause.WINDOWED_SELECT);
        Expr filter = bindFilter();
        bindKeys();
        Expr having = bindCondition(select.having, Clause.HAVING);
        Ranking ranking = Rankings.plan(select, key -> grouping.toGroupRow(bindKey(key, Clause.ORDER_BY), key.start));
        List<Expr> exprs = new ArrayList<>();
        for (Output output : outputs) {
            exprs.add(grouping.toGroupRow(output.expr, output.place));
        }
        return new QueryPlan.Windowed(
                columns.scoped(filter, window.timing()),
                window.slideMs(),
                window.sizeMs(),
                window.timing(),
                grouping.keys(),
                grouping.aggregates(),
                select.having == null ? having : grouping.toGroupRow(having, select.having.start),
                List.copyOf(exprs),
                ranking);
    }

    private void bindOutputs(Clause clause) {
        for (ItemContext item : select.item()) {
            ConditionContext expression = item.condition();
            if (expression == null) {
                for (Sources.Starred column : sources.star(item.start)) {
                    addOutput(column.name(), budget.charge(column.value(), item.start), item.start);
                }
            } else if (item.name() == null) {
                addOutput(impliedName(expression), bind(expression, clause), item.start);
            } else {
                Name alias = Tokens.name(item.name());
                Expr expr = bind(expression, clause);
                addOutput(alias, expr, item.start);
                scope.addAlias(alias, expr);
            }
        }
    }

    private void addOutput(Name name, Expr expr, Token place) {
        RequestPlanner.checkCount(outputs.size() + 1, Limits.COLUMNS, "columns", place);
        outputNames.add(name, place);
        outputs.add(new Output(expr, place));
    }

    static Name impliedName(ConditionContext expression) {
        return expression instanceof TestedContext plain
                        && plain.test() == null
                        && plain.value() instanceof ReferenceContext reference
                ? Tokens.name(reference.columnName)
                : new Name(Tokens.source(expression), true);
    }

    private void bindKeys() {
        boolean byWindow = false;
        for (ConditionContext key : select.keys) {
            Expr expr = bindKey(key, Clause.GROUP_BY);
            if (columns.isWindowBound(expr)) {
                byWindow = true;
            } else {
                grouping.addKey(expr, key.start);
            }
        }
        if (!byWindow) {
            Token place = select.keys.isEmpty() ? select.source().start : select.keys.get(0).start;
            throw SqlErrors.bad(place, "a query with a window must GROUP BY window_end, or window_start, or both");
        }
    }

    /** A lone integer is a position in the SELECT list. */
    private Expr bindKey(ConditionContext key, Clause clause) {
        Expr expr = bind(key, clause);
        boolean isPosition = key.start.getType() == SqlLexer.INTEGER
                && key.getSourceInterval().length() == 1;
        return isPosition ? outputAt(((Expr.LongLiteral) expr).value(), clause, key.start) : expr;
    }

    private Expr outputAt(long position, Clause clause, Token place) {
        if (position < 1 || position > outputs.size()) {
            throw SqlErrors.bad(place, clause.description + " " + position + " is not a position in the SELECT list");
        }
        return budget.charge(outputs.get((int) position - 1).expr, place);
    }

    private Expr bindFilter() {
        return sources.narrow(bindCondition(select.where, Clause.WHERE), select.start);
    }

    private Expr bindCondition(@Nullable ConditionContext condition, Clause clause) {
        return condition == null
                ? Literals.TRUE
                : Types.require(bind(condition, clause), ColumnType.BOOLEAN, clause.name(), condition.start);
    }

    private Expr bind(ConditionContext expression, Clause clause) {
        return budget.charge(new ExpressionBinder(scope, clause).bind(expression), expression.start);
    }
}
