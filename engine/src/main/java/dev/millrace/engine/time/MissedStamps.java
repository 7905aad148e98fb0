package dev.millrace.engine.time;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** For each query, the stamps of rows that came before it began and before they were believed. They mark its results as {@link Gaps} do. */
public final class MissedStamps {
    private final Map<Long, List<Gap>> byQuery = new TreeMap<>();

    public void put(long queryId, List<Gap> stamps) {
        byQuery.put(queryId, stamps);
    }

    public void forget(long queryId) {
        byQuery.remove(queryId);
    }

    public boolean overlap(long queryId, long start, long end) {
        List<Gap> own = byQuery.isEmpty() ? null : byQuery.get(queryId);
        return own != null && own.stream().anyMatch(span -> span.from() < end && span.to() > start);
    }
}
