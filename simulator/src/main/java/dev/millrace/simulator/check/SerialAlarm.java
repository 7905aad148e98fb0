package dev.millrace.simulator.check;

import dev.millrace.simulator.history.AlarmOrders;
import dev.millrace.simulator.history.AlarmSpec;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.JoinSpec;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.QuerySpec;
import dev.millrace.simulator.history.Row;
import dev.millrace.simulator.history.TableWrite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One alarm, run a millisecond at a time with a stopwatch for each key. It shares no code with the engine. */
final class SerialAlarm {
    /**
     * A record, or one group of a window.
     *
     * @param rank sorts as the key does
     * @param sumSign of a window's {@code SUM(v)}
     */
    record Reading(long rank, List<@Nullable Object> key, boolean raises, boolean clears, long reported, int sumSign) {
        /** Only says that the key is there. */
        Reading(long rank, List<@Nullable Object> key) {
            this(rank, key, false, false, 0, 0);
        }
    }

    private static final class KeyState {
        final List<@Nullable Object> key;
        boolean raised;
        boolean timing;
        boolean sawGap;
        boolean beganLate;
        boolean toClear;
        long since;
        long elapsedMs;
        long reported;

        KeyState(List<@Nullable Object> key) {
            this.key = key;
        }
    }

    private final Life life;
    private final History history;
    private final boolean followsJoin;
    private final Map<Long, KeyState> keys = new TreeMap<>();
    private final List<Reference.Result> results = new ArrayList<>();
    private final List<List<@Nullable Object>> changes = new ArrayList<>();
    private final Deque<AlarmOrders.Applied> orders;
    private AlarmSpec spec;
    private boolean changesSawGap;

    /** Where the earliest hold or silence began that a change in this result rests on. */
    private long timedSince = Long.MAX_VALUE;

    /** Whether a hold has been broken in this result that the cluster's own delay may have cut short. */
    private boolean missedChange;

    SerialAlarm(Life life, AlarmSpec spec, History history) {
        this.life = life;
        this.spec = spec;
        this.history = history;
        orders = new ArrayDeque<>(history.alarmOrders.of(life.spec().name(), life.startsAt()));
        boolean watchesWholeStream = spec.silence() && spec.key() == QuerySpec.Grouping.NONE;
        followsJoin = !spec.expectsTable() && !watchesWholeStream && life.spec().join() != JoinSpec.NONE;
    }

    /** The readings are by the end of their result, which is a millisecond after they were accepted. */
    List<Reference.Result> overRecords(NavigableMap<Long, List<Reading>> readings) {
        if (spec.silence() && spec.key() == QuerySpec.Grouping.NONE) {
            take(new Reading(0, List.of()), life.startsAt(), true);
        }
        List<TableWrite> writes = history.tableWrites;
        Set<Long> writeTimes = writes.stream().map(TableWrite::since).collect(Collectors.toSet());
        long lastInput = Math.max(readings.isEmpty() ? 0 : readings.lastKey(), lastChangeFromOutside());
        if (spec.expectsTable()) {
            LongStream.range(0, Row.KEYS).forEach(k -> followTable(k, life.startsAt(), writes));
        }
        for (long now = life.startsAt(); now < life.endsAt() && (now < lastInput || !timing().isEmpty()); now++) {
            boolean running = !history.standsStillIn(now, now + 1);
            takeOrders(now + 1);
            for (Reading reading : readings.getOrDefault(now + 1, List.of())) {
                if (!spec.expectsTable() || keys.containsKey(reading.rank())) {
                    take(reading, now, running);
                }
            }
            for (int i = 0; spec.expectsTable() && i < writes.size(); i++) {
                if (writes.get(i).since() == now + 1) {
                    followTable(writes.get(i).k(), now + 1, writes.subList(0, i + 1));
                }
            }
            clearByHand(now);
            if (writeTimes.contains(now + 1)) {
                dropShutOut(now + 1, now);
            }
            timing().stream()
                    .filter(this::isOverdue)
                    .sorted(Comparator.comparingLong(this::dueAt))
                    .forEach(state -> change(state, dueAt(state)));
            for (KeyState state : running ? timing() : List.<KeyState>of()) {
                if (state.since <= now) {
                    changeIfDue(state, now);
                    state.elapsedMs++;
                }
            }
            endResult(now + 1);
        }
        return results;
    }

