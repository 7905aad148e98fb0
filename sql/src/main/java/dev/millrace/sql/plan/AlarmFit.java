package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether an alarm's conditions can be met by the rows that reach it. */
public final class AlarmFit {
    private static final String WITHOUT_THE_TEST =
            "put the alarm on a query or a window without that test, or write RAISE WHEN COUNT(*) > 0 to clear a key in any window that has no row for it";

    private static final Set<Operator> CONNECTIVES = Set.of(Operator.AND, Operator.OR, Operator.NOT);

    private final QueryPlan.Alarm alarm;
    private final QueryPlan source;
    private final AlarmRule.OnCondition rule;
    private final @Nullable RowTraits read;
    private final Screen screen;
    private final Lineage reading;
    private final MissingRow missingRow;

    private AlarmFit(QueryPlan.Alarm alarm, AlarmRule.OnCondition rule, @Nullable RowTraits read) {
        this.alarm = alarm;
        this.rule = rule;
        this.read = read;
        source = alarm.source();
        screen = Screen.of(source, read == null ? null : read.screen());
        reading = Lineage.of(source, read == null ? null : read.lineage());
        missingRow = new MissingRow(alarm, rule, reading, read);
    }

    /** It takes the traits of the alarm's stream, if that is derived. Null for a silence, or a count of what is raised. */
    public static @Nullable AlarmFit of(QueryPlan.Alarm alarm, @Nullable RowTraits read) {
        AlarmRule.OnCondition rule =
                alarm.rule() instanceof AlarmRule.OnRaised ? null : alarm.rule().conditions();
        return rule == null ? null : new AlarmFit(alarm, rule, read);
    }

    /** Why an alarm could not do what it says on rows with these traits, if so. It is the one check of a new alarm, and of an edit under one. */
    public static @Nullable String obstacleTo(QueryPlan.Alarm alarm, @Nullable RowTraits read) {
        AlarmFit fit = of(alarm, read);
        return fit == null
                ? null
                : Stream.<Supplier<@Nullable String>>of(
                                fit::obstacleToMissingRows,
                                fit::obstacleToClearing,
                                fit::obstacleToRaising,
                                fit::obstacleOnWindows,
                                fit::obstacleToFollowingTables)
                        .flatMap(check -> Stream.ofNullable(check.get()))
                        .findFirst()
                        .orElse(null);
    }

    /** The rule of an alarm on a derived stream, with all that the engine must know to judge its empty windows. */
    public AlarmRule ruleOnResults() {
        AlarmRule.EmptyRow emptyRow = missingRow.toJudge();
        boolean watchesFromStart = rule.keyCount() == 0
                && reading.followsClock()
                && (emptyRow != null ? emptyRow.mayRaise() : emptyMayMeet(rule.raise()));
        return emptyRow == null && !watchesFromStart ? rule : new AlarmRule.OnResults(rule, emptyRow, watchesFromStart);
    }

    private @Nullable String obstacleToMissingRows() {
        AlarmRule.EmptyRow planned = AlarmRule.EmptyRow.of(alarm);
        if (missingRow.isInDoubt()) {
            return "a key with no records has no row here, and this alarm could not tell how to judge it, since its condition reads a side of a"
                    + " join that may have had records, or a key that is not in PER; put it on the window, or say what no row means, as in"
                    + " COALESCE(MAX(n), 0) >= 3";
        }
        return planned == null || planned.equals(missingRow.toJudge())
                ? null
                : "it judges a key that has no row as one that had no records, and such a row would now mean something else; replace the alarm"
                        + " too, later in the same request";
    }

    /** A table that is joined under an alarm gives it only plain values, which it cannot look up again. */
    private @Nullable String obstacleToFollowingTables() {
        if (read == null) {
            return null;
        } else if (alarm.rule() instanceof AlarmRule.OnRows && holdsOnJoinedColumns(read.lineage())) {
            return "the countdown of FOR could not follow a table that is joined under this alarm; join the table in the alarm instead, as in"
                    + " ON (SELECT ...) JOIN table USING (key)";
        } else if (emptyMayMeet(rule.clear()) && !emptyMayMeet(rule.raise())) {
            return null;
        }
        List<Expr> keys = KeyCondition.keysOf(alarm);
        List<Expr> own = KeyCondition.conjunctsOf(alarm);
        return read.lineage().demands().stream()
                .filter(demand -> KeyCondition.overKeys(demand, keys, -1) != null
                        && !(keys.isEmpty() && emptyMayMeet(rule.raise()))
                        && !own.contains(demand)
                        && Truth.isPossible(own, List.of(demand)))
                .flatMap(demand -> KeyCondition.lookupsIn(demand, new ArrayList<>()).stream())
                .findFirst()
                .map(
                        lookup -> "table " + lookup.table()
                                + " is joined under this alarm, so a key that it takes out or changes would stay"
                                + " raised; join it in the alarm, with the same WHERE, and take any of its columns in PER from there")
                .orElse(null);
    }

