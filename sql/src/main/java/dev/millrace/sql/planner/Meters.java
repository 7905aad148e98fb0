package dev.millrace.sql.planner;

import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.TableLookup;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.Token;

/**
 * Finds which of a query's keys tell one meter from another. One that comes from a record's time, or from a table, may change for a
 * meter, and its readings must still follow one another.
 */
final class Meters {
    private final StreamColumns columns;
    private final Expr stamp;
    /** The keys that come from the record alone, and not from its time. */
    private final List<Expr> own = new ArrayList<>();
    /** What the others look their rows up by. */
    private final Set<Expr> joinedOn = new LinkedHashSet<>();
    /** The record's columns that the others read besides. */
    private final Set<Expr> mixedIn = new LinkedHashSet<>();

    private boolean readsTime;

    Meters(List<Expr> keys, StreamColumns columns, Expr stamp) {
        this.columns = columns;
        this.stamp = stamp;
        StreamColumns.OfResults results = columns.results();
        keys.stream().filter(key -> !mayChange(key)).forEach(own::add);
        keys.stream()
                .filter(key ->
                        mayChange(key) && (results == null || !results.columns().isWindowBound(key)))
                .forEach(key -> gather(key, mixedIn));
    }

    /** Whether a meter passes from group to group as time goes on. */
    boolean areSplitByTime() {
        return readsTime;
    }

    /** Whether a change of a table can move a meter to another group. */
    boolean areSplitByTables() {
        return !joinedOn.isEmpty();
    }

    List<Expr> identity(Token function) {
        List<Expr> identity = own.isEmpty() ? List.copyOf(joinedOn) : List.copyOf(own);
        if (!identity.containsAll(joinedOn) || !identity.containsAll(mixedIn)) {
            throw SqlErrors.bad(
                    function,
                    Tokens.keyword(function)
                            + " cannot tell which keys name a meter: where a key comes from a table or the time,"
                            + " each column that it reads or is joined on must be a key too");
        }
        return identity;
    }

    private void gather(Expr expr, Set<Expr> read) {
        TableLookup lookup = TableLookup.of(expr);
        if (isTime(expr)) {
            readsTime = true;
        } else if (lookup != null) {
            lookup.key().forEach(part -> gather(part, joinedOn));
        } else if (expr instanceof Expr.Call call && !own.contains(expr)) {
            call.operands().forEach(operand -> gather(operand, read));
        } else if (expr instanceof Expr.Input) {
            read.add(expr);
        }
    }

    private boolean mayChange(Expr expr) {
        if (expr instanceof Expr.Call call) {
            for (Expr operand : call.operands()) {
                if (mayChange(operand)) {
                    return true;
                }
            }
        }
        return isTime(expr) || TableLookup.of(expr) != null;
    }

    private boolean isTime(Expr expr) {
        StreamColumns.OfResults results = columns.results();
        return expr.equals(stamp)
                || (expr instanceof Expr.Input input
                        && input.index() == columns.declared().size())
                || (results != null && results.columns().isWindowBound(expr));
    }
}
