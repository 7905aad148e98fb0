package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether an alarm's conditions can be met by the rows that reach it. */
public final class AlarmFit {
    private static final String WITHOUT_THE_TEST =
            "put the alarm on a query or a window without that test, or write RAISE WHEN COUNT(*) > 0 to clear a key in any window that has no row for it";

    private static final Set<Operator> CONNECTIVES = Set.of(Operator.AND, Operator.OR, Operator.NOT);

    private final QueryPlan source;
    private final AlarmRule.OnCondition rule;
    private final @Nullable RowTraits read;
    private final Screen screen;

    /** It takes the traits of the alarm's stream, if that is derived. */
    public AlarmFit(QueryPlan source, AlarmRule.OnCondition rule, @Nullable RowTraits read) {
        this.source = source;
        this.rule = rule;
        this.read = read;
        screen = Screen.of(source, read == null ? null : read.screen());
    }

    /** Why an alarm that has been planned could not work on rows with these traits, if so. */
    public static @Nullable String obstacleTo(QueryPlan.Alarm alarm, RowTraits read) {
        AlarmRule.OnCondition rule =
                alarm.rule() instanceof AlarmRule.OnRaised ? null : alarm.rule().conditions();
        if (rule == null) {
            return null;
        }
        AlarmFit fit = new AlarmFit(alarm.source(), rule, read);
        String obstacle = fit.obstacleToClearing();
        return obstacle != null || alarm.rule() instanceof AlarmRule.OnRows ? obstacle : fit.obstacleOnWindows();
    }

    /** Whether it has a hold that only rows can keep up, so that each window without one would break it. */
    public boolean needsRowsToHold() {
        return triggers()
                .anyMatch(trigger -> trigger.holdMs() > 0 && (!emptyMayMeet(trigger) || isEmptyInDoubt(trigger)));
    }

    /** Its verdict on an empty window rests on a constant that only the engine can work out. */
    private boolean isEmptyInDoubt(AlarmRule.Trigger trigger) {
        return source instanceof QueryPlan.Windowed windows
                && !Constants.isWorkedOut(given(trigger.condition(), output -> whenEmpty(windows, output)))
                && Constants.isWorkedOut(trigger.condition());
    }

    /** Whether a window's aggregates can stand for a key until its next rows. Those of a table's values could not follow the table's changes. */
    public boolean letsAggregatesStand() {
        return needsRowsToHold() && !judgesEmptyWindows() && !holdsOnJoinedAggregates();
    }

    private boolean holdsOnJoinedAggregates() {
        return source instanceof QueryPlan.Windowed windows
                && triggers()
                        .filter(trigger -> trigger.holdMs() > 0)
                        .flatMap(trigger -> ValueParts.readingsIn(trigger.condition()))
                        .filter(Expr.Input.class::isInstance)
                        .map(input -> windows.aggregateIn(source.outputs().get(((Expr.Input) input).index())))
                        .anyMatch(aggregate -> aggregate != null
                                && !KeyCondition.lookupsIn(aggregate.argument(), new ArrayList<>())
                                        .isEmpty());
    }

    private boolean judgesEmptyWindows() {
        return triggers().anyMatch(this::emptyMayMeet);
    }

    /** Why the alarm could not do what it says on windows, if so. */
    public @Nullable String obstacleOnWindows() {
        if (read == null) {
            return null;
        }
        Rhythm.Kind kind = Rhythm.of(source, read.rhythm()).kind();
        if (kind == Rhythm.Kind.RECORDS || Cadence.of(source).isOfRecords()) {
            // An alarm on windows gives its changes window by window, so a count of them is a reading in each.
            boolean countsByWindow = judgesEmptyWindows() && Cadence.of(source).slideMs() > OwnTime.STEP_MS;
            return needsRowsToHold() && !countsByWindow
                    ? "these rows come at any time, so an empty window would break the countdown of FOR; leave out the aggregates, or put the"
                            + " alarm on a TUMBLE of them, with windows that are long enough to have a row"
                    : null;
        }
        // An alarm that chose short windows itself may mean the empty ones to clear, or to add up to a silence.
        boolean misreadsEmpties = read.rhythm().kind() == Rhythm.Kind.WINDOWS
                ? rule.raise().holdMs() == 0 && emptyMayMeet(rule.raise())
                : judgesEmptyWindows();
        boolean leavesSomeEmpty = kind == Rhythm.Kind.UNEVEN
                || (kind == Rhythm.Kind.WINDOWS
                        && read.rhythm().kind() == Rhythm.Kind.WINDOWS
                        && Cadence.of(source).sizeMs() < read.rhythm().windows().slideMs());
        return (leavesSomeEmpty && (needsRowsToHold() || misreadsEmpties))
                        || (kind == Rhythm.Kind.MIXED && needsRowsToHold())
                        || holdsOnSparseColumns(read)
                ? "these results have different slides, or a longer one than the alarm, so some of its windows never have a key's value: that"
                        + " would break the countdown of FOR, or pass for silence; give them all one slide, as with TUMBLE(results, window_end, ...)"
                : null;
    }

