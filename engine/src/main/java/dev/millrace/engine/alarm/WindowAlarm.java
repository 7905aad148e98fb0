package dev.millrace.engine.alarm;

import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.alarm.WindowReading.Part;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.Stretches;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ResultValues;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Conditions on a window's aggregates, which are a reading at the window's end. A window with no rows for a key is a reading too,
 * whose counts are 0. Where a gap could explain a verdict, the key stays as it is, and its hold stands still.
 *
 * <p>Under the old rules it is shown only the windows that have rows and no gap, and any other breaks a hold.
 */
public final class WindowAlarm extends ConditionAlarm {
    private static final long DAY_MS = 86_400_000;
    private static final long AWAKE_KEY_WORK = 50;
    private static final long EMPTY_WINDOW_WORK = 150;

    private final Surroundings log;
    private final long queryId;
    private final Stretches gaps;
    private final Stretches marks;
    private final Stretches delays;
    private final boolean slidesByLocalDays;
    private final boolean onArrival;

    /** Nothing says which way a marked result leans, so its mark could explain any verdict. */
    private final boolean onResults;

    private final Readings buffer;
    private final WindowGrid grid;
    private final WindowReading shape;
    private final Turns raiseTurns;
    private final Turns clearTurns;
    private final long completeFrom;
    private final @Nullable KeyFilter filter;

    /** Null unless a window may have several rows for a key. */
    private final @Nullable DecidingRows decidingRows;

    /** Only a condition that reads a count can be met by an empty window. */
    private final boolean raiseCounts;

    private final boolean clearCounts;

    /** Whether one empty window may be judged differently from the last. */
    private final boolean readsBounds;

    /** Whether an empty window may raise a key, so that quiet ones must be kept. */
    private final boolean keepsQuietKeys;

    /** The keys that an empty window could change. While there are none, such windows are skipped. */
    private final Set<KeyState> awake = new LinkedHashSet<>();

    /** The next window to close, with or without rows, ends after this. */
    private long wakesAfter = Long.MIN_VALUE;

    /** The log's time as of which the filter admits every kept key. */
    private long filteredAt = Long.MIN_VALUE;

    /** The keys of the block in hand that the filter shuts out, once that has been asked. */
    private @Nullable Set<Key> shutOut;

    public WindowAlarm(
            QueryPlan.Alarm plan,
            RegisteredQuery query,
            Readings buffer,
            Judge judge,
            @Nullable KeyFilter filter,
            Surroundings log) {
        super((AlarmRule.OnCondition) plan.rule(), new Changes(buffer.keys, plan.givesReasons()), judge);
        QueryPlan.Windowed windows = (QueryPlan.Windowed) plan.source();
        this.log = log;
        queryId = query.id();
        gaps = log.gapsOf(queryId);
        marks = log.marksOf(query);
        delays = log.delaysOf(query);
        Watermark watermark = windows.timing().watermark();
        slidesByLocalDays = windows.timing().zone() != null && windows.slideMs() >= DAY_MS;
        onArrival = watermark == null;
        onResults = watermark != null && watermark.isDerived();
        this.buffer = buffer;
        grid = WindowGrid.of(plan);
        shape = new WindowReading(windows, rule.keyCount());
        raiseTurns = new Turns(rule.raise().condition(), shape::isBent);
        clearTurns = new Turns(rule.clear().condition(), shape::isBent);
        completeFrom = query.completeFrom();
        decidingRows = plan.judgesRows() ? new DecidingRows(rule, judge) : null;
        raiseCounts = shape.reads(rule.raise().condition(), Part.COUNT);
        clearCounts = shape.reads(rule.clear().condition(), Part.COUNT);
        readsBounds = Stream.of(rule.raise().condition(), rule.clear().condition())
                .anyMatch(condition -> shape.reads(condition, Part.START) || shape.reads(condition, Part.END));
        keepsQuietKeys = raiseCounts && emptyWindowMayRaise();
        // With no key, it watches for a lack of rows in the whole stream, whatever the tables hold.
        this.filter = keepsQuietKeys && rule.keyCount() == 0 ? null : filter;
        if (keepsQuietKeys && rule.keyCount() == 0 && onArrival) {
            keep(new Key(new byte[0]));
            wakesAfter = query.startsAt();
        }
    }

