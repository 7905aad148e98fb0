package dev.millrace.cluster.view;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a watermark that follows the data has been, so that a subscriber's cursor can be turned into the log's time and
 * back. Marks are kept ever more thinly as they age, and every answer errs towards reading more.
 */
public final class WatermarkTrail {
    /** Both rise. The first mark is (0, 0), and the last is always kept. */
    private final LongArrayList times = LongArrayList.of(0);

    private final LongArrayList watermarks = LongArrayList.of(0);

    /** The watermark had reached at least this by that time. It is exact from the latest move on. */
    public long at(long time) {
        return watermarks.getLong(lastAtMost(times, time));
    }

    /** It had reached no more than this by that time. */
    long atMost(long time) {
        int mark = lastAtMost(times, time);
        return watermarks.getLong(mayLackMarksAfter(mark) ? mark + 1 : mark);
    }

    /** A time, no later than {@code now}, by which no window that ends after {@code end} had closed. */
    public long timeBefore(long end, long now) {
        int mark = lastAtMost(watermarks, end);
        if (mark == times.size() - 1) {
            return now;
        }
        return mayLackMarksAfter(mark) ? times.getLong(mark) : Math.min(now, times.getLong(mark + 1) - 1);
    }

    private boolean mayLackMarksAfter(int mark) {
        return mark < times.size() - 1 && mayDropBetween(times.getLong(mark), times.getLong(mark + 1), times.topLong());
    }

    /** Drops each mark whose neighbours are no further apart than half the newer one's age. */
    void add(long time, long watermark) {
        if (watermark <= watermarks.topLong()) {
            return;
        }
        times.add(time);
        watermarks.add(watermark);
        for (int mark = times.size() - 2; mark > 0; mark--) {
            if (mayDropBetween(times.getLong(mark - 1), times.getLong(mark + 1), time)) {
                times.removeLong(mark);
                watermarks.removeLong(mark);
            }
        }
    }

    Change.@Nullable WatermarkMoved lastMove(int streamId) {
        return times.size() == 1 ? null : new Change.WatermarkMoved(streamId, times.topLong(), watermarks.topLong());
    }

    /** Changes that rebuild it, less any marks that are due to go. */
    List<Change> toChanges(int streamId) {
        return IntStream.range(1, times.size())
                .<Change>mapToObj(
                        mark -> new Change.WatermarkMoved(streamId, times.getLong(mark), watermarks.getLong(mark)))
                .toList();
    }

    private static boolean mayDropBetween(long older, long newer, long now) {
        return 2 * (newer - older) <= now - newer;
    }

    private static int lastAtMost(LongArrayList rising, long value) {
        int found = Arrays.binarySearch(rising.elements(), 0, rising.size(), value);
        return found >= 0 ? found : Math.max(0, -found - 2);
    }
}
