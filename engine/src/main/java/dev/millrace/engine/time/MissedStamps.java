package dev.millrace.engine.time;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** For each query, the stamps of rows that came before it began and before they were believed. They mark its results as {@link Gaps} do. */
public final class MissedStamps {
    /** No record came before the query. */
    public static final long NO_PAST = Long.MAX_VALUE;

    private record Start(long doubtedBefore, long markedFrom) {}

    private static final Start UNTOLD = new Start(Long.MIN_VALUE, Long.MIN_VALUE);

    private final Map<Long, List<Gap>> byQuery = new TreeMap<>();
    private final Map<Long, Start> starts = new TreeMap<>();

    public void put(long queryId, List<Gap> stamps) {
        byQuery.put(queryId, stamps);
    }

    /** See {@link dev.millrace.engine.WindowShard#doubtStart}. */
    public void doubtStart(long queryId, long before, long markedFrom) {
        starts.put(queryId, new Start(before, markedFrom));
    }

    public long doubtedBefore(long queryId) {
        return startOf(queryId).doubtedBefore;
    }

    public long startMarkedFrom(long queryId) {
        return startOf(queryId).markedFrom;
    }

    /** Whether a result that rests on this stretch carries the doubt about the query's start past its end. */
    public boolean outlastsStart(long queryId, long start, long end) {
        Start own = startOf(queryId);
        return start < own.doubtedBefore && own.markedFrom <= end;
    }

    public void forget(long queryId) {
        starts.remove(queryId);
        byQuery.remove(queryId);
    }

    public boolean overlap(long queryId, long start, long end) {
        List<Gap> own = byQuery.isEmpty() ? null : byQuery.get(queryId);
        return own != null && own.stream().anyMatch(span -> span.from() < end && span.to() > start);
    }

    private Start startOf(long queryId) {
        return starts.isEmpty() ? UNTOLD : starts.getOrDefault(queryId, UNTOLD);
    }
}
