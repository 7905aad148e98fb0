package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Tile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Makes the stacks of groups that come in order of number. A group comes as its <em>suffixes</em>: for each time at which it has
 * a pane, the total of its rows from then on. That form does not depend on which groups shared a tile, or on when they flipped.
 */
final class HistoryBuilder {
    private final CellLayout layout;
    private final SlidingGroups groups;
    private final GroupScratch scratch;

    /** The suffixes of the tile in hand. */
    private final LongArrayList times = new LongArrayList();

    private final IntArrayList slots = new IntArrayList();
    private final Cells cells = new Cells(0);
    private int tile;

    /** The groups have no stacks yet. */
    HistoryBuilder(SlidingGroups groups, GroupScratch scratch) {
        this.groups = groups;
        this.scratch = scratch;
        layout = groups.layout;
    }

    /** Takes one group's total from a time on. */
    interface Taker {
        void take(int slot, long time, Cells from, int cell);
    }

    void add(int group, long time, Cells from, int cell) {
        if (group / Tile.SLOTS != tile) {
            finish();
            tile = group / Tile.SLOTS;
        }
        int at = times.size() * layout.wordCount();
        if (at + layout.wordCount() > cells.capacity()) {
            cells.resize(2 * (at + layout.wordCount()));
        }
        from.copy(cell, cells, at, layout.wordCount());
        times.add(time);
        slots.add(group % Tile.SLOTS);
    }

    /** Adds some groups of another stack, whose new numbers are given by slot. */
    void addAll(PaneStack stack, long wanted, IntUnaryOperator numberOf) {
        forEachSuffix(
                stack,
                layout,
                wanted,
                scratch,
                (slot, time, from, cell) -> add(numberOf.applyAsInt(slot), time, from, cell));
    }

    /** In order of slot. */
    static void forEachSuffix(PaneStack stack, CellLayout layout, long wanted, GroupScratch scratch, Taker taker) {
        Long2LongSortedMap slotsByTime = new Long2LongAVLTreeMap();
        stack.listPanes(slotsByTime);
        Cells suffixes = new Cells(layout.wordCount()
                * slotsByTime
                        .values()
                        .longStream()
                        .mapToInt(all -> Long.bitCount(all & wanted))
                        .sum());
        LongArrayList suffixTimes = new LongArrayList();
        LongArrayList bySlot = new LongArrayList();
        Tile read = Tile.of(new Cells(Tile.SLOTS * layout.wordCount()), 0, layout);
        for (Long2LongMap.Entry pane : slotsByTime.long2LongEntrySet()) {
            long found = stack.read(pane.getLongKey(), pane.getLongValue() & wanted, read, 0, scratch);
            for (long left = found; left != 0; left &= left - 1) {
                int slot = Long.numberOfTrailingZeros(left);
                read.cells()
                        .copy(read.cellOf(slot), suffixes, suffixTimes.size() * layout.wordCount(), layout.wordCount());
                bySlot.add((long) slot << Integer.SIZE | suffixTimes.size());
                suffixTimes.add(pane.getLongKey());
            }
            read.clear(found);
            scratch.checkGrowth(suffixes.retainedBytes(), stack);
        }
        bySlot.sort(null);
        bySlot.forEach((long entry) -> taker.take(
                (int) (entry >>> Integer.SIZE),
                suffixTimes.getLong((int) entry),
                suffixes,
                (int) entry * layout.wordCount()));
    }

    /** Makes one segment of the tile in hand. */
    void finish() {
        if (times.isEmpty()) {
            return;
        }
        int[] byTime = new int[times.size()];
        Arrays.setAll(byTime, entry -> entry);
        LongArrays.radixSortIndirect(byTime, times.elements(), 0, byTime.length, false);
        PaneStack stack = groups.takeStack(tile);
        for (int next = 0; next < byTime.length; ) {
            long time = times.getLong(byTime[next]);
            Tile pane = scratch.spareTile(layout);
            long filled = 0;
            for (; next < byTime.length && times.getLong(byTime[next]) == time; next++) {
                int slot = slots.getInt(byTime[next]);
                cells.copy(byTime[next] * layout.wordCount(), pane.cells(), pane.cellOf(slot), layout.wordCount());
                filled |= 1L << slot;
            }
            stack.append(time, PaneStack.ALONE, filled, scratch.pack(pane, filled));
        }
        groups.putStack(tile, stack, stack.timeOf(stack.size() - 1));
        times.clear();
        slots.clear();
    }
}
