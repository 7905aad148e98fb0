package dev.millrace.cluster.ticks;

import dev.millrace.cluster.ticks.TreeMessages.TickRun;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Ticks from the tree that a voter may not take yet: see {@link OwnTicks}. If it must make do with the tree after all, it would otherwise stand
 * still until its parent had sent them again, over a link that has just proved slow.
 */
final class WithheldTicks {
    private static final int MOST_TICKS = 256;
    private static final int MOST_BYTES = 1 << 20;

    private final TreeMap<Long, Bytes> byIndex = new TreeMap<>();
    private long bytes;

    /** {@code nextIndex} is the first tick that the view lacks. What finds no room is dropped. */
    void keep(TickRun run, long nextIndex) {
        forgetBefore(nextIndex);
        long index = run.firstIndex();
        for (Bytes tick : run.ticks()) {
            boolean fits = byIndex.size() < MOST_TICKS && bytes + tick.length() <= MOST_BYTES;
            if (index >= nextIndex && fits && !byIndex.containsKey(index)) {
                byIndex.put(index, Bytes.of(tick.toArray()));
                bytes += tick.length();
            }
            index++;
        }
    }

    /** The run, from the view on if the ticks between are here. Its own head must then prove them, since they may be of a lost log. */
    TickRun release(TickRun run, long nextIndex) {
        if (byIndex.isEmpty()) {
            return run;
        }
        List<Bytes> ticks = new ArrayList<>(
                byIndex.subMap(nextIndex, Math.max(nextIndex, run.firstIndex())).values());
        forgetBefore(Math.max(nextIndex, run.head().index() + 1));
        if (nextIndex + ticks.size() != run.firstIndex()) {
            return run;
        }
        ticks.addAll(run.ticks());
        return new TickRun(nextIndex, ticks, run.head(), run.leader());
    }

    private void forgetBefore(long index) {
        while (!byIndex.isEmpty() && byIndex.firstKey() < index) {
            bytes -= byIndex.pollFirstEntry().getValue().length();
        }
    }
}
