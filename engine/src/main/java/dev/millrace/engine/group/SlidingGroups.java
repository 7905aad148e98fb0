package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Tile;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some groups with their panes. The newest pane is in their records, so that merging a partial touches little else. The older
 * ones are in a {@link PaneStack} for each tile of 64 groups.
 *
 * <p>A pane's time is that of its first rows, and all its rows are on one side of every open window's start. Rows come in order of time.
 */
public class SlidingGroups extends Groups {
    public static final int WARMING_STEPS = 6;

    static final long NEVER = Long.MIN_VALUE;

    /** So many windows with different starts keep their totals from when they are prepared until they close. */
    private static final int MOST_SUFFIXES = 4;

    /** Up to so many groups, coming back to them would cost more than sliding them does. */
    private static final int MOST_UNPREPARED = Tile.SLOTS / 2;

    private static final PaneStack[] NO_STACKS = {};
    private static final int OWN_BYTES = 96;

    /** Of the newest pane, or {@link #NEVER} if there is none. */
    long paneTime = NEVER;

    /** No pane in the stacks is later. */
    long stackedTime = NEVER;

    private @Nullable PaneStack[] stacks = NO_STACKS;
    private long stackBytes;
    final Sliding sliding;
    private long tidiedAt = NEVER;
    private @Nullable Suffix suffixes;
    private long suffixBytes;

    /** A suffix is whole. */
    private boolean closing;

    public SlidingGroups(CellLayout layout, Sliding sliding) {
        super(layout);
        this.sliding = sliding;
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + OWN_BYTES + (long) Integer.BYTES * stacks.length + stackBytes + suffixBytes;
    }

    /** No pane is later. */
    public final long newestTime() {
        return Math.max(paneTime, stackedTime);
    }

    /** Whether it pays to {@link #prepareSince} ahead of a window's end. */
    public final boolean isWorthPreparing() {
        return size() > MOST_UNPREPARED;
    }

    /**
     * Gets ready for rows of the edges' time.
     *
     * @param queryStart they must not join the rows from before this
     */
    public final void moveTo(Grids.Edges edges, long queryStart, GroupScratch scratch) {
        if (closing) {
            forgetSuffixes();
        }
        if (paneTime != NEVER && paneTime < Math.max(edges.paneStart(), queryStart)) {
            retire(edges.neededFrom(), scratch);
        }
        if (paneTime == NEVER) {
            // On measured time, a pane may come after a window's end that it precedes.
            paneTime = Math.max(edges.time(), stackedTime);
        }
    }

    /** Ends the newest pane if it can take no more rows. Every window that ends by the edges' time has closed. */
    public final void passTo(Grids.Edges edges, GroupScratch scratch) {
        if (paneTime != NEVER && paneTime < edges.paneStart()) {
            retire(edges.neededFrom(), scratch);
        }
    }

    /** Does now what it can of {@link #since}, so that only the newest pane is left. */
    public final void prepareSince(long start, GroupScratch scratch) {
        if (hasStackedSince(start) && findSuffix(start) == null) {
            keepSuffix(start, scratch);
        }
    }

    /** The window that starts then and ends now. It lasts until the next call that changes the groups or uses the scratch space. */
    public final WindowGroups since(long start, GroupScratch scratch) {
        return since(start, isWorthPreparing(), -1, scratch);
    }

    /**
     * The same.
     *
     * @param keeps whether the totals stay for the next reader
     * @param wanted if not, the slots of each tile that this one reads
     */
    final WindowGroups since(long start, boolean keeps, long wanted, GroupScratch scratch) {
        if (!hasStackedSince(start)) {
            return paneTime >= start ? asWindow() : new WindowGroups(this, this, CELL, stride, new long[filled.length]);
        }
        Suffix suffix = findSuffix(start);
        if (suffix == null && !keeps) {
            suffix = scratch.suffix;
            readStacks(start, wanted, suffix, scratch);
            addNewest(wanted, suffix, scratch);
        } else if (suffix == null || !suffix.whole) {
            suffix = suffix == null ? keepSuffix(start, scratch) : suffix;
            suffixBytes -= suffix.retainedBytes();
            addNewest(-1, suffix, scratch);
            suffixBytes += suffix.retainedBytes();
            suffix.whole = closing = true;
        }
        return new WindowGroups(this, suffix, 0, wordCount(), suffix.filled);
    }