    @Override
    long timeOf(Readings readings, int row) {
        return readings.end();
    }

    @Override
    long dueAt(KeyState state) {
        long holdMs = holdMs(state);
        if (slidesByLocalDays && log.rules().appliesToClose(Edition.EIGHTH, state.latest)) {
            // Its windows end whole days apart, and each counts as one whatever its length.
            holdMs += Math.floorMod(-holdMs, DAY_MS) - DAY_MS / 2;
        }
        return state.since + holdMs + state.pausedMs;
    }

    @Override
    boolean begin(Readings readings) {
        shutOut = null;
        return false;
    }

    @Override
    boolean wantsQuietKeys(Readings readings) {
        return keepsQuietKeys && log.rules().appliesToClose(Edition.SECOND, readings.end());
    }

    @Override
    void take(Readings readings, int row, boolean raises) {
        Key key = readings.key(row);
        if (!isShutOut(readings, key) && (raises || wantsQuietKeys(readings) || stateOf(key) != null)) {
            KeyState state = keep(key);
            state.heardAt = readings.end();
            if (decidingRows == null) {
                judgeWindow(state, readings, row, false);
            } else {
                decidingRows.offer(key, readings, row, raises);
            }
        }
    }

    @Override
    public boolean readsPartial(long end) {
        return keepsQuietKeys && log.rules().appliesToClose(Edition.EIGHTH, end);
    }

    /** It is not judged, but its keys are watched from now on. */
    @Override
    public boolean takePartial(Readings readings) {
        shutOut = null;
        for (int row = 0; row < readings.count(); row++) {
            Key key = readings.key(row);
            if (!isShutOut(readings, key)) {
                keep(key);
            }
        }
        return true;
    }

    @Override
    void finish(long end) {
        if (decidingRows != null) {
            decidingRows.takeEach(buffer, end, key -> judgeWindow(keep(key), buffer, 0, false));
        }
        boolean newRules = log.rules().appliesToClose(Edition.SECOND, end);
        if (newRules && filter != null) {
            long time = log.closeTimes().of(end);
            if (!filter.isUnchanged(filteredAt, time)) {
                filter.shutOut(keptKeys(), time).forEach(key -> leave(key, end, Changes.SHUT_OUT));
            }
            filteredAt = time;
        }
        int awakeCount = awake.size();
        judge.effort.spend(AWAKE_KEY_WORK * awakeCount);
        List<KeyState> unheard = awake.stream()
                .filter(state -> state.heardAt != end)
                .sorted(Comparator.comparing(state -> state.key))
                .toList();
        boolean judged = newRules && grid.startOf(end) >= completeFrom;
        for (KeyState state : unheard) {
            if (judged) {
                judgeEmptyWindow(state, end);
            } else {
                breakHold(state);
            }
        }
        List.copyOf(awake).forEach(state -> settle(state, end, judged));
        wakesAfter = awake.isEmpty()
                ? log.closeTimes().sameThrough(end)
                // The windows that end inside an outage would all be judged alike.
                : Math.max(end, grid.lastEndAtOrBefore(log.outages().endOfGapAt(end)) - 1);
        if (judged && !awake.isEmpty() && unheard.size() == awakeCount) {
            wakesAfter = Math.max(wakesAfter, lastInDoubt(end) - 1);
        } else if (!judged && readsPartial(end)) {
            wakesAfter = Math.max(wakesAfter, grid.lastPartialEnd(completeFrom));
        }
    }

