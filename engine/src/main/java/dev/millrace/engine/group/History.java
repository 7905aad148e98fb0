package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.LongUnaryOperator;

/**
 * One group's panes, oldest first, from which any number of windows are read. A window always ends now, so it is the
 * merge of a suffix.
 *
 * <p>A pane is its time, its <em>reach</em> and a cell. The cell covers the panes from its own up to the one that it
 * reaches, at first just itself. Reading a suffix follows the reaches, and then stretches every pane it passed up to the
 * newest, as path compression does in union-find. So a slide costs about two merges whatever the window's size, needs no
 * subtraction, and keeps no state for any one query. The newest pane is never covered, so it can still take rows.
 *
 * <p>A pane's time is that of some row in it, and all its rows are on one side of every window's start.
 */
public class History extends Cells {
    private static final int TIME = 0;
    private static final int REACH = 1;
    private static final int CELL = 2;

    /** Panes are joined in runs of this many as they come, so that no read has to walk a long window pane by pane. */
    private static final int RUN = 64;

    private final CellLayout layout;
    private int oldest;
    private int end;
    private int panesSinceRun;
    private int panesAtNextThinning = 2 * RUN;

    History(CellLayout layout) {
        super(CELL + layout.wordCount());
        this.layout = layout;
    }

    public final boolean isEmpty() {
        return oldest == end;
    }

    public final boolean hasRowsSince(long time) {
        return oldest < end && words[end - stride() + TIME] >= time;
    }

    final int wordsInUse() {
        return end - oldest;
    }

    /**
     * The cell for rows that count from {@code time}, which is no earlier than any time yet read up to.
     *
     * @param paneStart the latest window start at or before {@code time}
     */
    final int cellFor(long time, long paneStart) {
        int stride = stride();
        int after = end;
        while (after > oldest && words[after - stride + TIME] > time) {
            after -= stride;
        }
        boolean begins = after == oldest || words[after - stride + TIME] < paneStart;
        return (begins ? insert(end - after, time) : after - stride) + CELL;
    }

    /** Merges all rows since {@code time}, of which there are some, into the first cell of {@code total}. */
    public final void mergeSince(long time, Cells total, IntArrayList scratch) {
        int first = firstPaneSince(time);
        int newest = end - stride();
        if (first < newest) {
            stretchToNewest(first, scratch);
            layout.merge(this, first + CELL, total, 0);
        }
        layout.merge(this, newest + CELL, total, 0);
    }

    /** How many of the slides that begin at {@code start} have rows since {@code time}. */
    public final int slidesWithRows(long time, long start, long slideMs) {
        int count = 0;
        long slideEnd = Long.MIN_VALUE;
        for (int pane = firstPaneSince(time); pane < end; pane += stride()) {
            long paneTime = words[pane + TIME];
            if (paneTime >= slideEnd) {
                count++;
                slideEnd = paneTime - (paneTime - start) % slideMs + slideMs;
            }
        }
        return count;
    }

    /**
     * Drops the panes before {@code time}, and now and then those at which no window starts any more. Call it only
     * between epochs.
     *
     * @param paneStart the latest start of an open window at or before a given time
     */
    public final void tidy(long time, LongUnaryOperator paneStart, IntArrayList scratch) {
        int stride = stride();
        while (oldest < end && words[oldest + TIME] < time) {
            oldest += stride;
        }
        if (end - oldest >= panesAtNextThinning * stride) {
            thin(paneStart, scratch);
        } else if (panesSinceRun >= RUN) {
            stretchToNewest(Math.max(oldest, end - (panesSinceRun + 1) * stride), scratch);
            panesSinceRun = 0;
        }
    }

    /** The pane count, then for each pane its time since the last, its reach in panes, and its cell. */
    public final void write(ByteWriter out) {
        int stride = stride();
        out.putUnsigned((end - oldest) / stride);
        long previous = 0;
        for (int pane = oldest; pane < end; pane += stride) {
            out.putUnsigned(words[pane + TIME] - previous).putUnsigned((int) words[pane + REACH] / stride);
            layout.write(this, pane + CELL, out);
            previous = words[pane + TIME];
        }
    }

    /** Takes up what {@link #write} wrote, and returns the pane count. */
    public final int read(ByteReader in) {
        int count = in.getCount();
        long time = 0;
        for (int i = 0; i < count; i++) {
            time += in.getUnsigned();
            int pane = insert(0, time);
            words[pane + REACH] = in.getUnsigned() * stride();
            layout.mergeWritten(in, this, pane + CELL);
        }
        return count;
    }

    private int stride() {
        return CELL + layout.wordCount();
    }

    /** Makes an empty pane with this many words after it. */
    private int insert(int laterWords, long time) {
        int stride = stride();
        if (end + stride > capacity()) {
            makeRoom();
        }
        int pane = end - laterWords;
        if (laterWords > 0) {
            move(pane, pane + stride, laterWords);
        }
        clear(pane, pane + stride);
        words[pane + TIME] = time;
        words[pane + REACH] = stride;
        end += stride;
        panesSinceRun++;
        return pane;
    }

    private void makeRoom() {
        move(oldest, 0, end - oldest);
        end -= oldest;
        oldest = 0;
        int panes = end / stride();
        int wanted = (panes + 1 + panes / 4) * stride();
        if (capacity() < wanted || capacity() > 4 * wanted) {
            resize(wanted + panes / 4 * stride());
        }
    }

    private int firstPaneSince(long time) {
        if (oldest == end || words[oldest + TIME] >= time) {
            return oldest;
        }
        int stride = stride();
        int before = 0;
        int since = (end - oldest) / stride;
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

    private void stretchToNewest(int first, IntArrayList path) {
        int newest = end - stride();
        path.clear();
        for (int pane = first; pane < newest; pane += (int) words[pane + REACH]) {
            path.add(pane);
        }
        for (int i = path.size() - 2; i >= 0; i--) {
            int pane = path.getInt(i);
            layout.merge(this, path.getInt(i + 1) + CELL, this, pane + CELL);
            words[pane + REACH] = (long) newest - pane;
        }
    }

    /** Without this, a long window would keep a pane for every slide of a short one that shares its group. */
    private void thin(LongUnaryOperator paneStart, IntArrayList scratch) {
        int stride = stride();
        int newest = end - stride;
        int kept = oldest;
        long previous = Long.MIN_VALUE;
        for (int pane = oldest; pane <= newest; pane += stride) {
            long time = words[pane + TIME];
            if (pane == oldest || pane == newest || paneStart.applyAsLong(time) > previous) {
                stretchToNewest(pane, scratch);
                move(pane, kept, stride);
                kept += stride;
            }
            previous = time;
        }
        end = kept;
        for (int pane = oldest; pane < end - stride; pane += stride) {
            words[pane + REACH] = (long) end - stride - pane;
        }
        panesSinceRun = 0;
        panesAtNextThinning = 2 * Math.max(RUN, (end - oldest) / stride);
    }
}