    /**
     * Drops the panes that no window needs which ends now or later. Only the first call for an end does anything.
     *
     * @param thins whether panes may be joined, after which {@link #countSince} no longer works
     */
    public final void tidy(long end, boolean thins, GroupScratch scratch) {
        if (tidiedAt == end || stackBytes == 0) {
            return;
        }
        tidiedAt = end;
        Grids grids = sliding.grids();
        long neededFrom = grids.at(end).closingFrom();
        for (Suffix suffix = suffixes; suffix != null; suffix = suffix.next) {
            suffix.start = suffix.start < neededFrom ? NEVER : suffix.start;
        }
        for (int tile = 0; tile < stacks.length; tile++) {
            if (stacks[tile] != null) {
                PaneStack stack = takeStack(tile);
                stack.dropBefore(neededFrom);
                if (thins && stack.isDueThinning()) {
                    stack.thin(time -> Math.max(grids.openStartBy(time, end), sliding.queryStartBy(time)), scratch);
                }
                putStack(tile, stack, stackedTime);
            }
        }
    }

    /** Comes before each window that closes, and does as {@link #tidy} does. */
    public void beginClosing(long end, boolean thins, GroupScratch scratch) {
        tidy(end, thins, scratch);
    }

    /** As how many groups the reading of a window counts. */
    public int weight() {
        return size();
    }

