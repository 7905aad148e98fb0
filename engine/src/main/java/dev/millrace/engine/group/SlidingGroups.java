package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one fold, with their panes. The newest pane is in their records, so that merging a partial touches little else. The older
 * ones are in the {@link History}.
 *
 * <p>A pane's time is that of its first rows, and all its rows are on one side of every open window's start. Rows come in order of time.
 */
public final class SlidingGroups extends Groups {
    public static final int WARMING_STEPS = 1 + History.WARMING_STEPS;
    static final long NEVER = Long.MIN_VALUE;

    /** So many windows with different starts keep their totals from when they are prepared until they close. */
    private static final int MOST_SUFFIXES = 4;

    final Sliding sliding;
    History history;

    /** Of the newest pane, or {@link #NEVER} if there is none. */
    long paneTime = NEVER;

    private @Nullable Suffix suffixes;
    private long suffixBytes;

    /** Every group's total from some time on. */
    private static final class Suffix extends Cells {
        long[] filled = new long[1];
        long start = NEVER;

        /** The newest pane is in it too. Its window is closing, so it is not needed again once anything changes. */
        boolean whole;

        @Nullable
        Suffix next;

        Suffix() {
            super(0);
        }

        @Override
        public long retainedBytes() {
            return super.retainedBytes() + (long) Long.BYTES * filled.length;
        }

        /** The totals so far stay. */
        void cover(int groups, int wordCount) {
            filled = LongArrays.grow(filled, 1 + groups / Tile.SLOTS);
            if (capacity() < groups * wordCount) {
                resize((groups + groups / 8) * wordCount);
            }
        }

        long warm(int step) {
            return step == 0 ? start : step == 1 ? filled[0] + warmWords(0, Math.min(capacity(), 16)) : 0;
        }
    }

    /** A suffix is whole. */
    private boolean closing;

    public SlidingGroups(CellLayout layout, Sliding sliding) {
        super(layout);
        this.sliding = sliding;
        history = new History(layout, sliding);
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + history.retainedBytes() + suffixBytes;
    }

    /**
     * Gets ready for rows of this time, which may never come.
     *
     * @param paneStart the latest start of an open window at or before {@code time}
     * @param neededFrom no open window sees anything earlier
     */
    public void moveTo(long time, long paneStart, long neededFrom, GroupScratch scratch) {
        if (closing) {
            forgetSuffixes();
        }
        if (paneTime < paneStart) {
            retire(neededFrom, scratch);
        }
        paneTime = paneTime == NEVER ? time : paneTime;
    }

    /** Merges one cell into the only group. Its place is the only element of {@code cell}. */
    public void addToOnlyGroup(Cells from, int[] cell, int[] scratch) {
        if (closing) {
            forgetSuffixes();
        }
        scratch[0] = size() == 0 ? fill(Bytes.EMPTY) : CELL;
        filled[0] = 1;
        layout.merge(from, cell, scratch, 1, this);
    }

    /** Does now what it can of {@link #since}, so that only the newest pane is left. */
    public void prepareSince(long start, GroupScratch scratch) {
        if (history.mayHaveRowsSince(start)) {
            suffixFrom(start, scratch);
        }
    }

    /** The window that starts then and ends now. It lasts until the next call of any other method that changes the groups. */
    public WindowGroups since(long start, GroupScratch scratch) {
        if (!history.mayHaveRowsSince(start)) {
            return paneTime >= start ? asWindow() : new WindowGroups(this, this, CELL, stride, new long[filled.length]);
        }
        Suffix suffix = suffixFrom(start, scratch);
        if (!suffix.whole) {
            suffixBytes -= suffix.retainedBytes();
            suffix.cover(size(), layout.wordCount());
            for (int tile = 0; tile < tileCount(); tile++) {
                scratch.merge(layout, tile(tile), filled[tile], Tile.of(suffix, tile, layout));
                suffix.filled[tile] |= filled[tile];
            }
            suffixBytes += suffix.retainedBytes();
            suffix.whole = closing = true;
        }
        return new WindowGroups(this, suffix, 0, layout.wordCount(), suffix.filled);
    }

    /**
     * Drops the panes before this time.
     *
     * @param thins whether panes may be joined, after which {@link #countSince} no longer works
     */
    public void tidy(long neededFrom, boolean thins, GroupScratch scratch) {
        history.tidy(neededFrom, thins, scratch);
        for (Suffix suffix = suffixes; suffix != null; suffix = suffix.next) {
            suffix.start = suffix.start < neededFrom ? NEVER : suffix.start;
        }
    }

