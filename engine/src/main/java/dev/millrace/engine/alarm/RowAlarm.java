package dev.millrace.engine.alarm;

import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.Stretches;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Rhythm;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Conditions on rows of results that come at any time. As on records, a reading stands until the key's next one, so a hold can end by its
 * timer alone. A key's rows of one instant are one reading. A mark holds nothing back, and goes on each change whose hold it touches.
 */
public final class RowAlarm extends ConditionAlarm {
    private final int stampColumn;
    private final Readings buffer;
    private final WindowGrid grid;
    private final Stretches marks;
    private final LongPredicate sumsUpPartial;
    private final CloseTimes closeTimes;
    private final DecidingRows decidingRows;
    private final @Nullable KeyFilter filter;
    private final @Nullable JoinedLimits limits;

    private long closedThrough = Long.MIN_VALUE;

    /** The log's time as of which the filter admits every kept key. */
    private long filteredAt = Long.MIN_VALUE;

    /** The same for the readings of its holds. */
    private long joinedAt = Long.MIN_VALUE;

    /** No table can change between the closes of the windows through this end. */
    private long filteredThrough = Long.MIN_VALUE;

    private boolean readsWrongValues;
    private boolean readsPresumedRows;

    /** The end of the latest window whose rows were only presumed. */
    private long presumedAt = Long.MIN_VALUE;

    public RowAlarm(
            QueryPlan.Alarm plan,
            RegisteredQuery query,
            Readings buffer,
            Judge judge,
            @Nullable KeyFilter filter,
            @Nullable JoinedLimits limits,
            Surroundings log) {
        super(((AlarmRule.OnRows) plan.rule()).conditions(), new Changes(buffer.keys, plan.givesReasons()), judge);
        stampColumn = ((AlarmRule.OnRows) plan.rule()).stampColumn();
        this.buffer = buffer;
        this.filter = filter;
        this.limits = limits;
        grid = WindowGrid.of(plan);
        marks = log.marksOf(query);
        long queryId = query.id();
        sumsUpPartial = end -> log.missed().skipsPartialWindow(queryId, end);
        closeTimes = log.closeTimes();
        decidingRows = new DecidingRows(rule, judge);
    }

    @Override
    long timeOf(Readings readings, int row) {
        return isStamped() ? readings.batch.column(stampColumn).longs[row] : readings.end();
    }

    @Override
    long dueAt(KeyState state) {
        return state.since + holdMs(state);
    }

    @Override
    boolean begin(Readings readings) {
        return false;
    }

    /** A record is whole in any window, but a row that sums up a partial one is not. */
    @Override
    public boolean readsPartial(long end) {
        return isStamped() || !sumsUpPartial.test(end);
    }

    @Override
    public void readPartialRows(Leans rows) {
        PartialRows partial = PartialRows.of(rows);
        readsWrongValues = !isStamped() && !partial.leans().areExact();
        readsPresumedRows = partial.arePresumed();
    }

    /** Such a row stands until the key's next, so a wrong one is skipped, and told if it may have mattered. */
    @Override
    public boolean takePartial(Readings readings) {
        if (!readsWrongValues) {
            presumedAt = readsPresumedRows ? readings.end() : presumedAt;
            return take(readings);
        }
        if (IntStream.range(0, readings.count()).anyMatch(row -> judge.meets(rule.raise(), readings, row))) {
            noteMiss();
        }
        return true;
    }

    /** Each key's rows come in the order of their times. */
    @Override
    void take(Readings readings, int row, boolean raises) {
        Key key = readings.key(row);
        if (raises || stateOf(key) != null) {
            keep(key);
            Bytes instant = new ByteWriter()
                    .putRaw(Bytes.of(key.bytes))
                    .putSigned(timeOf(readings, row))
                    .view();
            decidingRows.offer(new Key(instant.toArray()), readings, row, raises);
        }
    }

    @Override
    void finish(long end) {
        long time = closeTimes.of(end);
        takeReadings(time, end);
        if (filter != null) {
            if (!filter.isUnchanged(filteredAt, time)) {
                filter.shutOut(keptKeys(), time).forEach(key -> leave(key, end, Changes.SHUT_OUT));
            }
            filteredAt = time;
        }
        if (filter != null || limits != null) {
            filteredThrough = closeTimes.sameThrough(end);
        }
        holdsOverBy(end)
                .sorted(Comparator.comparingLong(this::dueAt).thenComparing(state -> state.key))
                .toList()
                .forEach(state -> endHold(state, end));
        closedThrough = end;
    }

