package dev.millrace.engine.time;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** For each query, the stamps of rows that came before it began and before they were believed. They mark its results as {@link Gaps} do. */
public final class MissedStamps {
    private final Map<Long, List<Gap>> byQuery = new TreeMap<>();
    private final Map<Long, Long> doubtedBefore = new TreeMap<>();
    private final Map<Long, Long> skippedThrough = new TreeMap<>();

    public void put(long queryId, List<Gap> stamps) {
        byQuery.put(queryId, stamps);
    }

    /** See {@link dev.millrace.engine.WindowShard#doubtStart}. */
    public void doubtStart(long queryId, long before) {
        doubtedBefore.put(queryId, before);
    }

    /** See {@link dev.millrace.engine.WindowShard#skipPartialWindows}. */
    public void skipPartialWindows(long queryId, long through) {
        skippedThrough.put(queryId, through);
    }

    public boolean skipsPartialWindow(long queryId, long end) {
        return end <= skippedThrough.getOrDefault(queryId, Long.MIN_VALUE);
    }

    public long doubtedBefore(long queryId) {
        return doubtedBefore.isEmpty() ? Long.MIN_VALUE : doubtedBefore.getOrDefault(queryId, Long.MIN_VALUE);
    }

    /** Whether a result that rests on this stretch carries the doubt about the query's start past its end. */
    public boolean outlastsStart(long queryId, long start, long end) {
        long before = doubtedBefore(queryId);
        return start < before && before <= end;
    }

    public void forget(long queryId) {
        doubtedBefore.remove(queryId);
        skippedThrough.remove(queryId);
        byQuery.remove(queryId);
    }

    public boolean overlap(long queryId, long start, long end) {
        List<Gap> own = byQuery.isEmpty() ? null : byQuery.get(queryId);
        return own != null && own.stream().anyMatch(span -> span.from() < end && span.to() > start);
    }
}
