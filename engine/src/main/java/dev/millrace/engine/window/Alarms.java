package dev.millrace.engine.window;

import dev.millrace.engine.FollowedTable;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.Changes;
import dev.millrace.engine.alarm.Handling;
import dev.millrace.engine.alarm.JoinedLimits;
import dev.millrace.engine.alarm.KeyFilter;
import dev.millrace.engine.alarm.Leans;
import dev.millrace.engine.alarm.Outages;
import dev.millrace.engine.alarm.Readings;
import dev.millrace.engine.alarm.Surroundings;
import dev.millrace.engine.pattern.PatternWorkspace;
import dev.millrace.engine.sequence.LatestRows;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.rules.Level2;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmAction;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A shard's alarms. It feeds them their sources' rows, wakes them for their timers, and gives out their changes. */
final class Alarms {
    /** The states are, for each alarm that has keys: its id, then the length and bytes of its state. Its {@link Handling} is a further entry */
    record Saved(List<Gap> outages, Bytes states) {}

    /** A unit of work is a group read. Readings are judged as vectors, and most of them change nothing. */
    private static final int READINGS_IN_A_UNIT = 4;

    // In the units of an effort.
    private static final long READING_WORK = 10;
    private static final long CLOSING_WORK = 300;
    private static final long HANDLED_KEY_WORK = 200;

    final Outages outages = new Outages();
    final Rosters rosters = new Rosters(this::attempt);
    private final Results results;
    private final AlarmOutput output;
    private final StreamClocks clocks = new StreamClocks();
    private final Map<Long, StandingAlarm> byId = new TreeMap<>();
    private final TreeSet<StandingAlarm> byTimer =
            new TreeSet<>(Comparator.<StandingAlarm>comparingLong(alarm -> alarm.timerEnd)
                    .thenComparingLong(alarm -> alarm.query.id));
    private final Set<Long> holdingBack = new TreeSet<>();
    private final List<StandingAlarm> toClose = new ArrayList<>();
    private final List<StandingAlarm> readers = new ArrayList<>();

    /** Whether a mark has come that the timers do not know of. A tick may bring one for each stream. */
    private boolean hasNewMarks;

    /** Every result through this time had been given when the last mark came. */
    private long markedAfter = Long.MIN_VALUE;

    /** Made for the first alarm, since most shards never have one. */
    private @Nullable AlarmMaker maker;

    private @Nullable PatternWorkspace patternSpace;

    Alarms(Results results) {
        this.results = results;
        output = new AlarmOutput(results, clocks);
    }

    void add(StandingQuery query, RegisteredQuery registered, QueryPlan.Alarm plan) {
        StreamClocks.Clock stream = clocks.of(registered.streamId());
        KeyFilter filter = maker().filterFor(plan);
        JoinedLimits limits = maker().limitsFor(plan);
        StandingAlarm alarm = new StandingAlarm(
                query,
                maker().make(
                                plan,
                                registered,
                                filter,
                                limits,
                                stream.moves(),
                                end -> output.holdsRowsUpAt(registered.streamId(), end)),
                maker().readingsFor(plan),
                filter,
                plan,
                registered);
        alarm.limits = limits;
        query.alarm = alarm;
        byId.put(query.id, alarm);
        AlarmRule.Measured measured = plan.rule().measured();
        if (measured != null) {
            stream.alarms().add(alarm);
            if (!measured.watermark().isDerived()) {
                alarm.blindness = new Blindness(stream.unawaited(), outages, results.rules, registered.startsAt());
            }
        }
        if (plan.source() instanceof QueryPlan.Windowed windows
                && windows.timing().watermark() == null) {
            alarm.doubted = new DoubtedWindows(registered, query.grid, results, outages);
        }
        if (AlarmRule.Roster.of(plan) != null) {
            rosters.add(alarm);
        }
        resetTimer(alarm);
    }

    /** The keys go over as they would through a checkpoint. */
    void changeRule(long queryId, QueryPlan.Alarm plan, boolean keepsHolds, long closedThrough) {
        StandingAlarm alarm = byId.get(queryId);
        if (alarm != null) {
            attempt(alarm, () -> changeRule(alarm, plan, keepsHolds, closedThrough));
        }
    }

