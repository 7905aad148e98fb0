package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.ItemContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.SqlParser.SelectContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a pattern's matches. A SELECT that only filters them and computes columns becomes part of the pattern's own plan, so it
 * needs no derived stream.
 */
final class MatchColumns implements Resolver {
    private final Name qualifier;
    private final Flavours flavours;
    private final PlanBudget budget;
    private final List<Sources.Starred> columns = new ArrayList<>();
    private final DistinctNames names = new DistinctNames();

    MatchColumns(Name qualifier, Flavours flavours, PlanBudget budget) {
        this.qualifier = qualifier;
        this.flavours = flavours;
        this.budget = budget;
    }

    static boolean canBeReadInPlace(SelectContext select) {
        return select.source().relation() != null
                && select.source().relation().recognize() != null
                && select.join().isEmpty()
                && MergedSubquery.keepsRowsApart(select)
                && Stream.<ParserRuleContext>concat(select.item().stream(), Stream.ofNullable(select.where))
                        .noneMatch(part -> MergedSubquery.namesABound(part) || Sequences.areIn(part));
    }

    void add(Name name, Expr value, Token place) {
        RequestPlanner.checkCount(columns.size() + 1, Limits.COLUMNS, "columns", place);
        names.add(name, place);
        columns.add(new Sources.Starred(name, value));
    }

    List<Sources.Starred> selectedBy(@Nullable SelectContext select) {
        if (select == null) {
            return columns;
        }
        MatchColumns selected = new MatchColumns(qualifier, flavours, budget);
        for (ItemContext item : select.item()) {
            if (item.condition() == null) {
                columns.forEach(column -> selected.add(column.name(), column.value(), item.start));
            } else {
                Name name = item.name() == null ? FromClause.impliedName(item.condition()) : Tokens.name(item.name());
                selected.add(name, bind(item.condition(), Clause.UNGROUPED_SELECT), item.start);
            }
        }
        return selected.columns;
    }

    Expr conditionOf(@Nullable SelectContext select) {
        return select == null || select.where == null
                ? Literals.TRUE
                : Types.require(bind(select.where, Clause.WHERE), ColumnType.BOOLEAN, "WHERE", select.where.start);
    }

    @Override
    public Flavours flavours() {
        return flavours;
    }

    @Override
    public Expr resolve(ReferenceContext reference, Clause clause) {
        Name name = Tokens.name(reference.columnName);
        Expr value = Sources.Starred.find(columns, name);
        if (value == null
                || (reference.qualifier != null
                        && !Tokens.name(reference.qualifier).key().equals(qualifier.key()))) {
            throw SqlErrors.bad(
                    reference.start,
                    "unknown column " + SqlErrors.quote(reference.getText())
                            + "; a match has only the columns of PARTITION BY and MEASURES");
        }
        return budget.charge(value, reference.start);
    }

    @Override
    public Expr aggregate(Aggregate aggregate, Token place) {
        throw new IllegalStateException("neither clause allows an aggregate");
    }

    private Expr bind(ConditionContext written, Clause clause) {
        return budget.charge(new ExpressionBinder(this, clause).bind(written), written.start);
    }
}