    /** Drops the groups that have no rows in a window which holds all the others, once they are many. */
    public final void keepOnly(WindowGroups longest, GroupScratch scratch) {
        if (hasFewKeys() || longest.count() >= size() - size() / (stackBytes == 0 ? 4 : 2)) {
            return;
        }
        IntArrayList kept = new IntArrayList();
        @Nullable PaneStack[] old = stacks;
        dropStacks();
        HistoryBuilder builder = new HistoryBuilder(this, scratch);
        for (int tile = 0; tile < tileCount(); tile++) {
            int first = kept.size();
            long live = longest.filled()[tile];
            for (long left = live; left != 0; left &= left - 1) {
                kept.add(tile * Tile.SLOTS + Long.numberOfTrailingZeros(left));
            }
            PaneStack stack = tile < old.length ? old[tile] : null;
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
    public final Counts countSince(long time, long start, long slideMs) {
        return countSince(time, start, slideMs, -1);
    }

    /** Of these slots in each tile. */
    final Counts countSince(long time, long start, long slideMs, long wanted) {
        long groups = 0;
        long groupSlides = 0;
        for (int tile = 0; tile < tileCount(); tile++) {
            long any = paneTime >= time ? filled[tile] & wanted : 0;
            long inSlide = any;
            long slide = any == 0 ? -1 : (paneTime - start) / slideMs;
            groupSlides += Long.bitCount(any);
            PaneStack stack = findStack(tile);
            for (int pane = stack == null ? -1 : stack.size() - 1;
                    stack != null && pane >= 0 && stack.timeOf(pane) >= time;
                    pane--) {
                inSlide = (stack.timeOf(pane) - start) / slideMs == slide ? inSlide : 0;
                slide = (stack.timeOf(pane) - start) / slideMs;
                groupSlides += Long.bitCount(stack.slotsOf(pane) & wanted & ~inSlide);
                inSlide |= stack.slotsOf(pane) & wanted;
                any |= inSlide;
            }
            groups += Long.bitCount(any);
        }
        return new Counts(groups, groupSlides);
    }

    /** Reads what a merge will need, this many references away, and returns it. */
    public final long warmForMerge(int step) {
        return step == 0
                ? paneTime + size() + suffixBytes
                : warmRecords(0, size() <= Tile.SLOTS ? Tile.SLOTS : 0) + warmTable() + filled[0] + stacks.length;
    }

    /** The same for sliding the first tile. */
    public final long warmForClose(int step) {
        if (step < 2) {
            return step == 0 ? warmForMerge(0) : warmRecords(0, Tile.SLOTS) + filled[0] + retainedBytes();
        }
        PaneStack stack = findStack(0);
        long read = stack == null || suffixes != null ? 0 : stack.warm(step - 2);
        int depth = step - 2;
        for (Suffix suffix = suffixes; suffix != null && depth >= 0; suffix = suffix.next) {
            read += suffix.warm(depth--);
        }
        return read;
    }

    @Override
    boolean mayRenumber() {
        return stackBytes == 0;
    }

    @Override
    final void rearrange(int[] groups, int count) {
        dropSuffixes();
        super.rearrange(groups, count);
    }

    final @Nullable PaneStack findStack(int tile) {
        return tile < stacks.length ? stacks[tile] : null;
    }

    /** The tile's stack, which is made if need be, for a change that ends with {@link #putStack}. */
    final PaneStack takeStack(int tile) {
        PaneStack stack = findStack(tile);
        if (stack == null) {
            long slides = Math.min(PaneStack.LONGEST_SEGMENT, sliding.grids().fewestSlides());
            return new PaneStack(layout, 1 + (int) Math.floorMod(HashCommon.mix(sliding.seed()) + tile, slides));
        }
        stackBytes -= stack.retainedBytes();
        return stack;
    }

    /** The stack has no pane after this time. */
    final void putStack(int tile, PaneStack stack, long time) {
        if (tile >= stacks.length) {
            stacks = Arrays.copyOf(stacks, tile + 1 + tile / 2);
        }
        stackedTime = Math.max(stackedTime, time);
        if (stack.isEmpty()) {
            stacks[tile] = null;
        } else {
            stackBytes += stack.retainedBytes();
            // A store that changes nothing would still cost the collector a look.
            if (stacks[tile] != stack) {
                stacks[tile] = stack;
            }
        }
    }

    final void dropStacks() {
        stacks = NO_STACKS;
        stackBytes = 0;
    }

    final void dropSuffixes() {
        suffixes = null;
        suffixBytes = 0;
    }

    /** Whether the totals from this start are kept, or can be without pushing others out. */
    final boolean hasRoomForSuffix(long start) {
        int count = 0;
        for (Suffix suffix = suffixes; suffix != null; suffix = suffix.next) {
            if (suffix.start == start) {
                return true;
            }
            count += suffix.start == NEVER ? 0 : 1;
        }
        return count < MOST_SUFFIXES;
    }

    final void forgetSuffixes() {
        closing = false;
        for (Suffix suffix = suffixes; suffix != null; suffix = suffix.next) {
            suffix.start = NEVER;
        }
    }

    private boolean hasStackedSince(long time) {
        return stackBytes > 0 && stackedTime >= time;
    }

    /** Empties the newest pane, into the stacks if a window needs it. */
    private void retire(long neededFrom, GroupScratch scratch) {
        if (paneTime >= neededFrom && mayRenumber()) {
            sort();
        }
        for (int tile = 0; tile < tileCount(); tile++) {
            if (filled[tile] != 0) {
                Tile newest = tile(tile);
                if (paneTime >= neededFrom) {
                    PaneStack stack = takeStack(tile);
                    stack.push(paneTime, filled[tile], newest, scratch);
                    putStack(tile, stack, paneTime);
                }
                newest.clear(filled[tile]);
                filled[tile] = 0;
            }
        }
        paneTime = NEVER;
        forgetSuffixes();
    }

    final @Nullable Suffix findSuffix(long start) {
        Suffix suffix = suffixes;
        while (suffix != null && suffix.start != start) {
            suffix = suffix.next;
        }
        return suffix;
    }

    private Suffix keepSuffix(long start, GroupScratch scratch) {
        // The one with the earliest start is unused, or the likeliest to be.
        Suffix unused = suffixes;
        int count = 0;
        for (Suffix suffix = suffixes; unused != null && suffix != null; suffix = suffix.next) {
            count++;
            unused = suffix.start < unused.start ? suffix : unused;
        }
        if (unused == null || (unused.start != NEVER && count < MOST_SUFFIXES)) {
            unused = new Suffix();
            unused.next = suffixes;
            suffixes = unused;
        } else {
            suffixBytes -= unused.retainedBytes();
        }
        readStacks(start, -1, unused, scratch);
        unused.start = start;
        unused.whole = false;
        suffixBytes += unused.retainedBytes();
        return unused;
    }

    private void readStacks(long start, long wanted, Suffix into, GroupScratch scratch) {
        into.empty(size(), wordCount());
        for (int tile = 0; tile < tileCount(); tile++) {
            if (findStack(tile) != null) {
                PaneStack stack = takeStack(tile);
                into.filled[tile] = stack.read(start, slotsIn(tile) & wanted, Tile.of(into, tile, layout), 0, scratch);
                putStack(tile, stack, stackedTime);
            }
        }
    }

    private void addNewest(long wanted, Suffix into, GroupScratch scratch) {
        into.cover(size(), wordCount());
        for (int tile = 0; tile < tileCount(); tile++) {
            scratch.merge(layout, tile(tile), filled[tile] & wanted, Tile.of(into, tile, layout));
            into.filled[tile] |= filled[tile] & wanted;
        }
    }
}
