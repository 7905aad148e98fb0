package dev.millrace.bench.check;

import dev.millrace.bench.reference.Reference;
import dev.millrace.bench.workload.Query;
import java.util.HashMap;
import java.util.Map;

/**
 * How long after they were due the requests of each millisecond were accepted. This is added to a result's delay, so
 * that refusing records or stamping them late gains nothing.
 */
final class Lateness {
    private static final int PANE_MS = Reference.PANE_MS;

    private final Map<Long, Integer> byMillisecond = new HashMap<>();
    private final Map<Long, Integer> byPane = new HashMap<>();

    void add(long acceptedAt, long dueAt) {
        int lateMs = (int) Math.max(0, acceptedAt - dueAt);
        byMillisecond.merge(acceptedAt, lateMs, Math::max);
        byPane.merge(acceptedAt / PANE_MS, lateMs, Math::max);
    }

    /** The longest among all requests, of any region, in a window's newest slide: one millisecond, or the panes that it touches. */
    int longest(long windowEnd, int slideMs) {
        if (slideMs == Query.INSTANT_MS) {
            return byMillisecond.getOrDefault(windowEnd - 1, 0);
        }
        int longest = 0;
        for (long pane = (windowEnd - slideMs) / PANE_MS; pane * PANE_MS < windowEnd; pane++) {
            longest = Math.max(longest, byPane.getOrDefault(pane, 0));
        }
        return longest;
    }
}
