package dev.millrace.simulator.workload;

import dev.millrace.simulator.history.TableWrite;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A table's rows in the order in which they last changed, which is the order in which an alarm hears of a replacement. */
final class OrderedRows {
    private record Values(long feeder, @Nullable Integer added) {}

    private final Map<Long, Values> byKey = new LinkedHashMap<>();

    boolean isEmpty() {
        return byKey.isEmpty();
    }

    /** With no feeder it deletes the row. */
    void put(long k, @Nullable Long feeder, @Nullable Integer added) {
        if (feeder == null) {
            byKey.remove(k);
        } else if (!new Values(feeder, added).equals(byKey.get(k))) {
            byKey.remove(k);
            byKey.put(k, new Values(feeder, added));
        }
    }

    void update(long k, @Nullable Long feeder) {
        Values old = byKey.get(k);
        if (old != null) {
            put(k, feeder, old.added());
        }
    }

    /** Gives the changes, with the deletions first. */
    List<TableWrite> replaceBy(OrderedRows other, long since) {
        List<TableWrite> writes = new ArrayList<>();
        byKey.keySet().stream()
                .filter(k -> !other.byKey.containsKey(k))
                .forEach(k -> writes.add(new TableWrite(since, k, null, false)));
        byKey.keySet().retainAll(other.byKey.keySet());
        other.byKey.forEach((k, values) -> {
            put(k, values.feeder(), values.added());
            writes.add(new TableWrite(since, k, values.feeder(), false));
        });
        return writes;
    }
}
