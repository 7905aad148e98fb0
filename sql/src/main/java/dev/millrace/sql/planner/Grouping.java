package dev.millrace.sql.planner;

import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.TableLookup;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** A windowed query's keys and aggregates, and the check that SELECT and HAVING use nothing else of a record. */
final class Grouping {
    /** The group row starts with {@code window_start} and {@code window_end}. */
    private static final int FIRST_KEY = 2;

    private final StreamColumns columns;
    private final Sources sources;
    private final List<Expr> keys = new ArrayList<>();
    private final Map<Aggregate, Integer> aggregateIndexes = new LinkedHashMap<>();
    private final Set<Expr> keptArguments = new HashSet<>();

    /** By key. A group has only the rounded value, so that is what a comparison gets. */
    private final List<@Nullable Expr> keysInMicros = new ArrayList<>();

    private FineTimes fine = new FineTimes(false);

    Grouping(StreamColumns columns, Sources sources) {
        this.sources = sources;
        this.columns = columns;
    }

    /** Call it before any key is added. */
    void setFineTimes(FineTimes fine) {
        this.fine = fine;
    }

    List<Expr> keys() {
        return List.copyOf(keys);
    }

    List<Aggregate> aggregates() {
        return List.copyOf(aggregateIndexes.keySet());
    }

    /** The column of the wide row that holds the aggregate's value. */
    Expr addAggregate(Aggregate aggregate, Token place) {
        int index = aggregateIndexes.computeIfAbsent(aggregate, unseen -> aggregateIndexes.size());
        RequestPlanner.checkCount(aggregateIndexes.size(), Limits.AGGREGATES, "aggregates in a query", place);
        if (aggregate.kind().keepsValues()) {
            keptArguments.add(aggregate.argument());
            RequestPlanner.checkCount(
                    keptArguments.size(),
                    Limits.KEPT_ARGUMENTS,
                    "different arguments of COUNT(DISTINCT) and percentiles",
                    place);
        }
        return new Expr.Input(columns.firstAggregate() + index, aggregate.type());
    }

    void addKey(Expr key, Token place) {
        if (!isOverRecordRow(key)) {
            throw SqlErrors.bad(
                    place, "a GROUP BY key cannot be computed from an aggregate, window_start or window_end");
        }
        if (!keys.contains(key)) {
            keys.add(key);
            keysInMicros.add(fine.microsOf(key));
            RequestPlanner.checkCount(keys.size(), Limits.COLUMNS, "GROUP BY keys", place);
        }
    }

    boolean groupsBy(Expr column) {
        return columns.isWindowBound(column) || keys.contains(column);
    }

    /** Whether there are groups, and none of their keys reads the column. */
    boolean hides(Expr column) {
        return !(keys.isEmpty() && aggregateIndexes.isEmpty())
                && !groupsBy(column)
                && keys.stream().noneMatch(key -> reads(key, column));
    }

    private static boolean reads(Expr expr, Expr column) {
        if (expr instanceof Expr.Call call) {
            for (Expr operand : call.operands()) {
                if (reads(operand, column)) {
                    return true;
                }
            }
        }
        return expr.equals(column);
    }

    /** Rewrites an expression over the wide row, once every key has been added. */
    Expr toGroupRow(Expr expr, Token place) {
        if (Literals.isLiteral(expr)) {
            return expr;
        }
        if (columns.isInheritedEnd(expr)) {
            return new Expr.Input(FIRST_KEY - 1, expr.type());
        }
        int key = keys.indexOf(expr);
        if (key >= 0) {
            return new Expr.Input(FIRST_KEY + key, expr.type());
        }
        int rounded = keysInMicros.indexOf(expr);
        if (rounded >= 0) {
            return Microseconds.ofExact(toGroupRow(keys.get(rounded), place));
        }
        TableLookup joined = TableLookup.of(expr);
        if (joined != null) {
            throw ungrouped(sources.nameOf(joined), place);
        }
        if (expr instanceof Expr.Call call) {
            List<Expr> operands = regroupedOperands(call);
            for (int i = 0; i < operands.size(); i++) {
                operands.set(i, toGroupRow(operands.get(i), place));
            }
            return new Expr.Call(call.operator(), List.copyOf(operands), call.type());
        }
        Expr.Input input = (Expr.Input) expr;
        int pastRecord = input.index() - columns.recordWidth();
        if (pastRecord < 0) {
            throw ungrouped(columns.nameOf(input).written(), place);
        }
        return new Expr.Input(pastRecord < FIRST_KEY ? pastRecord : pastRecord + keys.size(), input.type());
    }

    private static MillraceException ungrouped(String column, Token place) {
        return SqlErrors.bad(place, SqlErrors.quote(column) + " must be in GROUP BY or inside an aggregate");
    }

    /** Flattening hides the key {@code a || b} in {@code a || b || c}. This puts such keys back together. */
    private List<Expr> regroupedOperands(Expr.Call call) {
        List<Expr> operands = new ArrayList<>(call.operands());
        if (!call.operator().isFlat()) {
            return operands;
        }
        for (Expr key : keys) {
            if (key instanceof Expr.Call part && part.operator() == call.operator()) {
                int at;
                while ((at = Collections.indexOfSubList(operands, part.operands())) >= 0) {
                    operands.subList(at + 1, at + part.operands().size()).clear();
                    operands.set(at, key);
                }
            }
        }
        return operands;
    }

    private boolean isOverRecordRow(Expr expr) {
        if (expr instanceof Expr.Call call) {
            for (Expr operand : call.operands()) {
                if (!isOverRecordRow(operand)) {
                    return false;
                }
            }
        }
        return !(expr instanceof Expr.Input input) || input.index() < columns.recordWidth();
    }
}
