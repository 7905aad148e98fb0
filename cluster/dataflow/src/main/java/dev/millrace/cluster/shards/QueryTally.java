package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.FoldCost;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.Twin;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Adds up what one replica's queries do between two questions from the leader. It exists only while someone watches. */
public final class QueryTally {
    public static final int MOST_HOT = 10;
    private static final long LAPSES_AFTER_MS = 10_000;

    /** The figures are each a second. */
    public record Hot(long queryId, long cost, long rows) {
        public static final Comparator<Hot> HOTTEST_FIRST =
                Comparator.comparingLong(Hot::cost).reversed().thenComparingLong(Hot::queryId);
    }

    public record Slow(long queryId, long delayMs, int closedWith) {}

    /** With no window in that time, none is the slowest. */
    public record Summary(
            ShardId shard, List<Hot> hottest, @Nullable Slow slowest) {}

    private final Clock clock;
    private final long startedAtMs;
    private final Long2LongMap rows = new Long2LongOpenHashMap();
    private final Long2LongMap work = new Long2LongOpenHashMap();
    private long spanMs;
    private @Nullable Slow slowest;

    public QueryTally(Clock clock) {
        this.clock = clock;
        startedAtMs = clock.steadyMs();
    }

    public boolean hasLapsed() {
        return clock.steadyMs() - startedAtMs > LAPSES_AFTER_MS;
    }

    /** Takes what the large folds cost in one second. A fold's queries share it evenly. */
    public void addWork(List<FoldCost> folds) {
        for (FoldCost fold : folds) {
            for (long queryId : fold.queryIds()) {
                work.mergeLong(queryId, fold.work() / fold.queryIds().length, Long::sum);
            }
        }
    }

    /** Takes an advance of the shard over this much of the log's time. Twins' windows, which come last, do not count. */
    public void add(long advanceMs, ResultBlock results) {
        spanMs += advanceMs;
        int windowCount = results.windowCount();
        while (windowCount > 0 && Twin.isTwin(results.queryIds()[windowCount - 1])) {
            windowCount--;
        }
        int largest = 0;
        long earliestEnd = Long.MAX_VALUE;
        for (int window = 0; window < windowCount; window++) {
            rows.mergeLong(results.queryIds()[window], results.rowCounts()[window], Long::sum);
            earliestEnd = Math.min(earliestEnd, results.windowEnds()[window]);
            if (results.rowCounts()[window] > results.rowCounts()[largest]) {
                largest = window;
            }
        }
        if (windowCount > 0) {
            long delayMs = Math.max(0, clock.wallMs() - earliestEnd);
            if (slowest == null || delayMs > slowest.delayMs()) {
                slowest = new Slow(results.queryIds()[largest], delayMs, windowCount - 1);
            }
        }
    }

    /** Small folds are left out of the count of work, but each row is a unit, so the rows are a floor. */
    public Summary summarize(ShardId shard) {
        rows.forEach((queryId, count) -> work.mergeLong(queryId, count, Math::max));
        PriorityQueue<Hot> hottest = new PriorityQueue<>(Hot.HOTTEST_FIRST.reversed());
        for (Long2LongMap.Entry units : work.long2LongEntrySet()) {
            long queryId = units.getLongKey();
            hottest.add(new Hot(queryId, perSecond(units.getLongValue()), perSecond(rows.get(queryId))));
            if (hottest.size() > MOST_HOT) {
                hottest.remove();
            }
        }
        return new Summary(shard, hottest.stream().sorted(Hot.HOTTEST_FIRST).toList(), slowest);
    }

    private long perSecond(long count) {
        return perSecond(count, Math.max(1, spanMs));
    }

    public static long perSecond(long count, long spanMs) {
        return (1000 * count + spanMs - 1) / spanMs;
    }
}