    /**
     * The last of the windows now closing that have a gap, if this one has and all between. Being empty, they leave every key as it is,
     * and judging the last does all that judging each would.
     */
    private long lastInDoubt(long end) {
        long through = grid.lastEndAtOrBefore(log.closeTimes().closingThrough());
        if (through <= end || !log.gaps().of(queryId).overlap(grid.startOf(end), end)) {
            return end;
        }
        long last = Math.min(
                through,
                grid.lastEndHolding(Math.min(through, log.gaps().of(queryId).endOfLastBefore(end)) - 1));
        return filter == null || filter.isUnchanged(filteredAt, log.closeTimes().of(last)) ? last : end;
    }

    /** The key is kept, so that an empty window can raise it again. Under the old rules, this window could not. */
    @Override
    public void clearByHand(Bytes key, long end) {
        Key cleared = new Key(key.toArray());
        leave(cleared, end, Changes.BY_HAND);
        KeyState state = keep(cleared);
        if (!log.rules().appliesToClose(Edition.THIRD, end)) {
            state.heardAt = end;
        }
    }

    @Override
    public long nextEnd() {
        boolean idle = awake.isEmpty() && (filter == null || keyCount() == 0);
        return idle || log.rules().time(Edition.SECOND) == RuleChange.NOT_YET
                ? NEVER
                : grid.firstEndAfter(Math.max(wakesAfter, log.rules().time(Edition.SECOND)));
    }

    @Override
    public void resumeAt(long time) {
        wakesAfter = Math.max(wakesAfter, time);
    }

    @Override
    public int heldBack() {
        return (int) awake.stream().filter(state -> state.heldBack).count();
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + (decidingRows == null ? 0 : decidingRows.retainedBytes());
    }

    @Override
    public RaisedNow raised() {
        return super.raised().holdingBack(heldBack());
    }

    @Override
    KeyState keep(Key key) {
        KeyState state = super.keep(key);
        awake.add(state);
        return state;
    }

    @Override
    void forget(KeyState state) {
        super.forget(state);
        awake.remove(state);
    }

    /** That waits for {@link #settle}. */
    @Override
    void forgetIfQuiet(KeyState state) {}

    @Override
    void writeOwn(ByteWriter out) {
        out.putSigned(wakesAfter);
    }

    @Override
    void readOwn(ByteReader in) {
        wakesAfter = in.getSigned();
    }

    private void judgeEmptyWindow(KeyState state, long end) {
        judge.effort.spend(EMPTY_WINDOW_WORK);
        ByteWriter row = new ByteWriter();
        buffer.keys.writeValues(state.key.bytes, row);
        showEmpty(row, grid.startOf(end), end);
        judgeWindow(state, buffer, 0, true);
        // Such a fault belongs to no record, and how often a key is judged so depends on restarts.
        judge.takeFaults();
    }

    private void judgeWindow(KeyState state, Readings readings, int row, boolean empty) {
        long end = readings.end();
        long start = grid.startOf(end);
        // Half a slide to spare, since a day in a time zone may have 25 hours.
        if (state.onHold
                && !log.rules().appliesToClose(Edition.SECOND, state.latest)
                && state.latest + grid.slideMs() + grid.slideMs() / 2 < end) {
            breakHold(state);
        }
        BooleanSupplier verdict = () -> {
            // Its faults were counted with the block's.
            boolean raises = (raiseCounts || !empty) && judge.uncounted(() -> judge.meets(rule.raise(), readings, row));
            return state.isRaised()
                    ? !raises && (clearCounts || !empty) && judge.meets(rule.clear(), readings, row)
                    : raises;
        };
        boolean awaited = verdict.getAsBoolean();
        boolean gap = gaps.overlap(start, end);
        boolean marked = gap || delays.overlap(start, end);
        boolean isFifth = log.rules().appliesToClose(Edition.FIFTH, end);
        boolean wouldBreak = isFifth && (onArrival || onResults) && state.onHold && !awaited;
        boolean surplus = log.outages().endOfGapAt(start) > start || (wouldBreak && delays.overlap(start, end));
        BooleanSupplier isExplained = () -> (isFifth && awaited)
                ? !isSure(state, readings, row, surplus)
                : shape.gapCouldExplain(
                        readings, row, surplus, log.rules().appliesToClose(Edition.SIXTH, end), verdict);
        // A mere delay keeps no key from changing, since a greedy producer can cause one.
        boolean doubtful =
                (gap || (marked && wouldBreak)) && (empty || (onResults && wouldBreak) || judge.uncounted(isExplained));
        boolean followsMark = state.heldBack || (onArrival && marks.overlap(start - grid.slideMs(), end));
        state.heldBack = doubtful && awaited;
        state.holdHasGap = marks.overlap(start, end) || (state.onHold && state.holdHasGap);
        if (!doubtful) {
            if (wouldBreak && (state.holdHasGap || state.beganLate)) {
                noteMiss();
            }
            boolean wasOnHold = state.onHold;
            step(state, awaited, readings, row);
            if (isFifth && !wasOnHold && state.onHold) {
                state.beganLate = followsMark;
            }
        } else if (state.onHold) {
            state.pausedMs += end - state.latest;
            state.latest = end;
        }
    }

