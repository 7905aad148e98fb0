package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.OwnTime;
import dev.millrace.sql.plan.QueryPlan.Sequence.Register;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.Tokens;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** The functions of one query that look at each key's previous record, by measured time. All are made of LAG. */
final class Series {
    private static final Expr ZERO = new Expr.DoubleLiteral(0);
    /** Any span of a stream's time then weighs less than 1, so that no product overflows. A power of two costs no digits. */
    private static final Expr WEIGHT_OF_A_MILLISECOND = new Expr.DoubleLiteral(0x1p-48);

    /** A step that may be a lifetime's total is taken for use if it is at most so many times another in its window. */
    private static final double ORDINARY_STEPS = 10;

    private static final double ORDINARY_STEPS_IF_SMALL = 1000;

    /** The first of them. */
    final Token place;

    private final Scope scope;
    private final StreamColumns columns;
    private final Expr stamp;
    private @Nullable List<Expr> partition;
    private boolean goesByGroups;
    private boolean weighsTime;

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
        StreamColumns.OfResults results = columns.results();
        boolean byArrival = results != null && results.columns().isArrival(time, over);
        if (results != null && results.ownTime() == OwnTime.OF_RECORDS && !byArrival) {
            throw Window.goesByArrival("a LAG", results.ownTime(), over);
        }
        if (!byArrival) {
            checkOrder("LAG", time, over);
        }
        if (partition != null && !Set.copyOf(partition).equals(Set.copyOf(keys))) {
            throw SqlErrors.bad(over, "every LAG in a query needs the same PARTITION BY");
        }
        partition = keys.stream().distinct().toList();
        return new Expr.Call(skipsNull ? Operator.LAG_KNOWN : Operator.LAG, List.of(value), value.type());
    }

    /** @param time what the function is ordered by, if that is rising */
    void checkOrder(String function, @Nullable Expr time, Token at) {
        // Under a window of the query's own, the name means that window's end.
        List<Expr> spellings = columns.results() == null
                ? List.of(stamp)
                : List.of(ResultColumns.WINDOW_END, new Expr.Input(columns.recordWidth() + 1, ColumnType.TIMESTAMP));
        if (time == null || !spellings.contains(time)) {
            throw SqlErrors.bad(
                    at,
                    function + " needs ORDER BY "
                            + columns.nameOf((Expr.Input) stamp).written() + ", in rising order");
        }
    }

    /**
     * Each step counts in the window of its later reading. One that cannot be known makes that window's value NULL. So does one that may
     * be a lifetime's total and is out of proportion to the window's others.
     */
    Expr increase(Expr written, Expr filter, boolean namesItsTime, Token at) {
        StreamColumns.OfResults results = columns.results();
        if (results != null && results.ownTime() == OwnTime.OF_WINDOWS && !namesItsTime) {
            throw SqlErrors.bad(
                    at,
                    "results do not say when in their windows the readings were taken, so INCREASE would count one at a window's start"
                            + " a window late; take INCREASE of the stream itself and add it up with SUM, or write"
                            + " INCREASE(value ORDER BY window_end) to take each value for a reading at its window's end");
        }
        if (results != null && results.ownTime() == OwnTime.OF_SORTED_RECORDS) {
            throw SqlErrors.bad(
                    at,
                    "the rows of DISTINCT or LAG come just after their stamps, so INCREASE would count a reading at a window's end"
                            + " a window late; take INCREASE of the stream itself, where a repeated reading adds nothing");
        }
        Expr number = Types.requireNumber(written, "INCREASE", at);
        ColumnType type = Types.widened(number.type());
        Expr step = earlier(Operator.COUNTER_STEP, Types.cast(number, type), filter);
        Expr unknown = type == ColumnType.DOUBLE
                ? new Expr.DoubleLiteral(Register.UNKNOWN_DOUBLE)
                : new Expr.LongLiteral(Register.UNKNOWN_INTEGER, type);
        Expr least = total(Aggregate.Kind.MIN, step, type, at);
        Expr isOrdinary = isOrdinary(
                Calls.negate(Types.cast(least, ColumnType.DOUBLE)),
                Types.cast(total(Aggregate.Kind.MAX, step, type, at), ColumnType.DOUBLE),
                at);
        Expr size = Functions.call("ABS", List.of(apply(Operator.NULLIF, step, unknown)), at);
        return onlyIf(
                Calls.connect(
                        Operator.AND,
                        List.of(Comparisons.compare(Operator.GREATER, least, unknown, at), isOrdinary),
                        at),
                total(Aggregate.Kind.SUM, size, type, at),
                at);
    }

    /** @param first the window's largest step that may be a lifetime's total. It is at most 0 if there is none */
    private static Expr isOrdinary(Expr first, Expr largestSure, Token at) {
        DoubleFunction<Expr> isWithin = times -> Comparisons.compare(
                Operator.LESS_OR_EQUAL, apply(Operator.DIVIDE, first, new Expr.DoubleLiteral(times)), largestSure, at);
        return Calls.choose(
                List.of(
                        Comparisons.compare(
                                Operator.GREATER_OR_EQUAL, first, new Expr.DoubleLiteral(Register.SMALL_STEP), at),
                        Comparisons.compare(Operator.GREATER, largestSure, ZERO, at)),
                List.of(isWithin.apply(ORDINARY_STEPS), isWithin.apply(ORDINARY_STEPS_IF_SMALL), Literals.TRUE),
                at);
    }

    /** Each value stands until the next, or the window's end. The one before the window stands from its start. */
    Expr timeWeightedMean(Expr number, Expr filter, Token at) {
        if (new Meters(List.of(filter), columns, stamp).areSplitByTime()) {
            throw splitByTime();
        }
        if (columns.results() != null) {
            throw SqlErrors.bad(
                    at,
                    "TIME_WEIGHTED_AVG needs the times of readings, which results do not have; weight them with SUM");
        }
        weighsTime = true;
        Expr value = Types.cast(number, ColumnType.DOUBLE);

        Expr start = new Expr.Input(columns.recordWidth(), ColumnType.TIMESTAMP);
        Expr end = new Expr.Input(columns.recordWidth() + 1, ColumnType.TIMESTAMP);
        Expr hasValue = Calls.not(new Expr.Call(Operator.IS_NULL, List.of(value), ColumnType.BOOLEAN), at);
        UnaryOperator<Expr> ofReadings = expr -> onlyIf(hasValue, expr, at);
        Expr time = ofReadings.apply(stamp);

        Expr firstTime = total(Aggregate.Kind.MIN, time, ColumnType.TIMESTAMP, at);
        Expr lastTime = total(Aggregate.Kind.MAX, time, ColumnType.TIMESTAMP, at);
        Expr since = total(Aggregate.Kind.MIN, ofReadings.apply(known(time)), ColumnType.TIMESTAMP, at);
        Expr carried = total(Aggregate.Kind.FIRST_VALUE, ofReadings.apply(known(value)), ColumnType.DOUBLE, at);
        // The first step may reach back before the window, so it is kept out of the sums, and only its part within the
        // window is added.
        Expr length = ofReadings.apply(Calls.orElse(lengthOf(known(time), time), ZERO));
        Expr laterLengths = total(Aggregate.Kind.LATER_SUM, length, ColumnType.DOUBLE, at);
        Expr laterSteps = total(
                Aggregate.Kind.LATER_SUM,
                apply(Operator.MULTIPLY, Calls.orElse(known(value), ZERO), length),
                ColumnType.DOUBLE,
                at);
        Expr from = Scalar.GREATEST.call(List.of(start, Scalar.LEAST.call(List.of(since, firstTime))));
        Expr firstLength = lengthOf(from, firstTime);
        Expr lastLength = lengthOf(lastTime, end);
        Expr firstStep = apply(Operator.MULTIPLY, Calls.orElse(carried, ZERO), firstLength);
        Expr lastStep =
                apply(Operator.MULTIPLY, total(Aggregate.Kind.LAST_VALUE, value, ColumnType.DOUBLE, at), lastLength);
        return apply(
                Operator.DIVIDE,
                apply(Operator.ADD, apply(Operator.ADD, firstStep, laterSteps), lastStep),
                apply(Operator.ADD, apply(Operator.ADD, firstLength, laterLengths), lastLength));
    }

    /** Whose previous record counts: those of the PARTITION BY, or else of the meter that the query's keys name. */
    List<Expr> partition(List<Expr> groupKeys) {
        if (partition != null && !goesByGroups) {
            return partition;
        }
        Meters meters = new Meters(groupKeys, columns, stamp);
        List<Expr> identity = meters.identity(place);
        if (weighsTime && meters.areSplitByTime()) {
            throw splitByTime();
        } else if (weighsTime && meters.areSplitByTables()) {
            throw SqlErrors.bad(
                    place,
                    "TIME_WEIGHTED_AVG cannot have a key from a table, since a meter's last value would stand on in the group that it"
                            + " has left; take each meter's mean in a subquery, and join the table to its results");
        } else if (partition != null && !Set.copyOf(partition).equals(Set.copyOf(identity))) {
            throw SqlErrors.bad(
                    place,
                    "beside INCREASE or TIME_WEIGHTED_AVG, a LAG's PARTITION BY must be the query's keys, less any from a table or the time");
        }
        return Objects.requireNonNullElse(partition, identity);
    }

    private MillraceException splitByTime() {
        return SqlErrors.bad(
                place,
                "TIME_WEIGHTED_AVG cannot go with a FILTER or a key that comes from the time; use shorter windows, and group those in a further query");
    }

    private Expr known(Expr value) {
        return earlier(Operator.LAG_KNOWN, value);
    }

    private Expr earlier(Operator look, Expr... operands) {
        if (Stream.of(operands).anyMatch(Sequences::hasLag)) {
            throw SqlErrors.bad(place, "INCREASE and TIME_WEIGHTED_AVG cannot take a LAG; select it in a subquery");
        }
        goesByGroups = true;
        return new Expr.Call(look, List.of(operands), operands[0].type());
    }

    private Expr total(Aggregate.Kind kind, Expr argument, ColumnType type, Token at) {
        return scope.aggregate(new Aggregate(kind, argument, type), at);
    }

    private static Expr onlyIf(Expr condition, Expr value, Token at) {
        return Calls.choose(List.of(condition), List.of(value, Types.BARE_NULL), at);
    }

    private static Expr lengthOf(Expr from, Expr to) {
        return apply(
                Operator.MULTIPLY,
                Types.cast(apply(Operator.SUBTRACT, to, from), ColumnType.DOUBLE),
                WEIGHT_OF_A_MILLISECOND);
    }

    private static Expr apply(Operator operator, Expr left, Expr right) {
        return new Expr.Call(operator, List.of(left, right), Types.widened(left.type()));
    }
}
