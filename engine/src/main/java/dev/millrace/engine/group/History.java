package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Merges;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.LongUnaryOperator;

/**
 * Each group's panes but its newest, oldest first, from which any number of windows are read. A window always ends now,
 * so it is the merge of a suffix.
 *
 * <p>A pane is its time, its <em>reach</em> and a cell. The cell covers the panes from its own up to the one that it
 * reaches, at first just itself. Reading a suffix follows the reaches, and then stretches every pane it passed to the
 * end, as path compression does in union-find. So a slide costs about two merges whatever the window's size, needs no
 * subtraction, and keeps no state for any one query.
 */
final class History extends PaneQueues {
    static final int WARMING_STEPS = 5;
    private static final int FIRST_PANE_STEP = 2;

    private static final int TIME = 0;
    private static final int REACH = 1;
    private static final int CELL = 2;

    /** Panes are joined in runs of this many as they come, so that no read has to walk a long window pane by pane. */
    private static final int RUN = 64;

    private static final int PANES_SINCE_RUN = FIRST_COUNTER;
    private static final int PANES_AFTER_THINNING = FIRST_COUNTER + 1;

    private final CellLayout layout;

    History(CellLayout layout) {
        super(CELL + layout.wordCount());
        this.layout = layout;
    }

    void append(int group, long time, Cells from, int cell) {
        int pane = begin(group, 0, time);
        from.copy(cell, this, pane + CELL, layout.wordCount());
    }

    /**
     * Merges a cell that came after a later one of its epoch. Returns whether that began a pane.
     */
    boolean add(int group, Cells from, int cell, long time, long paneStart) {
        int after = firstPaneSince(group, time + 1);
        boolean begins = after == oldest(group) || words[after - stride + TIME] < paneStart;
        int pane = begins ? begin(group, end(group) - after, time) : after - stride;
        layout.merge(from, new int[] {cell}, new int[] {pane + CELL}, 1, this);
        return begins;
    }

    void mergeSince(int[] groups, int count, long time, Totals totals, GroupScratch scratch) {
        if (groupLimit() == 0) {
            return;
        }
        for (int i = 0; i < count; i++) {
            int first = firstPaneSince(groups[i], time);
            int end = end(groups[i]);
            if (first < end) {
                planStretch(first, end, scratch.stretches);
                scratch.merges.add(first + CELL, totals.cells[i]);
            }
        }
        stretch(scratch.stretches);
        scratch.merges.run(layout, this, totals);
    }

    void prepareSince(long time, Merges stretches) {
        for (int group = 0; group < groupLimit(); group++) {
            planStretch(firstPaneSince(group, time), end(group), stretches);
            if (group % CellLayout.RUN == 0) {
                stretch(stretches);
            }
        }
        stretch(stretches);
    }

    /** Reads what {@link #mergeSince} will need for these groups, this many references away, and returns it. */
    long warm(int step, int from, int to, long time) {
        if (step < FIRST_PANE_STEP) {
            return step == 0 ? stride : end(from);
        }
        long read = 0;
        for (int group = from; group < to; group++) {
            int oldest = oldest(group);
            int end = end(group);
            if (oldest < end && step == FIRST_PANE_STEP) {
                read += words[oldest] + words[oldest + stride - 1];
            } else if (oldest < end) {
                int first = likelyPaneSince(oldest, end, time);
                int reached = first + (int) words[first + REACH];
                int pane = step > FIRST_PANE_STEP + 1 && reached < end ? reached : first;
                read += words[pane] + words[pane + stride - 1];
            }
        }
        return read;
    }

    /** In how many slides, counted back from {@code until}, the group has rows since {@code time}. */
    int slidesWithRows(int group, long time, long until, long slideMs) {
        int count = 0;
        long lastSlide = -1;
        for (int pane = firstPaneSince(group, time); pane < end(group) && words[pane + TIME] < until; pane += stride) {
            long slide = (until - 1 - words[pane + TIME]) / slideMs;
            count += slide != lastSlide ? 1 : 0;
            lastSlide = slide;
        }
        return count;
    }

    /** Drops the panes before {@code time}, and now and then those at which no window starts any more. */
    void tidy(long time, LongUnaryOperator paneStart, Merges scratch) {
        for (int group = 0; group < groupLimit(); group++) {
            int oldest = oldest(group);
            int end = end(group);
            while (oldest < end && words[oldest + TIME] < time) {
                oldest += stride;
            }
            shrinkTo(group, oldest, end);
            if (end - oldest >= 2 * Math.max(RUN, field(group, PANES_AFTER_THINNING)) * stride) {
                thin(group, paneStart, scratch);
            } else if (field(group, PANES_SINCE_RUN) >= RUN) {
                planStretch(Math.max(oldest, end - field(group, PANES_SINCE_RUN) * stride), end, scratch);
                stretch(scratch);
                setField(group, PANES_SINCE_RUN, 0);
            }
        }
    }

