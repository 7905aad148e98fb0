package dev.millrace.sql.planner;

import dev.millrace.records.Limits;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Ranking;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.LiteralContext;
import dev.millrace.sql.syntax.SqlParser.ParenthesizedContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.SqlParser.SelectContext;
import dev.millrace.sql.syntax.SqlParser.SortKeyContext;
import dev.millrace.sql.syntax.SqlParser.TestedContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Plans ORDER BY and LIMIT. */
final class Rankings {
    private Rankings() {}

    static boolean isRanked(SelectContext select) {
        return !select.sortKey().isEmpty() || select.limit() != null;
    }

    /** The binder gives an expression over the group row. */
    static @Nullable Ranking plan(SelectContext select, Function<ConditionContext, Expr> binder) {
        if (!isRanked(select)) {
            return null;
        }
        return plan(select.sortKey(), Types.limit(select.limit()), binder);
    }

    static Ranking plan(List<SortKeyContext> written, long limit, Function<ConditionContext, Expr> binder) {
        List<Ranking.SortKey> keys = new ArrayList<>();
        for (SortKeyContext key : written) {
            RequestPlanner.checkCount(keys.size() + 1, Limits.SORT_KEYS, "ORDER BY keys", key.start);
            boolean descending = key.DESC() != null;
            keys.add(new Ranking.SortKey(binder.apply(key.condition()), descending, nullsFirst(key, descending)));
        }
        return new Ranking(List.copyOf(keys), limit);
    }

    /** For a name in a sort key that is both an alias and this column. Within an expression, the column goes first wherever it can be used. */
    static boolean takesAlias(ReferenceContext reference, Expr column, Grouping grouping) {
        ParserRuleContext key = reference;
        while (!(key instanceof SortKeyContext)) {
            key = key.getParent();
        }
        return bare(((SortKeyContext) key).condition()).equals(reference) || grouping.hides(column);
    }

    /** Whether the key is a lone integer, which is a position in the SELECT list. */
    static boolean isPosition(ConditionContext key) {
        return bare(key) instanceof LiteralContext literal && literal.INTEGER() != null;
    }

    /** Without the parentheses around it. */
    private static ParserRuleContext bare(ConditionContext written) {
        ParserRuleContext inner = written;
        while (inner instanceof ParenthesizedContext
                || (inner instanceof TestedContext tested && tested.test() == null)) {
            inner = inner.getChild(ParserRuleContext.class, 0);
        }
        return inner;
    }

    /** NULL is the least value, as it is among GROUP BY keys. */
    private static boolean nullsFirst(SortKeyContext key, boolean descending) {
        if (key.nulls == null) {
            return !descending;
        }
        return switch (Tokens.keyword(key.nulls)) {
            case "FIRST" -> true;
            case "LAST" -> false;
            default -> throw SqlErrors.bad(key.nulls, "NULLS takes FIRST or LAST");
        };
    }
}
