package dev.millrace.simulator.check;

import dev.millrace.simulator.history.AlarmSpec;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.QuerySpec;
import dev.millrace.simulator.history.Row;
import dev.millrace.simulator.history.TableWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One alarm, run a millisecond at a time with a stopwatch for each key. It shares no code with the engine. */
final class SerialAlarm {
    /**
     * A record, or one group of a window.
     *
     * @param rank sorts as the key does
     */
    record Reading(long rank, List<@Nullable Object> key, boolean raises, boolean clears, long reported) {}

    private static final class KeyState {
        final List<@Nullable Object> key;
        boolean raised;
        boolean timing;
        long since;
        long elapsedMs;
        long reported;

        KeyState(List<@Nullable Object> key) {
            this.key = key;
        }
    }

    private final Life life;
    private final AlarmSpec spec;
    private final History history;
    private final Map<Long, KeyState> keys = new TreeMap<>();
    private final List<Reference.Result> results = new ArrayList<>();
    private final List<List<@Nullable Object>> changes = new ArrayList<>();

    SerialAlarm(Life life, AlarmSpec spec, History history) {
        this.life = life;
        this.spec = spec;
        this.history = history;
    }

    /** The readings are by the end of their result, which is a millisecond after they were accepted. */
    List<Reference.Result> overRecords(NavigableMap<Long, List<Reading>> readings) {
        if (spec.silence() && spec.key() == QuerySpec.Grouping.NONE) {
            take(new Reading(0, List.of(), false, false, 0), life.startsAt(), true);
        }
        List<TableWrite> writes = history.tableWrites;
        long lastInput = Math.max(
                readings.isEmpty() ? 0 : readings.lastKey(),
                writes.stream().mapToLong(TableWrite::since).max().orElse(0));
        if (spec.expectsTable()) {
            LongStream.range(0, Row.KEYS).forEach(k -> followTable(k, life.startsAt(), writes));
        }
        for (long now = life.startsAt(); now < life.endsAt() && (now < lastInput || !timing().isEmpty()); now++) {
            boolean running = !history.hasGapIn(now, now + 1);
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

    List<Reference.Result> overWindows(NavigableMap<Long, List<Reading>> readings, QuerySpec.Window window) {
        long last = readings.isEmpty() ? 0 : readings.lastKey();
        for (long end = readings.isEmpty() ? 1 : readings.firstKey(); end <= last; end += window.slideMs()) {
            long start = end - window.sizeMs();
            boolean whole = start >= life.startsAt() && !history.hasGapIn(start, end);
            List<KeyState> missed = new ArrayList<>(keys.values());
            for (Reading reading : whole ? readings.getOrDefault(end, List.of()) : List.<Reading>of()) {
                missed.remove(keys.get(reading.rank()));
                take(reading, end, true);
            }
            missed.forEach(state -> state.timing = false);
            timing().forEach(state -> state.elapsedMs += window.slideMs());
            endResult(end);
        }
        return results;
    }

    private void followTable(long k, long since, List<TableWrite> writes) {
        Long feeder = TableWrite.feederAt(since, k, writes);
        KeyState state = keys.get(k);
        if (feeder != null && feeder != 1) {
            if (state == null) {
                take(new Reading(k, List.of(k), false, false, 0), since, true);
            }
        } else if (state != null) {
            keys.remove(k);
            if (state.raised) {
                change(state, since - 1);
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
        if (spec.silence()) {
            if (state.raised) {
                change(state, now);
            }
            startTiming(state, now);
        } else if (state.raised ? reading.clears() && !reading.raises() : reading.raises()) {
            if (!state.timing) {
                startTiming(state, now);
            }
            state.reported = reading.reported();
            if (running || holdMs(state) == 0) {
                changeIfDue(state, now);
            }
        } else {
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
        state.raised = !state.raised;
        state.timing = false;
        List<@Nullable Object> row = new ArrayList<>(state.key);
        row.addAll(List.of(state.raised ? "raised" : "cleared", now, state.since));
        if (!spec.silence()) {
            row.add(state.reported);
        }
        changes.add(row);
    }

    private void endResult(long end) {
        if (!changes.isEmpty()) {
            List<@Nullable Object> values = new ArrayList<>();
            changes.forEach(values::addAll);
            results.add(new Reference.Result(life, end, changes.size(), values));
            changes.clear();
        }
    }
}
