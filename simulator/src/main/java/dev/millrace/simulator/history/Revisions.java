package dev.millrace.simulator.history;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.QueryInfo;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Which of each name's definitions gives which windows, as the ticks tell it. The first is revision 0. */
public final class Revisions {
    private record Heir(QueryInfo query, int revision) {}

    private final Map<String, Integer> counts = new HashMap<>();
    private final Map<Long, Heir> heirs = new HashMap<>();
    private final Map<Integer, Long> watermarks = new HashMap<>();

    /** By name and revision, the end after which it gives the windows. */
    private final Map<String, NavigableMap<Integer, Long>> starts = new HashMap<>();

    /** Other names' replacements change only their texts. */
    public void expect(String name) {
        counts.putIfAbsent(name, 0);
    }

    public void take(Change change) {
        if (change instanceof Change.QueryCreated created
                && created.query().isReplacement()
                && counts.containsKey(created.query().name().written())) {
            QueryInfo query = created.query();
            heirs.put(query.id(), new Heir(query, counts.merge(query.name().written(), 1, Integer::sum)));
        } else if (change instanceof Change.WatermarkMoved moved) {
            watermarks.put(moved.streamId(), moved.watermark());
        } else if (change instanceof Change.QueryHandedOver handover) {
            begin(
                    handover.understudyId(),
                    query -> watermarks.getOrDefault(query.registration().streamId(), handover.time()));
        } else if (change instanceof Change.HandoverBackdated backdated) {
            begin(backdated.heirId(), query -> backdated.end());
        }
    }

    public int at(@Nullable String name, long windowEnd) {
        return starts.getOrDefault(name, Collections.emptyNavigableMap()).descendingMap().entrySet().stream()
                .filter(start -> start.getValue() < windowEnd)
                .mapToInt(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }

    private void begin(long queryId, ToLongFunction<QueryInfo> after) {
        Heir heir = heirs.get(queryId);
        if (heir != null) {
            starts.computeIfAbsent(heir.query.name().written(), name -> new TreeMap<>())
                    .put(heir.revision, after.applyAsLong(heir.query));
        }
    }
}
