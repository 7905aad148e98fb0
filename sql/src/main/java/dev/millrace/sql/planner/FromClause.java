package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Ranking;
import dev.millrace.sql.syntax.SqlParser.JoinContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.List;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** The stream or table that one statement reads and the tables joined to it, against which its expressions are bound. */
final class FromClause {
    final StreamColumns columns;
    final Sources sources;
    final Grouping grouping;
    final Scope scope;

    private final PlanBudget budget;

    /** @param name qualifies its columns */
    FromClause(Name name, StreamColumns columns, PlanBudget budget) {
        this.columns = columns;
        this.budget = budget;
        sources = new Sources(name, columns, budget);
        grouping = new Grouping(columns, sources);
        scope = new Scope(sources, columns, grouping, budget);
    }

    /** The name of an output that has no alias: its column's, or else its text. */
    static Name impliedName(ParserRuleContext expression) {
        if (expression instanceof ReferenceContext reference) {
            return Tokens.name(reference.columnName);
        }
        ParserRuleContext inner =
                expression.getChildCount() == 1 ? expression.getChild(ParserRuleContext.class, 0) : null;
        return inner != null ? impliedName(inner) : new Name(Tokens.source(expression), true);
    }

    void join(List<JoinContext> joins, Function<NameContext, Schema> tables) {
        for (JoinContext join : joins) {
            sources.join(join, tables.apply(join.table), () -> bindCondition(join.on, Clause.ON));
        }
    }

    Expr bind(ParserRuleContext expression, Clause clause) {
        return budget.charge(new ExpressionBinder(scope, clause).bind(expression), expression.start);
    }

    /** One that is left out is TRUE. */
    Expr bindCondition(@Nullable ParserRuleContext condition, Clause clause) {
        return condition == null
                ? Literals.TRUE
                : Types.require(bind(condition, clause), ColumnType.BOOLEAN, clause.description, condition.start);
    }

    /** WHERE, together with what the joins require. */
    Expr bindFilter(@Nullable ParserRuleContext where, Token place) {
        return sources.narrow(bindCondition(where, Clause.WHERE), place);
    }

    /** Call it once every key and aggregate has been bound. */
    QueryPlan.Windowed windowed(
            Window window, Expr filter, Expr having, List<Expr> outputs, @Nullable Ranking ranking) {
        return new QueryPlan.Windowed(
                columns.scoped(filter, window.timing()),
                window.slideMs(),
                window.sizeMs(),
                window.timing(),
                grouping.keys(),
                grouping.aggregates(),
                having,
                List.copyOf(outputs),
                ranking);
    }
}