    /** The pane count, then each pane's age at {@code now} and reach in panes, then their cells. */
    void write(int group, long now, IntArrayList scratch, ByteWriter out) {
        out.putUnsigned((end(group) - oldest(group)) / stride);
        for (int pane = oldest(group); pane < end(group); pane += stride) {
            out.putUnsigned(now - words[pane + TIME]).putUnsigned((int) words[pane + REACH] / stride);
        }
        listCells(group, scratch);
        layout.write(this, scratch.elements(), scratch.size(), out);
    }

    /** Takes up what {@link #write} wrote, and returns the pane count. */
    int read(int group, long now, IntArrayList scratch, ByteReader in) {
        int count = in.getCount();
        for (int i = 0; i < count; i++) {
            int pane = begin(group, 0, now - in.getUnsigned());
            words[pane + REACH] = in.getUnsigned() * stride;
        }
        listCells(group, scratch);
        layout.mergeWritten(in, scratch.elements(), count, this);
        return count;
    }

    private void listCells(int group, IntArrayList cells) {
        cells.clear();
        for (int pane = oldest(group); pane < end(group); pane += stride) {
            cells.add(pane + CELL);
        }
    }

    private int begin(int group, int laterWords, long time) {
        int pane = insert(group, laterWords);
        words[pane + TIME] = time;
        words[pane + REACH] = stride;
        setField(group, PANES_SINCE_RUN, field(group, PANES_SINCE_RUN) + 1);
        return pane;
    }

    private int firstPaneSince(int group, long time) {
        int oldest = oldest(group);
        if (oldest == end(group) || words[oldest + TIME] >= time) {
            return oldest;
        }
        int likely = likelyPaneSince(oldest, end(group), time);
        if (words[likely + TIME] >= time && words[likely - stride + TIME] < time) {
            return likely;
        }
        int before = 0;
        int since = (end(group) - oldest) / stride;
        while (since - before > 1) {
            int middle = (before + since) >>> 1;
            if (words[oldest + middle * stride + TIME] < time) {
                before = middle;
            } else {
                since = middle;
            }
        }
        return oldest + since * stride;
    }

    /** The first pane since {@code time} if the panes are evenly spaced, as a busy group's are, or else the last. */
    private int likelyPaneSince(int oldest, int end, long time) {
        long skipped = time - words[oldest + TIME];
        if (time <= words[oldest + TIME]) {
            return oldest;
        }
        double share = Math.min(1, (double) skipped / (words[end - stride + TIME] - words[oldest + TIME]));
        return oldest + stride * (int) Math.round(share * ((end - oldest) / stride - 1));
    }

    /** Makes the panes on the path from the first reach the end. Their cells only follow at {@link #stretch}. */
    private void planStretch(int first, int end, Merges stretches) {
        for (int pane = first; pane < end && pane + words[pane + REACH] < end; ) {
            int next = pane + (int) words[pane + REACH];
            stretches.add(next + CELL, pane + CELL);
            words[pane + REACH] = (long) end - pane;
            pane = next;
        }
    }

    private void stretch(Merges planned) {
        planned.reverse();
        planned.run(layout, this, this);
    }

    /** Without this, a long window would keep a pane for every slide of a short one that shares its group. */
    private void thin(int group, LongUnaryOperator paneStart, Merges scratch) {
        int oldest = oldest(group);
        int kept = oldest;
        long previous = Long.MIN_VALUE;
        for (int pane = oldest; pane < end(group); pane += stride) {
            long time = words[pane + TIME];
            if (pane == oldest || paneStart.applyAsLong(time) > previous) {
                planStretch(pane, end(group), scratch);
                stretch(scratch);
                copy(pane, this, kept, stride);
                kept += stride;
            }
            previous = time;
        }
        shrinkTo(group, oldest, kept);
        for (int pane = oldest; pane < kept; pane += stride) {
            words[pane + REACH] = (long) kept - pane;
        }
        setField(group, PANES_SINCE_RUN, 0);
        setField(group, PANES_AFTER_THINNING, (kept - oldest) / stride);
    }
}
