package dev.millrace.cluster.view;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The queries whose stored results are to be deleted early. Each is remembered for as long as the catalog remembers the query. */
public final class Purges {
    private final Map<Long, Long> throughByQuery = new TreeMap<>();
    private long latestAt;

    /** The query's windows that are placed at or before this are not to be kept. It is 0 if there has been no PURGE. */
    public long through(long queryId) {
        return throughByQuery.getOrDefault(queryId, 0L);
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

    void forgetOthers(Catalog catalog) {
        throughByQuery.keySet().removeIf(queryId -> catalog.query(queryId) == null);
    }

    List<Change> toChanges() {
        return throughByQuery.entrySet().stream()
                .<Change>map(each -> new Change.ResultsPurged(each.getKey(), each.getValue()))
                .toList();
    }
}
