package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds what the conditions of the filter in hand {@linkplain Implied imply}. */
final class Implications {
    private final Filters filters = new Filters();
    private final Conditionals conditionals = new Conditionals(filters);
    private final TextClues clues = new TextClues(filters);
    private final Map<Expr, Optional<Implied>> known = new HashMap<>();
    private final Budget budget;

    Implications(Budget budget) {
        this.budget = budget;
    }

    void forget() {
        known.clear();
    }

    /** Whether the index has a way to it, other than a dimension of its own. */
    boolean hasWayTo(Expr condition) {
        return condition instanceof Expr.Call call
                && call.operator() != Operator.AND
                && call.operator() != Operator.OR
                && (of(condition) != null
                        || (call.operator() == Operator.LIKE && call.operands().get(1) instanceof Expr.TextLiteral));
    }

    /** Null if there is nothing, or the budget is spent. The condition is neither AND nor OR. */
    @Nullable
    Implied of(Expr condition) {
        return budget.tryToRead(condition)
                ? known.computeIfAbsent(condition, this::find).orElse(null)
                : null;
    }

    private Optional<Implied> find(Expr condition) {
        long workBefore = filters.work();
        Implied implied = conditionals.of(condition);
        implied = implied != null ? implied : clues.of(condition);
        budget.spend(filters.work() - workBefore);
        if (implied != null) {
            budget.onMade(implied.condition());
        }
        return Optional.ofNullable(implied);
    }
}