    /** Whether the key's awaited verdict stands, whatever a gap did to the window. */
    private boolean isSure(KeyState state, Readings readings, int row, boolean surplus) {
        if (log.rules().appliesToClose(Edition.SIXTH, readings.end())) {
            Expr raises = rule.raise().condition();
            Expr clears = new Expr.Call(
                    Operator.CASE,
                    List.of(raises, BentValues.FALSE, rule.clear().condition()),
                    ColumnType.BOOLEAN);
            boolean isSeventh = log.rules().appliesToClose(Edition.SEVENTH, readings.end());
            return shape.staysTrue(state.isRaised() ? clears : raises, readings, row, surplus, isSeventh, judge);
        }
        Predicate<Expr> meets = condition -> judge.meets(condition, readings, row);
        return state.isRaised()
                ? shape.stays(raiseTurns, Turns.Holds.NEVER, readings, row, surplus, meets)
                        && shape.stays(clearTurns, Turns.Holds.ALWAYS, readings, row, surplus, meets)
                : shape.stays(raiseTurns, Turns.Holds.ALWAYS, readings, row, surplus, meets);
    }

    /** Forgets a quiet key, and lets a raised one sleep, once empty windows can do nothing more to it. */
    private void settle(KeyState state, long end, boolean judged) {
        if (state.onHold || state.heldBack) {
            return;
        }
        boolean mayDiffer = readsBounds && (state.isRaised() ? clearCounts : raiseCounts);
        boolean spent = judged && state.heardAt != end && !mayDiffer && !gaps.overlap(grid.startOf(end), end);
        if (state.isRaised()) {
            if (spent) {
                awake.remove(state);
            }
        } else if (!keepsQuietKeys || (rule.keyCount() > 0 && (spent || (!judged && !readsPartial(end))))) {
            forget(state);
        }
    }

    /** A sliding window keeps a key's rows for a while after a table has shut it out. */
    private boolean isShutOut(Readings readings, Key key) {
        if (filter == null || !log.rules().appliesToClose(Edition.SECOND, readings.end())) {
            return false;
        }
        if (shutOut == null) {
            List<Key> all =
                    IntStream.range(0, readings.count()).mapToObj(readings::key).toList();
            shutOut = Set.copyOf(filter.shutOut(all, log.closeTimes().of(readings.end())));
        }
        return shutOut.contains(key);
    }

    private boolean emptyWindowMayRaise() {
        if (readsBounds || shape.reads(rule.raise().condition(), Part.KEY)) {
            return true;
        }
        ByteWriter row = new ByteWriter();
        IntStream.range(0, rule.keyCount()).forEach(column -> row.putByte(ResultValues.NULL));
        showEmpty(row, 0, 0);
        return judge.mayMeet(rule.raise().condition(), buffer.batch);
    }

    private void showEmpty(ByteWriter key, long start, long end) {
        shape.writeEmpty(start, end, key);
        buffer.begin(end);
        buffer.add(new ByteReader(key.view()));
    }
}