    /** An empty window can neither raise nor clear this rule: its SUM is NULL, and its COUNT is not over 1. */
    List<Reference.Result> overWindows(NavigableMap<Long, List<Reading>> readings, QuerySpec.Window window) {
        long last = Math.min(
                life.endsAt(),
                Math.max(readings.isEmpty() ? 0 : readings.lastKey(), lastChangeFromOutside() + window.slideMs()));
        last = Math.max(last, Math.min(life.endsAt(), lastMarkEnd() + window.sizeMs()));
        for (long end = (life.startsAt() / window.slideMs() + 1) * window.slideMs();
                end <= last || (end <= life.endsAt() && !timing().isEmpty());
                end += window.slideMs()) {
            takeOrders(end);
            clearByHand(end);
            long start = end - window.sizeMs();
            long seen = Math.max(start, life.startsAt());
            boolean isShort = start < seen || history.hasGapIn(seen, end);
            boolean marked = history.isMarkedIn(life.spec().stream(), seen, end);
            boolean surplus = history.standsStillIn(start, start);
            List<KeyState> missed = new ArrayList<>(keys.values());
            for (Reading reading : readings.getOrDefault(end, List.of())) {
                KeyState state = keys.get(reading.rank());
                boolean isWary = isShort || (marked && state != null && state.timing && !isAwaited(reading, state));
                if (!isShutOut(reading.rank(), end) && !(isWary && couldBeTheGap(reading, state, surplus))) {
                    missed.remove(state);
                    // Each change rests on the sum's sign, which the rows before a partial window could turn.
                    takeWindow(reading, end, marked || (start < seen && isAwaited(reading, state)), window.slideMs());
                } else if (start < seen && !marked && state != null) {
                    missed.remove(state); // Its hold stands still.
                    state.sawGap = true;
                }
            }
            dropShutOut(end, end);
            missed.retainAll(Set.copyOf(keys.values()));
            for (KeyState state : missed) {
                missedChange |= state.timing && (state.sawGap || state.beganLate) && !marked;
                state.timing &= marked;
                state.sawGap |= marked;
            }
            // Any marked window may have hidden a change.
            missedChange |= marked && !isToldWithNext(end, window.slideMs());
            endResult(end);
        }
        return results;
    }

    /** It has no change, and the next ends in the same outage. */
    private boolean isToldWithNext(long end, long slideMs) {
        Map.Entry<Long, Long> outage = history.gaps.lowerEntry(end);
        return changes.isEmpty() && outage != null && outage.getValue() >= end + slideMs;
    }

    private long lastMarkEnd() {
        return LongStream.concat(
                        history.marks.values().stream().mapToLong(Long::longValue),
                        history.delays.stream().mapToLong(delay -> delay.span().to()))
                .max()
                .orElse(0);
    }

    private void takeWindow(Reading reading, long end, boolean gap, long slideMs) {
        KeyState state = keys.computeIfAbsent(reading.rank(), rank -> new KeyState(reading.key()));
        state.sawGap = gap || (state.timing && state.sawGap);
        take(reading, end, true);
        state.elapsedMs += slideMs;
    }

    /**
     * Worked out for this rule. More rows leave a sum's sign alone, may give a sum of 0 either sign, and make any count over 1.
     * Fewer make both 0, which neither raises nor clears.
     */
    private static boolean couldBeTheGap(Reading reading, @Nullable KeyState state, boolean surplus) {
        boolean raised = state != null && state.raised;
        boolean verdict = isAwaited(reading, state);
        boolean withMoreRows = raised ? reading.sumSign() < 0 : reading.sumSign() > 0;
        return reading.sumSign() == 0 || verdict != withMoreRows || (surplus && verdict);
    }

    private static boolean isAwaited(Reading reading, @Nullable KeyState state) {
        return (state != null && state.raised) ? reading.clears() && !reading.raises() : reading.raises();
    }

    private long lastChangeFromOutside() {
        return Math.max(
                history.tableWrites.stream().mapToLong(TableWrite::since).max().orElse(0),
                orders.isEmpty() ? 0 : orders.getLast().after() + 1);
    }

    /** Takes those that come before the result which ends here. */
    private void takeOrders(long end) {
        while (!orders.isEmpty() && orders.getFirst().after() < end) {
            AlarmOrders.Order order = orders.removeFirst().order();
            spec = order.rule();
            for (KeyState state : keys.values()) {
                state.toClear |= order.kind() == AlarmOrders.Kind.CLEAR && state.raised && order.isFor(state.key);
            }
        }
    }

    private void clearByHand(long at) {
        for (long rank : List.copyOf(keys.keySet())) {
            KeyState state = Objects.requireNonNull(keys.get(rank));
            if (state.toClear) {
                forget(rank, at, "an operator cleared it");
                if (spec.silence() && (spec.expectsTable() || state.key.isEmpty())) {
                    take(new Reading(rank, state.key), at, true);
                }
            }
        }
    }

    /** Only a silence or a hold on records that has been shortened can be. */
    private boolean isOverdue(KeyState state) {
        return life.spec().window() == null && state.timing && state.elapsedMs > holdMs(state);
    }

