package dev.millrace.sql.planner;

import dev.millrace.records.Name;
import dev.millrace.sql.Cohorts;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.HashMap;
import java.util.Map;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Resolves one query's names and aggregates to columns of the wide row that {@link StreamColumns} describes. */
final class Scope implements Resolver {
    private final Sources sources;
    private final StreamColumns columns;
    private final Grouping grouping;
    private final PlanBudget budget;
    private final Map<String, Expr> aliases = new HashMap<>();
    private final Flavours flavours;
    private @Nullable Series series;

    Scope(Sources sources, StreamColumns columns, Grouping grouping, PlanBudget budget) {
        this.sources = sources;
        this.columns = columns;
        this.grouping = grouping;
        this.budget = budget;
        StreamColumns.OfResults results = columns.results();
        MergedSubquery subquery = columns.subquery();
        flavours = results != null
                ? results.columns().flavours()
                : subquery != null ? subquery.flavours() : new Flavours();
        if (budget.level() < Cohorts.EIGHTH) {
            flavours.fine().roundComputedTimes();
        }
        grouping.setFineTimes(flavours.fine());
    }

    void addAlias(Name alias, Expr expr) {
        aliases.put(alias.key(), expr);
    }

    @Override
    public Flavours flavours() {
        return flavours;
    }

    /** A column goes before an alias of the same name, except as a whole key of ORDER BY, or if the groups do not have it. */
    @Override
    public Expr resolve(ReferenceContext reference, Clause clause) {
        Token place = reference.start;
        boolean qualified = reference.qualifier != null;

        Name name = Tokens.name(reference.columnName);
        Expr column = sources.find(reference);
        Expr aliased = clause.allowsAliases() && !qualified ? aliases.get(name.key()) : null;
        if (aliased != null
                && (column == null
                        || (clause == Clause.ORDER_BY && Rankings.takesAlias(reference, column, grouping))
                        || (clause == Clause.HAVING && !grouping.groupsBy(column)))) {
            return budget.charge(aliased, place);
        }
        if (column == null) {
            String hint =
                    aliases.containsKey(name.key()) ? "; an alias works only in GROUP BY, HAVING and ORDER BY" : "";
            throw SqlErrors.bad(place, "unknown column " + SqlErrors.quote(name.written()) + hint);
        }
        if (columns.isWindowBound(column) && !clause.allowsWindowBounds()) {
            throw SqlErrors.bad(place, name.key() + " cannot be used in " + clause.description);
        }
        return column;
    }

    @Override
    public Expr aggregate(Aggregate aggregate, Token place) {
        budget.charge(aggregate.argument(), place);
        return grouping.addAggregate(aggregate, place);
    }

    @Override
    public Series series(Token function) {
        if (series == null) {
            series = new Series(this, columns, function);
        }
        return series;
    }

    /** Null unless some function looks at a key's previous record. */
    @Nullable
    Series usedSeries() {
        return series;
    }
}
