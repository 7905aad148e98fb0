package dev.millrace.engine.alarm;

import dev.millrace.engine.time.Gap;
import dev.millrace.records.Limits;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The gaps that a shard's timers skip. An instant's <em>running time</em> is what a clock that stops in gaps shows then. */
public final class Outages {
    /** In running time. No hold is nearly this long. */
    private static final long KEPT_MS = 2 * Limits.MAX_SIZE_MS;

    /** How early a shard hears of a gap is chance, so one counts only once it has begun. */
    private final NavigableMap<Long, Gap> ahead = new TreeMap<>();

    /** For each gap that has begun: its start, its end, and the running time throughout it. */
    private final LongArrayList froms = new LongArrayList(0);

    private final LongArrayList tos = new LongArrayList(0);
    private final LongArrayList stoppedAts = new LongArrayList(0);

    /** A gap may be added again. */
    public void add(Gap gap) {
        ahead.put(gap.from(), gap);
    }

    /** From now on, the gaps that began before this time count. */
    public void passTime(long time) {
        while (!ahead.isEmpty() && ahead.firstKey() < time) {
            Gap gap = ahead.pollFirstEntry().getValue();
            if (froms.isEmpty() || gap.from() > froms.topLong()) {
                long stoppedAt = runningTime(gap.from());
                froms.add(gap.from());
                tos.add(gap.to());
                stoppedAts.add(stoppedAt);
                int expired = lastAtOrBefore(stoppedAts, stoppedAt - KEPT_MS) + 1;
                List.of(froms, tos, stoppedAts).forEach(list -> list.removeElements(0, expired));
            }
        }
    }

    /** The gaps that count, for a checkpoint. */
    public List<Gap> begun() {
        return IntStream.range(0, froms.size())
                .mapToObj(i -> new Gap(froms.getLong(i), tos.getLong(i)))
                .toList();
    }

    /** The end of the gap that this instant is inside, or else the instant. */
    public long endOfGapAt(long time) {
        int gap = lastAtOrBefore(froms, time - 1);
        return gap < 0 ? time : Math.max(time, tos.getLong(gap));
    }

    /** The start of the gap that this instant is inside, or else the instant. */
    public long startOfGapAt(long time) {
        return endOfGapAt(time) > time ? froms.getLong(lastAtOrBefore(froms, time - 1)) : time;
    }

    /** The first instant outside every gap by which this much running time has passed. Only the gaps that end before a time count. */
    long after(long since, long runningMs, long endedBefore) {
        int last = tos.isEmpty() || since >= tos.topLong() ? -1 : lastAtOrBefore(tos, Math.max(0, endedBefore) - 1);
        if (last < 0 || since >= tos.getLong(last)) {
            return since + runningMs;
        }
        long due = runningTime(since) + runningMs;
        int gap = Math.min(last, lastAtOrBefore(stoppedAts, due));
        return gap < 0 ? since + runningMs : tos.getLong(gap) + due - stoppedAts.getLong(gap);
    }

    private long runningTime(long time) {
        int gap = lastAtOrBefore(froms, time);
        if (gap < 0) {
            return froms.isEmpty() ? time : stoppedAts.getLong(0) - (froms.getLong(0) - time);
        }
        return stoppedAts.getLong(gap) + Math.max(0, time - tos.getLong(gap));
    }

    /** Gaps with only one tick between them stop the clock at the same running time, so values may repeat. */
    private static int lastAtOrBefore(LongArrayList rising, long value) {
        int low = 0;
        for (int high = rising.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (rising.getLong(middle) <= value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low - 1;
    }
}