    /** Drops the groups that have no rows in a window which holds all the others, once they are many. */
    public void keepOnly(WindowGroups longest, GroupScratch scratch) {
        if (longest.count() >= size() - size() / (history.isEmpty() ? 4 : 2)) {
            return;
        }
        IntArrayList kept = new IntArrayList();
        History old = history;
        history = new History(layout, sliding);
        HistoryBuilder builder = new HistoryBuilder(layout, history, scratch);
        for (int tile = 0; tile < tileCount(); tile++) {
            int first = kept.size();
            long live = longest.filled()[tile];
            for (long left = live; left != 0; left &= left - 1) {
                kept.add(tile * Tile.SLOTS + Long.numberOfTrailingZeros(left));
            }
            PaneStack stack = old.find(tile);
            if (stack != null && live != 0) {
                builder.addAll(stack, live, slot -> first + Long.bitCount(live & ((1L << slot) - 1)));
            }
        }
        builder.finish();
        rearrange(kept.elements(), kept.size());
    }

    /** How many groups have rows since a time, and how many pairs there are of a group and a slide in which it has some. */
    public record Counts(long groups, long groupSlides) {}

    /** The slides begin at {@code start}. */
    public Counts countSince(long time, long start, long slideMs) {
        long groups = 0;
        long groupSlides = 0;
        for (int tile = 0; tile < tileCount(); tile++) {
            long any = paneTime >= time ? filled[tile] : 0;
            long inSlide = any;
            long slide = any == 0 ? -1 : (paneTime - start) / slideMs;
            groupSlides += Long.bitCount(any);
            PaneStack stack = history.find(tile);
            for (int pane = stack == null ? -1 : stack.size() - 1;
                    stack != null && pane >= 0 && stack.timeOf(pane) >= time;
                    pane--) {
                inSlide = (stack.timeOf(pane) - start) / slideMs == slide ? inSlide : 0;
                slide = (stack.timeOf(pane) - start) / slideMs;
                groupSlides += Long.bitCount(stack.slotsOf(pane) & ~inSlide);
                inSlide |= stack.slotsOf(pane);
                any |= inSlide;
            }
            groups += Long.bitCount(any);
        }
        return new Counts(groups, groupSlides);
    }

    /** Reads what the first few groups will need, this many references away, and returns it. */
    public long warm(int step, boolean withHistory) {
        if (step == 0) {
            return paneTime + size();
        }
        long read = step == 1 ? warmRecords(0, SCANNED) + filled[0] : 0;
        int depth = step - 1;
        for (Suffix suffix = suffixes; suffix != null && depth >= 0; suffix = suffix.next) {
            read += suffix.warm(depth--);
        }
        return withHistory || step == 1 ? read + history.warm(step - 1) : read;
    }

    @Override
    boolean mayRenumber() {
        return history.isEmpty();
    }

    @Override
    void rearrange(int[] groups, int count) {
        suffixes = null;
        suffixBytes = 0;
        super.rearrange(groups, count);
    }

    /** Empties the newest pane, into the history if a window needs it. */
    private void retire(long neededFrom, GroupScratch scratch) {
        if (paneTime >= neededFrom && history.isEmpty()) {
            sort();
        }
        for (int tile = 0; tile < tileCount(); tile++) {
            if (filled[tile] != 0) {
                if (paneTime >= neededFrom) {
                    history.push(tile, paneTime, filled[tile], tile(tile), scratch);
                }
                tile(tile).clear(filled[tile]);
                filled[tile] = 0;
            }
        }
        paneTime = NEVER;
        forgetSuffixes();
    }

    private void forgetSuffixes() {
        closing = false;
        for (Suffix suffix = suffixes; suffix != null; suffix = suffix.next) {
            suffix.start = NEVER;
        }
    }

    private Suffix suffixFrom(long start, GroupScratch scratch) {
        Suffix unused = null;
        int count = 0;
        for (Suffix suffix = suffixes; suffix != null; suffix = suffix.next) {
            if (suffix.start == start) {
                return suffix;
            }
            count++;
            boolean free = suffix.start == NEVER || count == MOST_SUFFIXES;
            unused = unused == null && free ? suffix : unused;
        }
        if (unused == null) {
            unused = new Suffix();
            unused.next = suffixes;
            suffixes = unused;
        } else {
            suffixBytes -= unused.retainedBytes();
        }
        unused.clear(0, unused.capacity());
        unused.cover(size(), layout.wordCount());
        for (int tile = 0; tile < tileCount(); tile++) {
            unused.filled[tile] = history.read(tile, start, slotsIn(tile), Tile.of(unused, tile, layout), scratch);
        }
        unused.start = start;
        unused.whole = false;
        suffixBytes += unused.retainedBytes();
        return unused;
    }
}