    private void changeRule(StandingAlarm alarm, QueryPlan.Alarm plan, boolean keepsHolds, long closedThrough) {
        spend(HANDLED_KEY_WORK * alarm.keys.keyCount());
        StreamClocks.Clock stream = clocks.of(alarm.streamId);
        Alarm keys = maker().make(
                        plan,
                        alarm.registered,
                        alarm.filter,
                        alarm.limits,
                        stream.moves(),
                        end -> output.holdsRowsUpAt(alarm.streamId, end));
        if (alarm.keys.keyCount() > 0) {
            ByteWriter state = new ByteWriter();
            alarm.keys.write(state);
            keys.read(new ByteReader(state.view()));
        }
        keys.resumeAt(closedThrough);
        if (keepsHolds) {
            keys.judgeHoldsAgain(alarm.readings);
            alarm.readings.release();
        } else {
            keys.breakHolds();
        }
        alarm.follow(plan, keys);
        noteState(alarm);
    }

    void add(StandingQuery query, RegisteredQuery registered, QueryPlan.Sequence plan) {
        add(query, registered, plan, plan.keyCount(), maker().make(plan, registered));
    }

    void add(StandingQuery query, RegisteredQuery registered, QueryPlan.Latest plan) {
        add(query, registered, plan, plan.keyCount(), maker().make(plan));
    }

    void add(
            StandingQuery query, RegisteredQuery registered, QueryPlan.Matches plan, long acceptedFrom, KeyRange keys) {
        PatternState fold = (PatternState) query.fold;
        add(
                query,
                registered,
                plan,
                0,
                fold.add(
                        query,
                        plan,
                        acceptedFrom,
                        maker().doubtsOf(registered, plan, false),
                        keys,
                        patternSpace(),
                        results));
    }

    private void add(StandingQuery query, RegisteredQuery registered, QueryPlan plan, int keyCount, Alarm keys) {
        query.alarm =
                new StandingAlarm(query, keys, maker().readingsFor(plan.source(), keyCount), null, plan, registered);
        byId.put(query.id, query.alarm);
    }

    void useWatermark(long queryId, Watermark watermark) {
        StandingAlarm alarm = byId.get(queryId);
        if (alarm != null && alarm.keys instanceof LatestRows rows) {
            rows.useWatermark(watermark, clocks.of(alarm.streamId).moves());
        }
    }

    /** A key is cleared in the alarm's next result. */
    void handle(long queryId, AlarmAction action, long time, long closedThrough) {
        StandingAlarm alarm = byId.get(queryId);
        if (alarm != null) {
            attempt(alarm, () -> handle(alarm, action, time, closedThrough));
        }
    }

    private void handle(StandingAlarm alarm, AlarmAction action, long time, long closedThrough) {
        spend(HANDLED_KEY_WORK * alarm.keys.keyCount());
        RaisedNow raised = alarm.keys.raised();
        handlingOf(alarm).apply(action, time, raised, results.rules);
        alarm.query.fold.work += raised.rowCount();
        alarm.handledAt = closedThrough;
        noteState(alarm);
    }

    private Handling newHandling(StandingAlarm alarm) {
        return maker().handlingFor((QueryPlan.Alarm) alarm.registered.wholePlan());
    }

    private Handling handlingOf(StandingAlarm alarm) {
        if (alarm.handling == null) {
            alarm.handling = newHandling(alarm);
        }
        return alarm.handling;
    }

    /** Frees the query's keys, if it is an alarm. */
    void remove(StandingQuery query) {
        StandingAlarm alarm = query.alarm;
        if (alarm != null) {
            byTimer.remove(alarm);
            byId.remove(query.id);
            holdingBack.remove(query.id);
            clocks.remove(alarm);
            rosters.remove(query.id);
            query.alarm = null;
            alarm.keys.release();
            charge(alarm, 0);
        }
    }

    /** A timer that this puts off finds so when it runs out, and is set again. */
    void hold(int streamId, Holds.Hold hold, long closedThrough) {
        clocks.of(streamId).moves().hold(hold, closedThrough);
    }

    void markTimers(int streamId, Holds.Hold spell, long closedThrough) {
        Holds unawaited = clocks.of(streamId).unawaited();
        unawaited.forgetBefore(closedThrough);
        unawaited.add(spell);
        clocks.of(streamId).alarms().forEach(this::resetTimer);
    }

    void markLoss(int streamId, Gap accepted) {
        if (results.rules.appliesToRecord(Level8.COUNTDOWNS_LEARN_OF_LOSSES, accepted.to())) {
            clocks.of(streamId).moves().losses.add(accepted);
        }
    }

