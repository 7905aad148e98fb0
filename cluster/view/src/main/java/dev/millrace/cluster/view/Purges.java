package dev.millrace.cluster.view;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The queries whose stored results are to be deleted early. Each is remembered for as long as the catalog remembers the query. */
public final class Purges {
    private final Map<Long, Long> throughByQuery = new TreeMap<>();
    private final Map<Long, Long> endsByQuery = new TreeMap<>();
    private long latestAt;

    /** The query's windows that are placed at or before this are not to be kept. It is 0 if there has been no PURGE. */
    public long through(long queryId) {
        return throughByQuery.getOrDefault(queryId, 0L);
    }

    /** The same in window ends. */
    public long throughEnd(QueryInfo life, ClusterView view) {
        long place = Math.min(through(life.id()), life.endsAt());
        return endsByQuery.getOrDefault(life.id(), place == 0 ? 0 : life.clock().endAt(place, view));
    }

    /** The time of the newest. */
    public long latestAt() {
        return latestAt;
    }

    /** A copy of those after this time. */
    public Map<Long, Long> after(long time) {
        Map<Long, Long> later = new TreeMap<>(throughByQuery);
        later.values().removeIf(through -> through <= time);
        return later;
    }

    void add(Change.ResultsPurged purged) {
        throughByQuery.put(purged.queryId(), purged.through());
        latestAt = Math.max(latestAt, purged.through());
    }

    void add(Change.PurgedEnds purged) {
        endsByQuery.put(purged.queryId(), purged.through());
    }

    void forgetOthers(Catalog catalog) {
        endsByQuery.keySet().removeIf(queryId -> catalog.query(queryId) == null);
        throughByQuery.keySet().removeIf(queryId -> catalog.query(queryId) == null);
    }

    List<Change> toChanges() {
        return Stream.<Change>concat(
                        throughByQuery.entrySet().stream()
                                .map(each -> new Change.ResultsPurged(each.getKey(), each.getValue())),
                        endsByQuery.entrySet().stream()
                                .map(each -> new Change.PurgedEnds(each.getKey(), each.getValue())))
                .toList();
    }
}
