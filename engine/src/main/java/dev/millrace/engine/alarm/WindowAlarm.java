package dev.millrace.engine.alarm;

import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.Stretches;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level2;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.QueryPlan;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Conditions on a window's aggregates, which are a reading at the window's end. A window with no rows for a key is a reading too,
 * whose counts are 0. Where a gap, or the rows that a partial window lacks, could explain a verdict, the key stays as it is, and its hold stands still.
 *
 * <p>Under the old rules it is shown only the windows that have rows and no gap, and any other breaks a hold.
 */
public final class WindowAlarm extends ConditionAlarm {
    private static final long DAY_MS = 86_400_000;
    private static final Key NO_KEY = new Key(new byte[0]);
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
    private final QueryPlan.Windowed windows;
    private final IncompleteWindows verdicts;
    private final EarlierTrials trials;
    private final long completeFrom;
    private final @Nullable KeyFilter tables;

    /** Null unless a window may have several rows for a key. */
    private final @Nullable DecidingRows decidingRows;

    private final EmptyReadings emptyReadings;
    private final EmptyWindows empties;
    private final EmptyWindows earlierEmpties;

    /** With no key, on {@code accepted_at}, it watches for a lack of rows even if none ever came. */
    private final boolean watchesFromStart;

    /** The same under a watermark that follows the clock, from its first whole window under the ninth edition. */
    private final boolean watchesByClock;

    /** On {@code accepted_at}, no gap before this concerns it. */
    private final long startsAt;

    /** The keys that an empty window could change. While there are none, such windows are skipped. */
    private final Set<KeyState> awake = new LinkedHashSet<>();

    /** The next window to close, with or without rows, ends after this. */
    private long wakesAfter = Long.MIN_VALUE;

    /** Every window through this end has been judged. */
    private long judgedThrough;

    /** The log's time as of which the filter admits every kept key. */
    private long filteredAt = Long.MIN_VALUE;

    /** The keys of the block in hand that the filter shuts out, once that has been asked. */
    private @Nullable Set<Key> shutOut;

    /** Whether its partial windows hold rows of an input's partial windows. */
    private boolean readsPartialRows;

    public WindowAlarm(
            QueryPlan.Alarm plan,
            RegisteredQuery query,
            Readings buffer,
            Judge judge,
            @Nullable KeyFilter filter,
            Surroundings log) {
        super((AlarmRule.OnCondition) plan.rule().plain(), new Changes(buffer.keys, plan.givesReasons()), judge);
        windows = (QueryPlan.Windowed) plan.source();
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
        WindowReading shape = new WindowReading(windows, rule.keyCount());
        verdicts = new IncompleteWindows(plan, filter, judge);
        trials = new EarlierTrials(plan, shape, judge, log.rules());
        completeFrom = query.completeFrom();
        decidingRows = plan.judgesRows() ? new DecidingRows(rule, judge) : null;
        startsAt = query.startsAt();
        emptyReadings = new EmptyReadings(plan, buffer, shape, judge);
        earlierEmpties = EarlierEmptyWindows.of(rule, shape, emptyReadings::mayMeet);
        empties = plan.judgesRows()
                ? EmptyWindows.of(AlarmRule.EmptyRow.of(plan), rule, shape)
                : EmptyWindows.of(rule, shape, emptyReadings::mayMeet);
        tables = filter;
        watchesFromStart =
                (empties.keepsQuietKeys() || earlierEmpties.keepsQuietKeys()) && rule.keyCount() == 0 && onArrival;
        boolean followsClock = plan.rule() instanceof AlarmRule.OnResults results
                ? results.watchesFromStart()
                : watermark != null && !watermark.followsData();
        watchesByClock = empties.keepsQuietKeys() && rule.keyCount() == 0 && followsClock;
        if (watchesFromStart) {
            keep(NO_KEY);
            wakesAfter = startsAt;
        }
    }

    @Override
    public void readPartialRows(Leans rows) {
        readsPartialRows = true;
        verdicts.readPartialRows(PartialRows.of(rows));
        trials.readPartialRows(rows.through(windows));
    }

    @Override
    long timeOf(Readings readings, int row) {
        return readings.end();
    }