    void keepStreams(IntPredicate streamIds) {
        clocks.keep(streamIds);
    }

    /** See {@link AlarmOutput#isInDoubt}. */
    boolean isInDoubt(StandingAlarm alarm, long end) {
        return output.isInDoubt(alarm, end);
    }

    /** Follows a new gap or delay. */
    void noteMarks(long closedThrough) {
        hasNewMarks = true;
        markedAfter = Math.max(markedAfter, closedThrough);
    }

    /** It passes over the ids that are not this shard's. */
    void useTable(FollowedTable followed) {
        rosters.useTable(followed.table(), followed.alarmIds());
        for (long id : followed.alarmIds()) {
            StandingAlarm alarm = byId.get(id);
            if (alarm != null && (alarm.filter != null || alarm.limits != null)) {
                Optional.ofNullable(alarm.filter)
                        .ifPresent(filter -> filter.useTable(followed.name(), followed.table()));
                Optional.ofNullable(alarm.limits)
                        .ifPresent(limits -> limits.useTable(followed.name(), followed.table()));
                resetTimer(alarm);
            }
        }
    }

    void resetTimers() {
        byId.values().forEach(this::resetTimer);
    }

    List<Long> holdingBack() {
        return List.copyOf(holdingBack);
    }

    /** It is noted even with no alarm to wait for it, since one may be created before the next move. */
    void moveWatermark(int streamId, long time, long watermark, long closedThrough) {
        StreamClocks.Clock stream = clocks.of(streamId);
        if (!stream.alarms().isEmpty() || results.rules.appliesToClose(Level3.NEW_ALARMS_KNOW_THE_LAST_MOVE, time)) {
            stream.moves().passTime(closedThrough);
            stream.moves().add(time, watermark);
            stream.alarms().forEach(this::resetTimer);
        }
    }

    /** Gives a tick's records, in order, to each alarm among a fold's queries that sees them. */
    void takeRecords(List<StandingQuery> queries, long end, TickRows rows) {
        for (int i = 0; i < queries.size(); i++) {
            StandingQuery query = queries.get(i);
            if (query.alarm != null && query.nextEnd == end && end <= query.endsAt) {
                readers.add(query.alarm);
            }
        }
        if (!results.room.addReadings(readers, rows.bytes())) {
            readers.clear();
            return;
        }
        OptionalInt stampColumn = readers.get(0).stampColumn;
        if (stampColumn.isPresent() && results.rules.appliesToClose(Level2.READINGS_GO_BY_THEIR_STAMPS, end)) {
            rows.sortByTime(stampColumn.getAsInt());
        }
        // Alarms that read the same columns have different blocks if they have more or fewer of them for a key.

        while (!readers.isEmpty()) {
            Readings readings = readers.get(0).readings;
            takeRecords(readings, end, rows);
            readings.release();
            readers.removeIf(alarm -> alarm.readings.equals(readings));
        }
    }

    private void takeRecords(Readings readings, long end, TickRows rows) {
        for (int row = 0; row < rows.count(); ) {
            for (readings.begin(end); row < rows.count() && !readings.isFull(); row++) {
                readings.add(new ByteReader(rows.valuesOf(row)));
            }
            for (StandingAlarm alarm : readers) {
                if (alarm.readings.equals(readings)) {
                    attempt(alarm, () -> feed(alarm, false));
                }
            }
        }
    }

    void readPartialRows(long queryId, Leans rows) {
        StandingAlarm alarm = byId.get(queryId);
        if (alarm != null) {
            alarm.keys.readPartialRows(rows);
        }
    }

    /** Gives the alarm the rows of its oldest open window, unless that began before the alarm did. */
    void takeWindow(StandingAlarm alarm, Bytes rows) {
        StandingQuery query = alarm.query;
        if ((!query.isPartial() || alarm.keys.readsPartial(query.nextEnd))
                && results.room.addReadings(List.of(alarm), rows.length())) {
            try {
                // The order came before this window closed, so the window may raise the key again.
                if (alarm.handling != null
                        && alarm.handling.clearsAny()
                        && results.rules.appliesToClose(Level3.A_CLEAR_COMES_BEFORE_ITS_WINDOW, query.nextEnd)) {
                    alarm.handling.clear(alarm.keys, query.nextEnd);
                    closeSoon(alarm);
                }
                for (ByteReader in = new ByteReader(rows); in.remaining() > 0; feed(alarm, query.isPartial())) {
                    alarm.readings.begin(query.nextEnd);
                    while (in.remaining() > 0 && !alarm.readings.isFull()) {
                        alarm.readings.add(in);
                    }
                }
            } finally {
                alarm.readings.release();
            }
        }
    }

