package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Query;
import java.util.List;

/**
 * A window that a query must return.
 *
 * @param newest for an alert, and for a {@code LOW_VOLTAGE} window of one pane's slide, the records that no earlier
 *     window of the query held; otherwise empty
 * @param needsMark whether it lacks a record that was sent on time and accepted too late
 */
public record ExpectedWindow(Query query, long end, long digest, int rows, List<Arrival> newest, boolean needsMark) {
    /** Some records that were due at one time, counted from the start of the load. */
    public record Arrival(long dueMs, int records) {}

    public static ExpectedWindow of(Query query, long end, WindowDigest digest, List<Arrival> newest) {
        int rows = digest.values() / query.columns().size();
        return new ExpectedWindow(query, end, digest.hash(), rows, newest, false);
    }

    public ExpectedWindow needingMark() {
        return new ExpectedWindow(query, end, digest, rows, newest, true);
    }
}
