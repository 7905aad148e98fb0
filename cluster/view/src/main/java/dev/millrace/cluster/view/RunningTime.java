package dev.millrace.cluster.view;

import dev.millrace.engine.time.Gap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log's time less its skips: the stretches that it jumped over while no steady clock saw them pass. Everything that
 * expires goes by this, because a wrong clock and a long shutdown look alike. It is immutable.
 */
public final class RunningTime {
    public static final RunningTime UNBROKEN = new RunningTime(new long[0], new long[0]);

    /** Where each skip ends in the log's time, in rising order. */
    private final long[] ends;

    /** The length of each skip and all before it. */
    private final long[] totalsMs;

    private RunningTime(long[] ends, long[] totalsMs) {
        this.ends = ends;
        this.totalsMs = totalsMs;
    }

    /** The skip must begin at or after the end of the last. */
    RunningTime without(Gap skip) {
        int count = ends.length;
        RunningTime next = new RunningTime(Arrays.copyOf(ends, count + 1), Arrays.copyOf(totalsMs, count + 1));
        next.ends[count] = skip.to();
        next.totalsMs[count] = totalBefore(count) + skip.to() - skip.from();
        return next;
    }

    /** The running time at a time of the log. It stands still through a skip. */
    public long at(long time) {
        int found = Arrays.binarySearch(ends, time);
        int next = found >= 0 ? found : -found - 1;
        long running = time - totalBefore(next);
        return next == ends.length ? running : Math.min(running, ends[next] - totalsMs[next]);
    }

    public long between(long from, long to) {
        return at(to) - at(from);
    }

    /** The latest time of the log that is this much running time before {@code time}. */
    public long before(long time, long durationMs) {
        long running = at(time) - durationMs;
        int passed = ends.length;
        while (passed > 0 && ends[passed - 1] - totalsMs[passed - 1] > running) {
            passed--;
        }
        return running + totalBefore(passed);
    }

    public @Nullable Gap lastSkip() {
        return ends.length == 0 ? null : skip(ends.length - 1);
    }

    public List<Gap> skips() {
        List<Gap> skips = new ArrayList<>();
        for (int skip = 0; skip < ends.length; skip++) {
            skips.add(skip(skip));
        }
        return skips;
    }

    private Gap skip(int skip) {
        return new Gap(ends[skip] - totalsMs[skip] + totalBefore(skip), ends[skip]);
    }

    private long totalBefore(int skip) {
        return skip == 0 ? 0 : totalsMs[skip - 1];
    }
}