    /** Does some of a pattern's work. If that returns true, the pattern is closed with the result in hand. */
    void work(StandingQuery query, BooleanSupplier work) {
        StandingAlarm alarm = Objects.requireNonNull(query.alarm);
        attempt(alarm, () -> {
            if (work.getAsBoolean()) {
                closeSoon(alarm);
                charge(alarm, alarm.retainedBytes());
            }
        });
    }

    /** No timer or table needs a result that ends before this. */
    long nextEnd() {
        if (hasNewMarks) {
            hasNewMarks = false;
            byId.values().stream().filter(alarm -> alarm.doubted != null).forEach(this::resetTimer);
        }
        return Math.min(firstTimerEnd(), rosters.nextEnd());
    }

    private long firstTimerEnd() {
        return byTimer.isEmpty() ? Alarm.NEVER : byTimer.first().timerEnd;
    }

    /** Gives the changes of the results that end here, once every source has given its rows. */
    void close(long end, Consumer<StandingQuery> onStop) {
        if (rosters.nextEnd() <= end) {
            rosters.apply(this::closeSoon);
            // A fault in the condition on a table belongs to no record, and only leaves its row out.
            maker().takeFaults();
        }
        while (firstTimerEnd() <= end) {
            StandingAlarm alarm = byTimer.pollFirst();
            alarm.timerEnd = Alarm.NEVER;
            closeSoon(alarm);
        }
        for (StandingAlarm alarm : toClose) {
            alarm.awaitsClose = false;
            if (!alarm.query.stopped && end <= alarm.query.endsAt) {
                attempt(alarm, () -> give(alarm, end));
            }
            if (alarm.query.stopped) {
                remove(alarm.query);
                onStop.accept(alarm.query);
            }
            results.room.check();
        }
        toClose.clear();
    }

    @Nullable
    RaisedNow raised(long queryId, long time) {
        StandingAlarm alarm = byId.get(queryId);
        if (alarm == null || alarm.query.stopped) {
            return null;
        }
        RaisedNow raised = alarm.keys.raised();
        if (alarm.blindness == null
                ? raised.rowCount() > 0 && output.isInDoubt(alarm, time)
                : alarm.blindness.lingersAt(time)) {
            raised = raised.withGap();
        }
        if (time - alarm.query.grid.sizeMs() - alarm.query.grid.slideMs() < results.missed.doubtedBefore(queryId)) {
            raised = raised.withGap();
        }
        if (alarm.handling == null) {
            return raised;
        }
        // On windows, the result that clears a key may be a day away, or never come.
        return alarm.handling.addTo(
                alarm.query.fold instanceof PaneState ? alarm.handling.lessCleared(raised) : raised);
    }

    @Nullable
    RaisedNow latest(long queryId, Lookup lookup) {
        StandingAlarm alarm = byId.get(queryId);
        if (alarm != null && lookup instanceof Lookup.Shelved) {
            return alarm.handling == null ? RaisedNow.NONE : alarm.handling.shelved();
        } else if (alarm != null && !alarm.query.stopped && lookup instanceof Lookup.MetBy by) {
            Handling handling = alarm.handling != null ? alarm.handling : newHandling(alarm);
            return new RaisedNow(handling.mayMeet(by.order(), by.time(), alarm.keys.raised()) ? 1 : 0, Bytes.EMPTY);
        } else if (alarm != null && !alarm.query.stopped && lookup instanceof Lookup.Raised some) {
            return alarm.keys.raised(some.parts());
        }
        return alarm != null && !alarm.query.stopped && alarm.keys instanceof LatestRows rows
                ? rows.find(lookup)
                : null;
    }

    Saved checkpoint(long time) {
        outages.passTime(time);
        return new Saved(outages.begun(), AlarmSections.write(byId, clocks, time));
    }

    /** Called once the checkpoint's stops are known. */
    void restore(Saved saved, long time) {
        rosters.passTime(time);
        noteMarks(time);
        saved.outages().forEach(outages::add);
        List.copyOf(byId.values()).stream().filter(alarm -> alarm.query.stopped).forEach(alarm -> remove(alarm.query));
        AlarmSections.read(saved.states(), byId, clocks, this::handlingOf, time);
        for (StandingAlarm alarm : byId.values()) {
            alarm.keys.resumeAt(time);
            Optional.ofNullable(alarm.blindness).ifPresent(blindness -> blindness.resumeAt(time));
            noteState(alarm);
        }
    }

