package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Ranking;
import dev.millrace.sql.plan.TableLookup;
import dev.millrace.sql.syntax.SqlParser.JoinContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.SqlParser.TriggerContext;
import dev.millrace.sql.syntax.SqlParser.WindowContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.List;
import java.util.Objects;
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

    FromClause(Origin origin, Function<NameContext, Schema> tables, PlanBudget budget) {
        this(origin.qualifier(), origin.columns(), budget);
        for (JoinContext join : origin.tableJoins()) {
            sources.join(join, tables.apply(join.relation().name()), () -> bindCondition(join.on, Clause.ON));
        }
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

    /** The one that is written, or else that of the results that are read. */
    Cadence window(@Nullable WindowContext written) {
        return written != null ? Window.of(written, columns) : Objects.requireNonNull(columns.inheritedCadence());
    }

    /** Makes each row of a window of results a group of its own, with all that these expressions read among its keys. */
    void keepRows(List<Expr> read, Token place) {
        grouping.addKey(new Expr.Input(Derivation.ROW_NUMBER, ColumnType.BIGINT), place);
        read.forEach(expr -> keepColumnsOf(expr, place));
    }

    private void keepColumnsOf(Expr expr, Token place) {
        if (expr instanceof Expr.Input || TableLookup.of(expr) != null || Sequences.isLag(expr)) {
            grouping.addKey(expr, place);
        } else if (expr instanceof Expr.Call call && !columns.isInheritedEnd(expr)) {
            call.operands().forEach(operand -> keepColumnsOf(operand, place));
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

    Expr bindTrigger(TriggerContext trigger, Clause clause) {
        return Types.require(bind(trigger.condition(), clause), ColumnType.BOOLEAN, "WHEN", trigger.condition().start);
    }

    /** WHERE, together with what the joins require. */
    Expr bindFilter(@Nullable ParserRuleContext where, Token place) {
        return sources.narrow(bindCondition(where, Clause.WHERE), place);
    }

    /** Call it once every key and aggregate has been bound. */
    QueryPlan.Windowed windowed(
            Cadence window, Expr filter, Expr having, List<Expr> outputs, @Nullable Ranking ranking) {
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