    private boolean holdsOnSparseColumns(RowTraits traits) {
        List<Expr> sparse = traits.sparseOutputsOf(source);
        return !sparse.isEmpty()
                && triggers()
                        .filter(trigger -> trigger.holdMs() > 0)
                        .anyMatch(trigger -> !mayBeMet(trigger, output -> {
                            Aggregate aggregate = ((QueryPlan.Windowed) source).aggregateIn(output);
                            return !sparse.contains(output)
                                    ? null
                                    : aggregate == null ? new Expr.NullLiteral(output.type()) : ofNoRows(aggregate);
                        }));
    }

    /** Why a key could never clear, if a test of results is the cause. */
    public @Nullable String obstacleToClearing() {
        return screen.testsResults() && isKeptFromClearing()
                ? "this alarm could never clear, since a HAVING or WHERE under it leaves out every row that would clear a key; "
                        + WITHOUT_THE_TEST
                : null;
    }

    /** For an alarm that is accepted, since it may be meant so. */
    @Nullable
    String notice() {
        if (isKeptFromClearing()) {
            return "WHERE hides every record that would clear a key, so only CLEAR ALARM can; move that test into RAISE WHEN";
        } else if (read == null) {
            return null;
        } else if (read.skipsWindows()) {
            return Notices.UNPAIRED_WINDOWS;
        }
        return mayStayRaised()
                ? "a HAVING, WHERE or LIMIT under this alarm can leave out a row that would clear a key, which then stays raised; if such a row"
                        + " should clear it, put the alarm on a query without that test, or let a window with no row clear it, as in"
                        + " RAISE WHEN MAX(kw) > 800 CLEAR WHEN MAX(kw) <= 800 OR COUNT(*) = 0"
                : null;
    }

    private boolean isKeptFromClearing() {
        List<Expr> passed = screen.tests().stream().map(Screen.Test::condition).toList();
        return !passed.isEmpty()
                && !emptyMayMeet(rule.clear())
                && !mayClear(passed, List.of())
                && mayClear(List.of(), List.of());
    }

    private boolean mayStayRaised() {
        if (!mayClear(List.of(), List.of())) {
            // A key may be meant to stay raised until it is cleared by hand, but then CLEAR WHEN would say so.
            return !rule.clear().condition().equals(Literals.FALSE)
                    && Objects.requireNonNull(read).screen().testsResults();
        }
        return !emptyMayMeet(rule.clear())
                && (screen.hidesMore()
                        || screen.tests().stream()
                                .filter(test -> test.ofResults() && readsAValue(test.condition()))
                                .anyMatch(test -> mayClear(List.of(), List.of(test.condition()))));
    }

    private boolean mayClear(List<Expr> met, List<Expr> unmet) {
        return Truth.isPossible(
                with(met, rule.clear().condition()), with(unmet, rule.raise().condition()));
    }

    /** One that the conditions judge, and not a part of the key. */
    private boolean readsAValue(Expr test) {
        return ValueParts.readingsIn(test)
                .filter(column -> column instanceof Expr.Input input && input.index() >= rule.keyCount())
                .anyMatch(column -> triggers()
                        .flatMap(trigger -> ValueParts.readingsIn(trigger.condition()))
                        .anyMatch(column::equals));
    }

    private boolean emptyMayMeet(AlarmRule.Trigger trigger) {
        return source instanceof QueryPlan.Windowed windows
                && !windows.aggregates().isEmpty()
                && emptyIsAReading(trigger.condition(), windows)
                && mayBeMet(trigger, output -> whenEmpty(windows, output));
    }

    /** It is none if it makes each of the condition's tests of aggregates NULL. */
    private boolean emptyIsAReading(Expr condition, QueryPlan.Windowed windows) {
        if (condition instanceof Expr.Call call && CONNECTIVES.contains(call.operator())) {
            return call.operands().stream().anyMatch(operand -> emptyIsAReading(operand, windows));
        }
        Expr empty = given(condition, output -> whenEmpty(windows, output));
        return !empty.equals(condition) && !Constants.isNull(Constants.folded(empty));
    }

    private static @Nullable Expr whenEmpty(QueryPlan.Windowed windows, Expr output) {
        Aggregate aggregate = windows.aggregateIn(output);
        return aggregate == null ? null : ofNoRows(aggregate);
    }

    /** The function gives the constant that one of the source's outputs has, if it is known. */
    private boolean mayBeMet(AlarmRule.Trigger trigger, Function<Expr, @Nullable Expr> known) {
        return Truth.isPossible(List.of(given(trigger.condition(), known)), List.of());
    }

    private Expr given(Expr condition, Function<Expr, @Nullable Expr> known) {
        return Objects.requireNonNull(Screen.rewritten(
                condition,
                part -> part instanceof Expr.Input input
                        ? Objects.requireNonNullElse(
                                known.apply(source.outputs().get(input.index())), part)
                        : null));
    }

    private static Expr ofNoRows(Aggregate aggregate) {
        return aggregate.kind().isCount()
                ? new Expr.LongLiteral(0, ColumnType.BIGINT)
                : new Expr.NullLiteral(aggregate.type());
    }

    private Stream<AlarmRule.Trigger> triggers() {
        return Stream.of(rule.raise(), rule.clear());
    }

    private static List<Expr> with(List<Expr> conditions, Expr another) {
        return Stream.concat(Stream.of(another), conditions.stream()).toList();
    }
}
