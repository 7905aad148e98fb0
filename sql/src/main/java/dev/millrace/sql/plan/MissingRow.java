package dev.millrace.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What it means to an alarm on the rows of some results that a key has none in a window. If that can only be since the key had no records, the alarm
 * judges the row that an empty window would have given, as the same rule on that window does.
 */
final class MissingRow {
    private static final Set<Operator> CONNECTIVES = Set.of(Operator.AND, Operator.OR, Operator.NOT);

    private final AlarmRule.OnCondition rule;
    private final QueryPlan source;
    private final Lineage reading;
    private final boolean isReading;

    /** It takes the lineage of the source's rows, and the traits of those that the source reads. */
    MissingRow(QueryPlan.Alarm alarm, AlarmRule.OnCondition rule, Lineage reading, @Nullable RowTraits read) {
        this.rule = rule;
        this.reading = reading;
        source = alarm.source();
        isReading = read != null
                && alarm.judgesRows()
                && source instanceof QueryPlan.Windowed windows
                && windows.aggregates().isEmpty()
                && reading.causes() > 0
                && read.rhythm().kind() != Rhythm.Kind.RECORDS
                && !Cadence.of(source).isOfRecords();
    }

    /** Null if such a window can change no key. */
    AlarmRule.@Nullable EmptyRow toJudge() {
        boolean mayRaise = mayMeet(rule.raise());
        boolean mayClear = mayMeet(rule.clear());
        if (!mayRaise && !mayClear) {
            return null;
        }
        List<Expr> values = new ArrayList<>();
        for (int column = rule.keyCount(); column < source.outputs().size(); column++) {
            values.add(given(new Expr.Input(column, source.outputs().get(column).type()), this::valueOrNull));
        }
        return new AlarmRule.EmptyRow(List.copyOf(values), mayRaise, mayClear);
    }

    /** Whether the verdict would depend on what a missing row does not tell, such as which side of a join had no records. */
    boolean isInDoubt() {
        return (mayMeet(rule.raise()) || mayMeet(rule.clear()))
                && IntStream.range(0, reading.causes())
                        .anyMatch(cause -> mayDiffer(rule.raise(), cause) || mayDiffer(rule.clear(), cause));
    }

    private boolean mayDiffer(AlarmRule.Trigger trigger, int cause) {
        Expr judged = given(trigger.condition(), this::valueOrNull);
        Expr real = given(
                trigger.condition(),
                column -> (emptyValueOf(column).sureFor() >>> cause & 1) == 0 ? column : valueOf(column));
        Extents extents = new Extents(column -> {
            Lineage.Column known = reading.at(column);
            Expr value = known.whenEmpty().value();
            return value != null && Literals.isLiteral(value) ? known.extentOrEmpty() : Extent.ANY;
        });
        return !real.equals(judged)
                && (Truth.isPossible(List.of(real), List.of(judged), extents::of)
                        || Truth.isPossible(List.of(judged), List.of(real), extents::of));
    }

    private boolean mayMeet(AlarmRule.Trigger trigger) {
        return isReading
                && testsAnAggregate(trigger.condition())
                && Truth.isPossible(List.of(given(trigger.condition(), this::valueOf)), List.of());
    }

    /** As on a window, it is no reading if it makes each of the condition's tests of aggregates NULL. */
    private boolean testsAnAggregate(Expr condition) {
        if (condition instanceof Expr.Call call && CONNECTIVES.contains(call.operator())) {
            return call.operands().stream().anyMatch(this::testsAnAggregate);
        }
        return ValueParts.columnsIn(condition)
                        .anyMatch(column ->
                                !isGiven(column) && emptyValueOf(column).isOfAggregates())
                && !Constants.isNull(Constants.folded(given(condition, this::valueOf)));
    }

    private Expr given(Expr expr, Function<Expr.Input, Expr> values) {
        return Objects.requireNonNull(Screen.rewritten(
                expr,
                part -> part instanceof Expr.Input column ? isGiven(column) ? part : values.apply(column) : null));
    }

    /** The alarm has its keys and its window's bounds, with or without a row. */
    private boolean isGiven(Expr.Input column) {
        return column.index() < rule.keyCount()
                || (source.outputs().get(column.index()) instanceof Expr.Input output
                        && output.index() < QueryPlan.Windowed.FIRST_KEY);
    }

    private EmptyValue emptyValueOf(Expr.Input column) {
        return reading.at(column.index()).whenEmpty();
    }

    private Expr valueOf(Expr.Input column) {
        return emptyValueOf(column).orElse(column);
    }

    private Expr valueOrNull(Expr.Input column) {
        return emptyValueOf(column).value() == null ? new Expr.NullLiteral(column.type()) : valueOf(column);
    }
}
