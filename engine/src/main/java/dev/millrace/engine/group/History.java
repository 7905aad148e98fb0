package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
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
    static final int FIRST_PANE_STEP = 2;
    static final int WARMING_STEPS = 5;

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

    /** Merges a cell that came after a later one of its epoch. Returns whether that began a pane. */
    boolean add(int group, ByteReader cell, long time, long paneStart) {
        int after = firstPaneSince(group, time + 1);
        boolean begins = after == oldest(group) || words[after - stride + TIME] < paneStart;
        int pane = begins ? begin(group, end(group) - after, time) : after - stride;
        layout.mergeWritten(cell, this, pane + CELL);
        return begins;
    }

    void mergeSince(int group, long time, Cells total, IntArrayList scratch) {
        int first = firstPaneSince(group, time);
        if (first < end(group)) {
            stretch(first, end(group), scratch);
            layout.merge(this, first + CELL, total, 0);
        }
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
                read += words[oldest] + words[end - stride] + words[end - 1];
            } else if (oldest < end) {
                int first = likelyPaneSince(oldest, end, time);
                int pane = step == FIRST_PANE_STEP + 1
                        ? first
                        : Math.min(end - stride, first + (int) words[first + REACH]);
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
    void tidy(long time, LongUnaryOperator paneStart, IntArrayList scratch) {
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
                stretch(Math.max(oldest, end - field(group, PANES_SINCE_RUN) * stride), end, scratch);
                setField(group, PANES_SINCE_RUN, 0);
            }
        }
    }

    /** The pane count, then for each pane its age at {@code now}, its reach in panes, and its cell. */
    void write(int group, long now, ByteWriter out) {
        out.putUnsigned((end(group) - oldest(group)) / stride);
        for (int pane = oldest(group); pane < end(group); pane += stride) {
            out.putUnsigned(now - words[pane + TIME]).putUnsigned((int) words[pane + REACH] / stride);
            layout.write(this, pane + CELL, out);
        }
    }

    /** Takes up what {@link #write} wrote, and returns the pane count. */
    int read(int group, long now, ByteReader in) {
        int count = in.getCount();
        for (int i = 0; i < count; i++) {
            int pane = begin(group, 0, now - in.getUnsigned());
            words[pane + REACH] = in.getUnsigned() * stride;
            layout.mergeWritten(in, this, pane + CELL);
        }
        return count;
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

    private void stretch(int first, int end, IntArrayList path) {
        path.clear();
        for (int pane = first; pane < end; pane += (int) words[pane + REACH]) {
            path.add(pane);
        }
        for (int i = path.size() - 2; i >= 0; i--) {
            int pane = path.getInt(i);
            layout.merge(this, path.getInt(i + 1) + CELL, this, pane + CELL);
            words[pane + REACH] = (long) end - pane;
        }
    }

    /** Without this, a long window would keep a pane for every slide of a short one that shares its group. */
    private void thin(int group, LongUnaryOperator paneStart, IntArrayList scratch) {
        int oldest = oldest(group);
        int kept = oldest;
        long previous = Long.MIN_VALUE;
        for (int pane = oldest; pane < end(group); pane += stride) {
            long time = words[pane + TIME];
            if (pane == oldest || paneStart.applyAsLong(time) > previous) {
                stretch(pane, end(group), scratch);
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