    private long dueAt(KeyState state) {
        long at = state.since;
        for (long ranMs = 0; ranMs < holdMs(state) || history.standsStillIn(at, at + 1); at++) {
            ranMs += history.standsStillIn(at, at + 1) ? 0 : 1;
        }
        return at;
    }

    /** A key that says nothing of the joined row is out once no record at all could pass. */
    private boolean isShutOut(long rank, long time) {
        LongStream reaching = spec.key() == QuerySpec.Grouping.BY_K
                ? LongStream.of(rank)
                : LongStream.range(0, Row.KEYS + 1).filter(this::couldPassFilter);
        return followsJoin && reaching.noneMatch(k -> life.spec().join().keeps(k, time, history.tableWrites));
    }

    /** This record passes all that any filter asks of the other columns. */
    private boolean couldPassFilter(long k) {
        return life.spec().filter().test().test(new Row(0, k, 1, "b"));
    }

    /** Forgets the keys whose records the join would not keep from this time on. */
    private void dropShutOut(long time, long at) {
        for (long k : List.copyOf(keys.keySet())) {
            if (isShutOut(k, time)) {
                forget(k, at, "a table change took the key out of the alarm's filter");
            }
        }
    }

    private void forget(long rank, long at, String reason) {
        KeyState state = Objects.requireNonNull(keys.remove(rank));
        if (state.raised) {
            List<@Nullable Object> row = new ArrayList<>(state.key);
            row.addAll(List.of("cleared", at, spec.silence() ? state.since : at));
            if (!spec.silence()) {
                row.add(null);
            }
            if (followsJoin) {
                row.add(reason);
            }
            changes.add(row);
        }
    }

    private void followTable(long k, long since, List<TableWrite> writes) {
        Long feeder = TableWrite.feederAt(since, k, writes);
        KeyState state = keys.get(k);
        if (feeder != null && feeder != 1) {
            if (state == null) {
                take(new Reading(k, List.of(k)), since, true);
            }
        } else if (state != null) {
            keys.remove(k);
            if (state.raised) {
                turn(state, since - 1);
            }
        }
    }

    private List<KeyState> timing() {
        List<KeyState> timing = new ArrayList<>(keys.values());
        timing.removeIf(state -> !state.timing);
        return timing;
    }

    private void take(Reading reading, long now, boolean running) {
        KeyState state = keys.computeIfAbsent(reading.rank(), rank -> new KeyState(reading.key()));
        if (isOverdue(state)) {
            change(state, dueAt(state));
        }
        if (spec.silence()) {
            if (state.raised) {
                change(state, now);
            }
            startTiming(state, now);
        } else if (isAwaited(reading, state)) {
            if (!state.timing) {
                startTiming(state, now);
                QuerySpec.Window window = life.spec().window();
                state.beganLate = window == null
                        ? Marked.holdsRowsUp(history, life, now + 1)
                        : history.isMarkedIn(
                                life.spec().stream(),
                                now - window.sizeMs() < life.startsAt()
                                        ? life.startsAt()
                                        : now - window.sizeMs() - window.slideMs(),
                                now);
            }
            state.reported = reading.reported();
            if (running || holdMs(state) == 0) {
                changeIfDue(state, now);
            }
        } else {
            missedChange |= state.timing
                    && (life.spec().window() == null
                            ? state.beganLate || now - state.since > holdMs(state)
                            : state.sawGap || state.beganLate);
            state.timing = false;
        }
    }

    private static void startTiming(KeyState state, long now) {
        state.timing = true;
        state.since = now;
        state.elapsedMs = 0;
    }

    private long holdMs(KeyState state) {
        return state.raised ? spec.clearMs() : spec.raiseMs();
    }

    private void changeIfDue(KeyState state, long now) {
        if (state.elapsedMs >= holdMs(state)) {
            change(state, now);
        }
    }

    private void change(KeyState state, long now) {
        timedSince = Math.min(timedSince, state.since);
        turn(state, now);
    }

    private void turn(KeyState state, long now) {
        state.raised = !state.raised;
        state.toClear = false;
        state.timing = false;
        List<@Nullable Object> row = new ArrayList<>(state.key);
        row.addAll(List.of(state.raised ? "raised" : "cleared", now, state.since));
        if (!spec.silence()) {
            row.add(state.reported);
        }
        if (followsJoin) {
            row.add(null);
        }
        changesSawGap |= state.sawGap;
        changes.add(row);
    }

    private void endResult(long end) {
        if (!changes.isEmpty() || missedChange) {
            List<@Nullable Object> values = new ArrayList<>();
            changes.forEach(values::addAll);
            changesSawGap |= life.spec().window() == null && history.hasDoubtIn(timedSince, end);
            timedSince = Long.MAX_VALUE;
            results.add(new Reference.Result(life, end, changes.size(), values, changesSawGap || missedChange));
            missedChange = false;
            changesSawGap = false;
            changes.clear();
        }
    }
}
