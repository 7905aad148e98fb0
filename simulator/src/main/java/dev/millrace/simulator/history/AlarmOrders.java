package dev.millrace.simulator.history;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.QueryInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** What operators told alarms to do. What each order said is known from its sender, and when it took effect from the ticks. */
public final class AlarmOrders {
    public static final long SHELF_MS = 3_600_000;

    public enum Kind {
        ACKNOWLEDGE,
        SHELVE,
        CLEAR,
        REPLACE
    }

    /**
     * One statement.
     *
     * @param highestK if it is for some keys only
     * @param rule the alarm's from then on
     */
    public record Order(Kind kind, @Nullable Long highestK, AlarmSpec rule) {
        public boolean isFor(List<@Nullable Object> key) {
            return highestK == null || (key.get(0) instanceof Long k && k <= highestK);
        }
    }

    /** It acts on the keys as the results that end at or before {@code after} left them. */
    public record Applied(Order order, long time, long after) {}

    private record Alarm(String name, long startsAt) {}

    private final Map<String, Queue<Order>> sent = new HashMap<>();
    private final Map<Long, QueryInfo> queries = new HashMap<>();
    private final Map<Alarm, List<Applied>> applied = new HashMap<>();

    public void send(String name, Order order) {
        sent.computeIfAbsent(name, same -> new ArrayDeque<>()).add(order);
    }

    public boolean areAllApplied() {
        return sent.values().stream().allMatch(Queue::isEmpty);
    }

    /** Oldest first. */
    public List<Applied> of(String name, long startsAt) {
        return applied.getOrDefault(new Alarm(name, startsAt), List.of());
    }

    /** Takes each change of each tick, in order. */
    public void take(Change change) {
        if (change instanceof Change.QueryCreated created) {
            queries.put(created.query().id(), created.query());
        } else if (change instanceof Change.AlarmHandled handled) {
            apply(handled.queryId(), handled.time());
        } else if (change instanceof Change.RuleReplaced replaced) {
            apply(replaced.queryId(), replaced.time());
        }
    }

    private void apply(long queryId, long time) {
        QueryInfo alarm = Objects.requireNonNull(queries.get(queryId));
        String name = alarm.name().written();
        Order order = sent.getOrDefault(name, new ArrayDeque<>()).poll();
        if (order == null) {
            throw new AssertionError("an order to " + name + " was applied twice");
        }
        applied.computeIfAbsent(new Alarm(name, alarm.startsAt()), same -> new ArrayList<>())
                .add(new Applied(order, time, alarm.shard().lane().epochStart(time)));
    }
}
