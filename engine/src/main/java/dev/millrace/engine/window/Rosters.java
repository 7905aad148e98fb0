package dev.millrace.engine.window;

import dev.millrace.engine.alarm.Alarm;
import dev.millrace.engine.alarm.SilenceAlarm;
import dev.millrace.engine.table.Table;
import dev.millrace.records.ColumnBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the silence alarms that expect a table's keys in step with it. A change that is in force from some time reaches them
 * in the result that ends then, after its records and before its timers.
 */
final class Rosters {
    private static final class Follower {
        final StandingAlarm alarm;

        @Nullable
        Table table;

        /** Whether it has had the rows that the table had at its start. */
        boolean loaded;

        Follower(StandingAlarm alarm) {
            this.alarm = alarm;
        }
    }

    private final Map<Long, Follower> followers = new TreeMap<>();
    private final BiConsumer<StandingAlarm, Runnable> attempt;
    private long through = Long.MIN_VALUE;
    private long nextEnd = Alarm.NEVER;

    /** {@code attempt} does work for an alarm within its limits. */
    Rosters(BiConsumer<StandingAlarm, Runnable> attempt) {
        this.attempt = attempt;
    }

    void add(StandingAlarm alarm) {
        followers.put(alarm.query.id, new Follower(alarm));
    }

    void remove(long queryId) {
        followers.remove(queryId);
    }

    void useTable(Table table, List<Long> queryIds) {
        queryIds.stream().map(followers::get).filter(Objects::nonNull).forEach(follower -> follower.table = table);
        findNextEnd();
    }

    /** The alarms have been given their keys as of this time. */
    void passTime(long time) {
        through = time;
        followers.values().forEach(follower -> follower.loaded = follower.alarm.query.startsAt <= time);
    }

    long nextEnd() {
        return nextEnd;
    }

    /** Does what is due at {@link #nextEnd}, reading each table once for all of its alarms. */
    void apply(Consumer<StandingAlarm> onTouched) {
        long end = nextEnd;
        Map<Table, List<Follower>> byTable = new LinkedHashMap<>();
        for (Follower follower : followers.values()) {
            StandingQuery query = follower.alarm.query;
            if (follower.table != null
                    && query.startsAt <= end
                    && query.startsAt < query.endsAt
                    && end <= query.endsAt) {
                byTable.computeIfAbsent(follower.table, table -> new ArrayList<>())
                        .add(follower);
            }
        }
        byTable.forEach((table, all) -> {
            Map<Boolean, List<Follower>> byLoaded =
                    all.stream().collect(Collectors.partitioningBy(follower -> follower.loaded));
            List<Follower> running = byLoaded.getOrDefault(true, List.of());
            List<Follower> starting = byLoaded.getOrDefault(false, List.of());
            if (!running.isEmpty()) {
                table.forEachChange(end - 1, end, (rows, since) -> show(table, rows, running, end));
            }
            if (!starting.isEmpty()) {
                table.forEachRowAt(end, rows -> show(table, rows, starting, end));
            }
            all.forEach(follower -> onTouched.accept(follower.alarm));
        });
        passTime(end);
        findNextEnd();
    }

    private void show(Table table, ColumnBatch rows, List<Follower> readers, long end) {
        readers.forEach(follower -> attempt.accept(follower.alarm, () -> {
            SilenceAlarm alarm = (SilenceAlarm) follower.alarm.keys;
            if (follower.loaded) {
                alarm.takeTableRows(rows, table.schema(), end);
            } else {
                alarm.takeFirstRows(rows, table.schema(), end);
            }
        }));
    }

    private void findNextEnd() {
        nextEnd = Alarm.NEVER;
        for (Follower follower : followers.values()) {
            Table table = follower.table;
            if (table != null) {
                nextEnd = Math.min(
                        nextEnd,
                        follower.loaded
                                ? table.nextChangeAfter(Math.max(through, table.horizon()))
                                : follower.alarm.query.startsAt);
            }
        }
    }
}