    private boolean holdsOnJoinedColumns(Lineage rows) {
        QueryPlan.Windowed windows = (QueryPlan.Windowed) source;
        return triggers().anyMatch(trigger -> trigger.holdMs() > 0)
                && triggers()
                        .flatMap(trigger -> ValueParts.columnsIn(trigger.condition()))
                        .filter(column -> column.index() >= rule.keyCount())
                        .map(column -> source.outputs().get(column.index()))
                        .anyMatch(output -> {
                            Aggregate aggregate = windows.aggregateIn(output);
                            return rows.readsJoinedColumn(
                                    aggregate != null ? aggregate.argument() : KeyCondition.overRecord(output, source));
                        });
    }

    /** Whether it has a hold that only rows can keep up, so that each window without one would break it. */
    private boolean needsRowsToHold() {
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
    private @Nullable String obstacleOnWindows() {
        if (read == null || alarm.rule() instanceof AlarmRule.OnRows) {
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
                                    : aggregate == null ? new Expr.NullLiteral(output.type()) : aggregate.ofNoRows();
                        }));
    }

    /** The WHERE of an alarm on a stream is in its author's sight, and may be meant to latch it. That only gets a {@link #notice}. */
    private @Nullable String obstacleToClearing() {
        if (!isKeptFromClearing()) {
            return null;
        } else if (screen.testsResults() && !mayClear(passed(), List.of())) {
            return "this alarm could never clear, since a HAVING or WHERE under it leaves out every row that would clear a key; "
                    + WITHOUT_THE_TEST;
        } else if (read == null && mayClearWithin(List.of(), Lineage.of(source, null, Literals.TRUE))) {
            return null;
        }
        return "this alarm could never clear, since no value that reaches it would clear a key: a WHERE, a FILTER or a CASE leaves those out,"
                + " or a count of 0 has no row; test a count, as in COUNT(*) FILTER (WHERE voltage < 207) > 0, or give NULL a value with"
                + " COALESCE";
    }

    /** For one that waits for a value which only a window with no records has, where such a window gives no reading. */
    private @Nullable String obstacleToRaising() {
        List<Expr> raise = List.of(rule.raise().condition());
        return read != null
                        && !emptyMayMeet(rule.raise())
                        && !Truth.isPossible(raise, List.of(), reading.extents()::of)
                        && Truth.isPossible(raise, List.of(), new Extents(this::extentWithEmptyWindows)::of)
                ? "this alarm could never raise, since a key with no records has no row here to meet its condition; put it on the window, or"
                        + " write RAISE WHEN COUNT(*) = 0 to raise a key that has no row"
                : null;
    }

    /** A count may have come through a LEFT JOIN or a sum, which keep no empty value of it. */
    private Extent extentWithEmptyWindows(int column) {
        Extent inRows = reading.at(column).extentOrEmpty();
        return source.outputs().get(column).type() == ColumnType.BIGINT
                ? inRows.or(Extent.of(new Expr.LongLiteral(0, ColumnType.BIGINT)))
                : inRows;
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
        return !mayClearWithin(passed(), reading) && !emptyMayMeet(rule.clear()) && mayClear(List.of(), List.of());
    }

    private List<Expr> passed() {
        return screen.tests().stream().map(Screen.Test::condition).toList();
    }

    private boolean mayClearWithin(List<Expr> met, Lineage values) {
        return Truth.isPossible(
                with(met, rule.clear().condition()), List.of(rule.raise().condition()), values.extents()::of);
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
        AlarmRule.EmptyRow emptyRow = AlarmRule.EmptyRow.of(alarm);
        if (emptyRow != null) {
            return trigger.equals(rule.raise()) ? emptyRow.mayRaise() : emptyRow.mayClear();
        }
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
        return aggregate == null ? null : aggregate.ofNoRows();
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

    private Stream<AlarmRule.Trigger> triggers() {
        return Stream.of(rule.raise(), rule.clear());
    }

    private static List<Expr> with(List<Expr> conditions, Expr another) {
        return Stream.concat(Stream.of(another), conditions.stream()).toList();
    }
}
