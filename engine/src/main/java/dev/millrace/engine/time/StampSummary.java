package dev.millrace.engine.time;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;

/**
 * A few numbers that stand for one request's stamps, since whoever orders the log sees no rows.
 *
 * @param runs the largest runs, earliest first. There is at least one
 * @param tailRows how many rows the tail has: the request's last {@value DataClock#WITNESSES}, or all of fewer
 * @param tailMedian over half of the tail's stamps are at least this
 */
public record StampSummary(List<Run> runs, int tailRows, long tailMedian) {
    /** A stamp that is no further ahead than this is never taken for a wrong clock's, unless {@code max_jump} is less. */
    public static final long NEAR_MS = 60_000;

    private static final int MOST_RUNS = 16;

    /** Stamps that, once sorted, are each within the longest jump of the one before. */
    public record Run(long from, long to, int rows) {
        /** Of equal runs the earlier weighs more, since believing it can make no row late. */
        private static final Comparator<Run> BY_WEIGHT =
                Comparator.comparingInt(Run::rows).thenComparingLong(run -> -run.from);
    }

    /** May sort the stamps, which are in the request's order. */
    static StampSummary of(long[] stamps, int count, long maxJumpMs) {
        long[] tail = Arrays.copyOfRange(stamps, Math.max(0, count - DataClock.WITNESSES), count);
        Arrays.sort(tail);
        long median = tail[(tail.length - 1) / 2];
        LongSummaryStatistics all = Arrays.stream(stamps, 0, count).summaryStatistics();
        if (all.getMax() - all.getMin() <= maxJumpMs) {
            return new StampSummary(List.of(new Run(all.getMin(), all.getMax(), count)), tail.length, median);
        }
        Arrays.sort(stamps, 0, count);
        PriorityQueue<Run> largest = new PriorityQueue<>(Run.BY_WEIGHT);
        int first = 0;
        for (int next = 1; next <= count; next++) {
            if (next == count || stamps[next] - stamps[next - 1] > maxJumpMs) {
                largest.add(new Run(stamps[first], stamps[next - 1], next - first));
                first = next;
                if (largest.size() > MOST_RUNS) {
                    largest.remove();
                }
            }
        }
        List<Run> runs =
                largest.stream().sorted(Comparator.comparingLong(Run::from)).toList();
        return new StampSummary(runs, tail.length, median);
    }

    /** For a request of which only so many rows count. The rest are repeats, and must not be witnesses twice. */
    public StampSummary ofAtMost(int rows) {
        return rows >= tailRows ? this : new StampSummary(runs, rows, tailMedian);
    }

    Run largestRun() {
        return Collections.max(runs, Run.BY_WEIGHT);
    }
}
