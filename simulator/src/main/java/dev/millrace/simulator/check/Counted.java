package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.QuerySpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An alarm ON RAISED changes just where the reference's raised keys pass its threshold, counting those from before it began. */
final class Counted implements Promise {
    @Override
    public void check(History history, Reference reference) {
        for (History.RaisedCount alarm : history.raisedCounts) {
            require(alarm.heard().refusals.isEmpty(), () -> "results were withheld: " + alarm.heard().refusals);
            NavigableMap<Long, List<Object>> due = changesOf(alarm, reference);
            for (ResultLine line : alarm.heard().lines().toList()) {
                if (line instanceof ResultLine.Window window) {
                    Map.Entry<Long, List<Object>> next = due.pollFirstEntry();
                    List<@Nullable Object> values = Reference.valuesOf(window.rows());
                    require(
                            next != null
                                    && next.getKey() == window.end()
                                    && values.equals(next.getValue())
                                    && !window.isPartial(),
                            () -> alarm.name() + " has " + values + " at " + window.end() + ", not " + next);
                } else if (line instanceof ResultLine.Progress progress) {
                    require(due.floorKey(progress.time()) == null, () -> alarm.name() + " skips " + due.firstEntry());
                } else if (line instanceof ResultLine.Stopped stopped) {
                    require(
                            !history.stoppedOnFullDisks.isEmpty()
                                    && stopped.message().contains("filling the disks"),
                            () -> alarm.name() + ": " + stopped.message());
                    break;
                }
            }
        }
    }

    private static NavigableMap<Long, List<Object>> changesOf(History.RaisedCount alarm, Reference reference) {
        long firstEnd = alarm.startsAt() + 1;
        NavigableMap<Long, List<List<@Nullable Object>>> below = new TreeMap<>(Map.of(firstEnd, new ArrayList<>()));
        reference.results(alarm.below().spec().name()).stream()
                .filter(result -> result.life().equals(alarm.below()))
                .forEach(result -> below.computeIfAbsent(Math.max(firstEnd, result.end()), end -> new ArrayList<>())
                        .addAll(RaisedIsExact.rowsOf(result.values(), result.rowCount())));
        int keyCount = Objects.requireNonNull(alarm.below().spec().alarm()).key() == QuerySpec.Grouping.NONE ? 0 : 1;
        Map<List<@Nullable Object>, Boolean> raisedBelow = new HashMap<>();
        Set<Long> raised = new HashSet<>();
        NavigableMap<Long, List<Object>> changes = new TreeMap<>();
        below.forEach((end, rows) -> {
            rows.forEach(row -> raisedBelow.put(row.subList(0, keyCount), "raised".equals(row.get(keyCount))));
            for (long odd : alarm.byParity() ? List.of(0L, 1L) : List.of(0L)) {
                long count = raisedBelow.entrySet().stream()
                        .filter(key -> key.getValue()
                                && (!alarm.byParity() || (key.getKey().get(0) instanceof Long k && k % 2 == odd)))
                        .count();
                if (count >= alarm.least() ? raised.add(odd) : raised.remove(odd)) {
                    List<Object> row = List.of(odd, raised.contains(odd) ? "raised" : "cleared", end, end, count);
                    changes.computeIfAbsent(end, unused -> new ArrayList<>())
                            .addAll(row.subList(alarm.byParity() ? 0 : 1, row.size()));
                }
            }
        });
        return changes;
    }
}
