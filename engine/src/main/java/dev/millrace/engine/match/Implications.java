package dev.millrace.engine.match;

import dev.millrace.engine.sharing.Exprs;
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

    /** Each that is found costs some of the filter's own size, and may lead to more. */
    private long spareSize;

    void begin(long size) {
        known.clear();
        spareSize = size;
    }

    /** Whether the index has a way to it, other than a dimension of its own. */
    boolean hasWayTo(Expr condition) {
        return condition instanceof Expr.Call call
                && call.operator() != Operator.AND
                && call.operator() != Operator.OR
                && (of(condition) != null
                        || (call.operator() == Operator.LIKE && call.operands().get(1) instanceof Expr.TextLiteral));
    }

    /** Null if there is nothing. The condition is neither AND nor OR. */
    @Nullable
    Implied of(Expr condition) {
        return spareSize < 0
                ? null
                : known.computeIfAbsent(condition, this::find).orElse(null);
    }

    /** As {@link #of}, for one that will be planned. */
    @Nullable
    Implied take(Expr condition) {
        Implied implied = of(condition);
        spareSize--;
        return implied;
    }

    private Optional<Implied> find(Expr condition) {
        Implied implied = conditionals.of(condition);
        implied = implied != null ? implied : clues.of(condition);
        spareSize -= implied == null ? 0 : Exprs.sizeOf(implied.condition()) / 8;
        return Optional.ofNullable(implied);
    }
}
