package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.Tokens;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** The functions of one query that look at each key's previous record, by measured time. All are made of LAG. */
final class Series {
    /** The first of them. */
    final Token place;

    private final Scope scope;
    private final StreamColumns columns;
    private final Expr stamp;
    private @Nullable List<Expr> partition;
    private boolean goesByGroups;

    Series(Scope scope, StreamColumns columns, Token place) {
        this.scope = scope;
        this.columns = columns;
        this.place = place;
        stamp = new Expr.Input(
                Sequences.measured(columns.watermark(), Tokens.keyword(place), place)
                        .column(),
                ColumnType.TIMESTAMP);
    }

    /** @param time what it is ordered by, if that is rising */
    Expr lag(Expr value, boolean skipsNull, List<Expr> keys, @Nullable Expr time, Token over) {
        if (!(columns.results() != null ? ResultColumns.WINDOW_END : stamp).equals(time)) {
            throw SqlErrors.bad(
                    over,
                    "LAG needs ORDER BY " + columns.nameOf((Expr.Input) stamp).written() + ", in rising order");
        }
        if (partition != null && !Set.copyOf(partition).equals(Set.copyOf(keys))) {
            throw SqlErrors.bad(over, "every LAG in a query needs the same PARTITION BY");
        }
        partition = keys.stream().distinct().toList();
        return new Expr.Call(skipsNull ? Operator.LAG_KNOWN : Operator.LAG, List.of(value), value.type());
    }

    /** A reading that is below the one before follows a reset to zero. Each step counts in the window of its later reading. */
    Expr increase(Expr counter, Token at) {
        Expr before = known(counter);
        Expr step = Calls.choose(
                List.of(
                        Comparisons.compare(Operator.GREATER_OR_EQUAL, counter, before, at),
                        Comparisons.compare(Operator.LESS, counter, before, at)),
                List.of(apply(Operator.SUBTRACT, counter, before), counter, Types.BARE_NULL),
                at);
        return total(Aggregate.Kind.SUM, step, Types.widened(step.type()), at);
    }

    /** Each value stands until the next, or the window's end. The one before the window stands from its start. */
    Expr timeWeightedMean(Expr number, Token at) {
        if (columns.results() != null) {
            throw SqlErrors.bad(
                    at,
                    "TIME_WEIGHTED_AVG needs the times of readings, which results do not have; weight them with SUM");
        }
        Expr value = Types.cast(number, ColumnType.DOUBLE);

        Expr start = new Expr.Input(columns.recordWidth(), ColumnType.TIMESTAMP);
        Expr end = new Expr.Input(columns.recordWidth() + 1, ColumnType.TIMESTAMP);
        Expr hasValue = Calls.not(new Expr.Call(Operator.IS_NULL, List.of(value), ColumnType.BOOLEAN), at);
        UnaryOperator<Expr> ofReadings = expr -> Calls.choose(List.of(hasValue), List.of(expr, Types.BARE_NULL), at);
        Expr time = ofReadings.apply(stamp);

        Expr firstTime = total(Aggregate.Kind.MIN, time, ColumnType.TIMESTAMP, at);
        Expr lastTime = total(Aggregate.Kind.MAX, time, ColumnType.TIMESTAMP, at);
        Expr since = total(Aggregate.Kind.MIN, ofReadings.apply(known(time)), ColumnType.TIMESTAMP, at);
        Expr carried = total(Aggregate.Kind.FIRST_VALUE, ofReadings.apply(known(value)), ColumnType.DOUBLE, at);
        Expr steps = total(Aggregate.Kind.SUM, times(known(value), known(time), time), ColumnType.DOUBLE, at);
        Expr last = times(total(Aggregate.Kind.LAST_VALUE, value, ColumnType.DOUBLE, at), lastTime, end);

        // The first step may reach back before the window, and that part of it is taken off again.
        Expr reachesBack = Comparisons.compare(Operator.LESS, since, start, at);
        Expr zero = new Expr.DoubleLiteral(0);
        Expr before = Calls.choose(List.of(reachesBack), List.of(times(carried, since, start), zero), at);
        Expr inside = Calls.choose(
                List.of(new Expr.Call(Operator.IS_NULL, List.of(since), ColumnType.BOOLEAN)),
                List.of(zero, apply(Operator.SUBTRACT, steps, before)),
                at);
        Expr from = Calls.choose(List.of(reachesBack), List.of(start, firstTime), at);
        return apply(Operator.DIVIDE, apply(Operator.ADD, inside, last), lengthOf(from, end));
    }

    /** Whose previous record counts: those of the PARTITION BY, or else of the query's groups. */
    List<Expr> partition(List<Expr> groupKeys) {
        StreamColumns.OfResults results = columns.results();
        List<Expr> groups = groupKeys.stream()
                .filter(key -> results == null || !results.columns().isWindowBound(key))
                .toList();
        if (partition != null && goesByGroups && !Set.copyOf(partition).equals(Set.copyOf(groups))) {
            throw SqlErrors.bad(
                    place, "beside INCREASE or TIME_WEIGHTED_AVG, a LAG's PARTITION BY must be the query's keys");
        }
        return Objects.requireNonNullElse(partition, groups);
    }

    private Expr known(Expr value) {
        if (Sequences.hasLag(value)) {
            throw SqlErrors.bad(place, "INCREASE and TIME_WEIGHTED_AVG cannot take a LAG; select it in a subquery");
        }
        goesByGroups = true;
        return new Expr.Call(Operator.LAG_KNOWN, List.of(value), value.type());
    }

    private Expr total(Aggregate.Kind kind, Expr argument, ColumnType type, Token at) {
        return scope.aggregate(new Aggregate(kind, argument, type), at);
    }

    private static Expr times(Expr value, Expr from, Expr to) {
        return apply(Operator.MULTIPLY, value, lengthOf(from, to));
    }

    private static Expr lengthOf(Expr from, Expr to) {
        return Types.cast(apply(Operator.SUBTRACT, to, from), ColumnType.DOUBLE);
    }

    private static Expr apply(Operator operator, Expr left, Expr right) {
        return new Expr.Call(operator, List.of(left, right), Types.widened(left.type()));
    }
}