    /**
     * A new reading was joined as of an earlier time, so it is joined again too. Each hold then rests on the tables as they are at this close,
     * and a replica that has forgotten when it last looked finds nothing more than the others do.
     */
    private void takeReadings(long time, long end) {
        if (limits == null || !limits.hasAllTables()) {
            decidingRows.takeEach(buffer, end, instant -> judgeReading(buffer.key(0), end));
            return;
        }
        if (!limits.isUnchanged(joinedAt, time)) {
            joinHoldsAgain(keysOnHold().stream(), limits, time, end);
        }
        joinedAt = time;
        Set<Key> read = new LinkedHashSet<>();
        decidingRows.takeEach(buffer, end, instant -> {
            Key key = buffer.key(0);
            read.add(key);
            judgeReading(key, end);
        });
        joinHoldsAgain(
                read.stream().flatMap(key -> Stream.ofNullable(stateOf(key))).filter(state -> state.onHold),
                limits,
                time,
                end);
    }

    private Stream<KeyState> holdsOverBy(long end) {
        return Stream.of(raising, clearing)
                .flatMap(onHold -> onHold.stream().takeWhile(state -> endThatPasses(state) <= end));
    }

    private void judgeReading(Key key, long end) {
        long time = timeOf(buffer, 0);
        KeyState before = keep(key);
        if (before.onHold && dueAt(before) < time) {
            endHold(before, end);
        }
        KeyState state = keep(key);
        // Its faults were counted with the block's.
        boolean awaited = isAwaited(state, buffer, 0, judge.uncounted(() -> judge.meets(rule.raise(), buffer, 0)));
        noteMarks(state, end);
        if (state.onHold && !awaited && marks.overlap(grid.startOf(end), end)) {
            noteMiss();
        }
        step(state, awaited, buffer, 0);
        state.holdHasGap &= state.onHold;
        if (state.onHold) {
            state.reading = buffer.copyOf(0);
            recount(state);
        }
    }

    private void endHold(KeyState state, long end) {
        noteMarks(state, end);
        change(state, dueAt(state));
        state.holdHasGap = false;
    }

    private void noteMarks(KeyState state, long end) {
        long from = grid.startOf(end);
        state.holdHasGap |= end == presumedAt || marks.overlap(state.onHold ? Math.min(from, state.since) : from, end);
    }

    @Override
    public void judgeHoldsAgain(Readings block) {
        judgeHoldsAgain(block, closedThrough);
    }

    @Override
    public void clearByHand(Bytes key, long end) {
        leave(new Key(key.toArray()), isStamped() ? grid.startOf(end) : end, Changes.BY_HAND);
    }

    @Override
    public long nextEnd() {
        long due = Stream.of(raising, clearing)
                .filter(onHold -> !onHold.isEmpty())
                .mapToLong(onHold -> endThatPasses(onHold.first()))
                .reduce(followsTables() ? filteredThrough + 1 : NEVER, Math::min);
        return due == NEVER ? NEVER : grid.firstEndAfter(Math.max(closedThrough, due - 1));
    }

    @Override
    public void resumeAt(long time) {
        closedThrough = Math.max(closedThrough, time);
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + decidingRows.retainedBytes();
    }

    @Override
    void writeOwn(ByteWriter out) {
        out.putSigned(filteredThrough);
    }

    @Override
    void readOwn(ByteReader in) {
        filteredThrough = in.getSigned();
    }

    /** No window that ends at or after this can be followed by a reading that breaks the key's hold. */
    private long endThatPasses(KeyState state) {
        return dueAt(state) + (isStamped() ? 1 : 0);
    }

    private boolean followsTables() {
        return (filter != null && keyCount() > 0) || (limits != null && !(raising.isEmpty() && clearing.isEmpty()));
    }

    private boolean isStamped() {
        return stampColumn != Rhythm.NO_STAMP;
    }
}