    /** Follows work for the query that was broken off. */
    void tidy(StandingQuery query) {
        if (query.alarm != null) {
            maker().tidy();
        }
    }

    private void attempt(StandingAlarm alarm, Runnable work) {
        results.room.work().attempt(alarm.query, work, () -> {
            maker().tidy();
            Optional.ofNullable(patternSpace).ifPresent(PatternWorkspace::tidy);
        });
    }

    private void spend(long units) {
        results.room.work().effort.spend(units);
    }

    private void feed(StandingAlarm alarm, boolean isPartial) {
        if (!alarm.query.fold.hasRoomFor(0, results.room)) {
            return;
        }
        spend(READING_WORK * alarm.readings.count());
        if (isPartial ? alarm.keys.takePartial(alarm.readings) : alarm.keys.take(alarm.readings)) {
            closeSoon(alarm);
        }
        alarm.query.fold.work += (alarm.readings.count() + READINGS_IN_A_UNIT - 1) / READINGS_IN_A_UNIT;
        results.addFaults(alarm.query, maker().takeFaults());
        charge(alarm, alarm.retainedBytes());
    }

    private void charge(StandingAlarm alarm, long bytes) {
        long exemptBytes = Math.min(bytes, alarm.exemptBytes());
        results.room.addExempt(exemptBytes - alarm.chargedExemptBytes);
        alarm.chargedExemptBytes = exemptBytes;
        alarm.query.fold.charge(bytes - exemptBytes - alarm.bytes, results.room);
        alarm.bytes = bytes - exemptBytes;
    }

    private void closeSoon(StandingAlarm alarm) {
        if (!alarm.awaitsClose) {
            alarm.awaitsClose = true;
            toClose.add(alarm);
        }
    }

    private void give(StandingAlarm alarm, long end) {
        results.room.work().beginGiving();
        spend(CLOSING_WORK);
        if (alarm.handling != null && alarm.handling.clearsAny()) {
            alarm.handling.clear(alarm.keys, end);
        }
        Changes changes = alarm.keys.close(end);
        if (alarm.handling != null) {
            alarm.handling.onChanges(changes, results.rules);
        }
        if (alarm.doubted != null) {
            alarm.doubted.onJudged(end);
        }
        WindowLimits limits = results.limitsAt(end);
        if (alarm.keys.keyCount() > limits.groups()) {
            results.stop(alarm.query, end, limits.tooManyKeys());
        } else if (changes.rows().length() > limits.alarmBytes()) {
            results.stop(alarm.query, end, limits.tooManyChanges());
        } else {
            output.give(alarm, end, changes);
            noteState(alarm);
        }
    }

    private void noteState(StandingAlarm alarm) {
        charge(alarm, alarm.retainedBytes());
        if (alarm.keys.heldBack() > 0) {
            holdingBack.add(alarm.query.id);
        } else {
            holdingBack.remove(alarm.query.id);
        }
        resetTimer(alarm);
    }

    private void resetTimer(StandingAlarm alarm) {
        long end = Math.min(alarm.keys.nextEnd(), alarm.blindness == null ? Alarm.NEVER : alarm.blindness.nextEnd());
        if (alarm.doubted != null) {
            end = Math.min(end, alarm.doubted.nextEnd(markedAfter));
        }
        if (alarm.handling != null && alarm.handling.clearsAny()) {
            end = Math.min(end, alarm.query.grid.firstEndAfter(alarm.handledAt));
        }
        if (end != alarm.timerEnd) {
            byTimer.remove(alarm);
            alarm.timerEnd = end;
            if (end != Alarm.NEVER) {
                byTimer.add(alarm);
            }
        }
    }

    private PatternWorkspace patternSpace() {
        if (patternSpace == null) {
            patternSpace = new PatternWorkspace(results.room.work().effort);
        }
        return patternSpace;
    }

    private AlarmMaker maker() {
        if (maker == null) {
            maker = new AlarmMaker(
                    new Surroundings(
                            outages,
                            results.gaps,
                            results.delays,
                            results.weakMarks,
                            results.missed,
                            results.rules,
                            results.closeTimes),
                    results.room.work().effort);
        }
        return maker;
    }
}