    @Override
    long dueAt(KeyState state) {
        long holdMs = holdMs(state);
        if (slidesByLocalDays && log.rules().appliesToClose(Level8.COUNTDOWNS_COUNT_LOCAL_DAYS, state.latest)) {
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
        return emptiesAt(readings.end()).keepsQuietKeys()
                && log.rules().appliesToClose(Level2.QUIET_KEYS_ARE_JUDGED, readings.end());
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
        return judgesPartial(end) || watchesKeysOfPartial(end);
    }

    /** If it is not judged, its keys are still watched from now on. */
    @Override
    public boolean takePartial(Readings readings) {
        if (judgesPartial(readings.end())) {
            return take(readings);
        }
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
        boolean newRules = log.rules().appliesToClose(Level2.QUIET_KEYS_ARE_JUDGED, end);
        if (end >= wakesAllAt()) {
            keptKeys().forEach(this::keep);
        }
        if (end >= beginsToWatchAt()) {
            keep(NO_KEY);
        }
        judgedThrough = end;
        KeyFilter filter = filterAt(end);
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
        if (watchesFromStart && keyCount() == 0 && !judgesEveryCondition(end)) {
            keep(NO_KEY);
        }
        wakesAfter = awake.isEmpty()
                ? log.closeTimes().sameThrough(end)
                // The windows that end inside an outage would all be judged alike.
                : Math.max(end, grid.lastEndAtOrBefore(log.outages().endOfGapAt(end)) - 1);
        if (judged && !awake.isEmpty() && unheard.size() == awakeCount) {
            wakesAfter = Math.max(wakesAfter, lastInDoubt(end) - 1);
        } else if (!judged && watchesKeysOfPartial(end) && !hasKeysToFollow(end)) {
            wakesAfter = Math.max(wakesAfter, grid.lastPartialEnd(completeFrom));
        }
    }

    /** Whether an empty partial window could break a hold, or a table could clear a key in one. */
    private boolean hasKeysToFollow(long end) {
        return judgesPartial(end)
                && awake.stream().anyMatch(state -> state.onHold || (state.isRaised() && tables != null));
    }

    /** The first window under the ninth edition, if it is still to come and may clear keys that have fallen asleep. */
    private long wakesAllAt() {
        long from = log.rules().time(Level9.EMPTY_WINDOWS_MEET_ANY_CONDITION);
        if (from < judgedThrough || from == RuleChange.NOT_YET || !empties.mayClear() || earlierEmpties.mayClear()) {
            return NEVER;
        }
        return keyCount() == 0 ? NEVER : grid.firstEndAfter(from);
    }

    /** The first window that it judges for a lack of rows, if none has come. */
    private long beginsToWatchAt() {
        long from = log.rules().time(Level9.KEYLESS_ALARMS_WATCH_FROM_THEIR_START);
        return !watchesByClock || keyCount() > 0 || from == RuleChange.NOT_YET
                ? NEVER
                : grid.firstEndAfter(Math.max(Math.max(from, judgedThrough), grid.lastPartialEnd(completeFrom)));
    }

    private EmptyWindows emptiesAt(long end) {
        return judgesEveryCondition(end) ? empties : earlierEmpties;
    }

    /** In an empty window, whether or not it reads a count. */
    private boolean judgesEveryCondition(long end) {
        return log.rules().appliesToClose(Level9.EMPTY_WINDOWS_MEET_ANY_CONDITION, end);
    }

    private boolean judgesPartial(long end) {
        return Surroundings.judgesPartialWindows(log.rules(), end)
                && !log.missed().skipsPartialWindow(queryId, end);
    }

    private boolean watchesKeysOfPartial(long end) {
        return emptiesAt(end).keepsQuietKeys()
                && log.rules().appliesToClose(Level8.KEYS_OF_PARTIAL_WINDOWS_ARE_WATCHED, end);
    }

    /** With no key, an alarm on a lack of rows watches the whole stream, whatever the tables hold. */
    private @Nullable KeyFilter filterAt(long end) {
        return rule.keyCount() == 0 && emptiesAt(end).keepsQuietKeys() ? null : tables;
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
        KeyFilter filter = filterAt(end);
        return filter == null || filter.isUnchanged(filteredAt, log.closeTimes().of(last)) ? last : end;
    }

    /** The key is kept, so that an empty window can raise it again. Under the old rules, this window could not. */
    @Override
    public void clearByHand(Bytes key, long end) {
        Key cleared = new Key(key.toArray());
        leave(cleared, end, Changes.BY_HAND);
        KeyState state = keep(cleared);
        if (!log.rules().appliesToClose(Level3.A_CLEAR_BY_HAND_IS_NO_READING, end)) {
            state.heardAt = end;
        }
    }

    @Override
    public long nextEnd() {
        boolean idle = awake.isEmpty() && (keyCount() == 0 || filterAt(judgedThrough) == null);
        long next = idle || log.rules().time(Level2.QUIET_KEYS_ARE_JUDGED) == RuleChange.NOT_YET
                ? NEVER
                : grid.firstEndAfter(Math.max(wakesAfter, log.rules().time(Level2.QUIET_KEYS_ARE_JUDGED)));
        return Math.min(next, Math.min(wakesAllAt(), beginsToWatchAt()));
    }

    @Override
    public void resumeAt(long time) {
        wakesAfter = Math.max(wakesAfter, time);
        judgedThrough = Math.max(judgedThrough, time);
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
        emptyReadings.show(state.key, grid.startOf(end), end);
        judgeWindow(state, buffer, 0, true);
        // Such a fault belongs to no record, and how often a key is judged so depends on restarts.
        judge.takeFaults();
    }

    private void judgeWindow(KeyState state, Readings readings, int row, boolean empty) {
        long end = readings.end();
        long start = grid.startOf(end);
        // Half a slide to spare, since a day in a time zone may have 25 hours.
        if (state.onHold
                && !log.rules().appliesToClose(Level2.QUIET_KEYS_ARE_JUDGED, state.latest)
                && state.latest + grid.slideMs() + grid.slideMs() / 2 < end) {
            breakHold(state);
        }
        EmptyWindows whenEmpty = emptiesAt(end);
        BooleanSupplier verdict = () -> {
            // Its faults were counted with the block's.
            boolean raises =
                    (whenEmpty.mayRaise() || !empty) && judge.uncounted(() -> judge.meets(rule.raise(), readings, row));
            return state.isRaised()
                    ? !raises && (whenEmpty.mayClear() || !empty) && judge.meets(rule.clear(), readings, row)
                    : raises;
        };
        boolean awaited = verdict.getAsBoolean();
        boolean isPartial = start < completeFrom;
        long from = isPartial ? Math.max(start, startsAt) : start;
        boolean gap = gaps.overlap(from, end);
        boolean marked = gap || delays.overlap(from, end);
        boolean keepsCountdowns = log.rules().appliesToClose(Level5.MARKED_WINDOWS_BREAK_NO_COUNTDOWN, end);
        boolean wouldBreak = keepsCountdowns && (onArrival || onResults) && state.onHold && !awaited;
        boolean surplus = log.outages().endOfGapAt(start) > start || (wouldBreak && delays.overlap(from, end));
        boolean hasBounds = log.rules().appliesToClose(Level10.INCOMPLETE_WINDOWS_ARE_BOUNDED, end);
        Trust trust;
        // A mere delay keeps no key from changing, since a greedy producer can cause one.
        if (!(gap || isPartial || (marked && wouldBreak))) {
            trust = Trust.CERTAIN;
        } else if (empty || (onResults && wouldBreak && marked)) {
            trust = Trust.NONE;
        } else if (hasBounds && !awaited && !state.onHold) {
            trust = Trust.PRESUMED;
        } else {
            trust = judge.uncounted(() -> hasBounds
                    ? verdicts.trustIn(state, awaited, readings, row, isPartial, surplus)
                    : trials.trustIn(state, awaited, verdict, readings, row, isPartial, surplus));
        }
        boolean doubtful = trust == Trust.NONE;
        boolean followsMark =
                state.heldBack || (onArrival && marks.overlap(isPartial ? from : start - grid.slideMs(), end));
        state.heldBack = doubtful && awaited && gap;
        state.holdHasGap = marks.overlap(from, end) || (state.onHold && state.holdHasGap);
        // A hold that stands still might have been broken.
        if (isPartial && (doubtful ? hasBounds && state.onHold : awaited && trust == Trust.PRESUMED)) {
            state.holdHasGap = true;
        }
        if (isPartial && readsPartialRows && awaited && doubtful) {
            noteMiss();
        }
        if (!doubtful) {
            if (wouldBreak && (state.holdHasGap || state.beganLate)) {
                noteMiss();
            }
            boolean wasOnHold = state.onHold;
            step(state, awaited, readings, row);
            if (keepsCountdowns && !wasOnHold && state.onHold) {
                state.beganLate = followsMark;
            }
        } else if (state.onHold) {
            state.pausedMs += end - state.latest;
            state.latest = end;
        }
    }

    /** Forgets a quiet key, and lets a raised one sleep, once empty windows can do nothing more to it. */
    private void settle(KeyState state, long end, boolean judged) {
        if (state.onHold || state.heldBack) {
            return;
        }
        EmptyWindows whenEmpty = emptiesAt(end);
        boolean mayDiffer = whenEmpty.readsBounds() && (state.isRaised() ? whenEmpty.mayClear() : whenEmpty.mayRaise());
        boolean spent = judged && state.heardAt != end && !mayDiffer && !gaps.overlap(grid.startOf(end), end);
        if (state.isRaised()) {
            if (spent) {
                awake.remove(state);
            }
        } else if (!whenEmpty.keepsQuietKeys()
                || (rule.keyCount() > 0 && (spent || (!judged && !watchesKeysOfPartial(end))))) {
            forget(state);
        }
    }

    /** A sliding window keeps a key's rows for a while after a table has shut it out. */
    private boolean isShutOut(Readings readings, Key key) {
        KeyFilter filter = filterAt(readings.end());
        if (filter == null || !log.rules().appliesToClose(Level2.KEYS_LEAVE_WITH_THEIR_TABLE_ROWS, readings.end())) {
            return false;
        }
        if (shutOut == null) {
            List<Key> all =
                    IntStream.range(0, readings.count()).mapToObj(readings::key).toList();
            shutOut = Set.copyOf(filter.shutOut(all, log.closeTimes().of(readings.end())));
        }
        return shutOut.contains(key);
    }
}
