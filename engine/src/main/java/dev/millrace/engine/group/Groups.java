package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Groups with one pane of rows, and their order by key. They outlast the pane, since they are likely to recur. */
public class Groups extends GroupRecords {
    /** What sorting costs for each group, in lookups. */
    private static final int LOOKUPS_FOR_A_SORT = 4;

    /** By tile, the groups that have rows. */
    long[] filled = new long[1];

    /** The first so many groups are numbered in order of key. */
    private int sortedCount;

    /** Some of the first groups in order of key, unless they are no more than the sorted ones. */
    private int[] order = IntArrays.EMPTY_ARRAY;

    /** Lookups since the last sort that another would have saved. */
    private long unsortedLookups;

    public Groups(CellLayout layout) {
        super(layout);
    }

    /** The most that a group keeps for each slide in which it has rows, if it has some neighbours. */
    public static int wordsInPane(CellLayout layout) {
        return 2 + layout.wordCount();
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + (long) Long.BYTES * filled.length + (long) Integer.BYTES * order.length;
    }

    /** Merges a run of written cells into distinct groups, whose numbers it overwrites. Returns how many had no rows before. */
    final int add(int[] groups, int count, ByteReader cells) {
        coverAllTiles();
        int begun = 0;
        for (int i = 0; i < count; i++) {
            begun += noteRows(groups[i]);
            groups[i] = cellOf(groups[i]);
        }
        layout.mergeWritten(cells, groups, count, this);
        return begun;
    }

    /** The group has rows. Returns 1 if it had none before, and otherwise 0. Its tile is {@linkplain #coverAllTiles covered}. */
    final int noteRows(int group) {
        int begun = (int) (~filled[group / Tile.SLOTS] >>> group) & 1;
        filled[group / Tile.SLOTS] |= 1L << group;
        return begun;
    }

    /** The cell of the group with this key, which then counts as having rows. It is added if need be. */
    public final int fill(Bytes key) {
        int group = find(key);
        coverAllTiles();
        filled[group / Tile.SLOTS] |= 1L << group;
        return cellOf(group);
    }

    /** It lasts until the groups next change. */
    public final WindowGroups asWindow() {
        return new WindowGroups(this, this, CELL, stride, filled);
    }

    /**
     * The groups' numbers in order of key, or null if that is the order of their numbers. It may number them anew, and costs nothing if none
     * is new.
     */
    public final int @Nullable [] sort() {
        if (size() <= Math.max(1, sortedCount)) {
            sortedCount = size();
            return null;
        }
        if (order.length < size()) {
            order = withNewGroups();
        }
        if (!mayRenumber()) {
            return order;
        }
        rearrange(order, size());
        return null;
    }

    boolean mayRenumber() {
        return true;
    }

    final int tileCount() {
        return (size() + Tile.SLOTS - 1) / Tile.SLOTS;
    }

    final Tile tile(int tile) {
        return new Tile(this, cellOf(tile * Tile.SLOTS), stride, layout.wordCount());
    }

    /** The slots of a tile that have a group. */
    final long slotsIn(int tile) {
        return -1L >>> Math.max(0, (tile + 1) * Tile.SLOTS - size());
    }

    final void coverAllTiles() {
        if (filled.length < tileCount()) {
            filled = LongArrays.grow(filled, tileCount());
        }
    }

    final int sortedCount() {
        return sortedCount;
    }

    final boolean isMostlySorted() {
        return sortedCount > size() - size() / 4;
    }

    /** Reads these groups' records, or as many as there are, and returns something of them. */
    final long warmRecords(int from, int count) {
        return warmWords(from * stride, Math.min(size(), from + count) * stride);
    }

    /** Hears of groups that were looked for in order of key. */
    final void noteWalkable(int[] groups, int count) {
        for (int i = 0; i < count; i++) {
            unsortedLookups += (sortedCount - 1 - groups[i]) >>> 31;
        }
    }

    final void sortIfWorthIt() {
        if (unsortedLookups > (long) LOOKUPS_FOR_A_SORT * size() && mayRenumber()) {
            sort();
        }
    }

    /** They are either all the groups in order of key, or some in order of number. */
    @Override
    void rearrange(int[] groups, int count) {
        long[] old = filled;
        filled = new long[1 + count / Tile.SLOTS];
        int stillSorted = 0;
        for (int i = 0; i < count; i++) {
            filled[i / Tile.SLOTS] |= (old[groups[i] / Tile.SLOTS] >>> groups[i] & 1) << i;
            stillSorted += groups[i] < sortedCount ? 1 : 0;
        }
        sortedCount = count == size() ? count : stillSorted;
        order = IntArrays.EMPTY_ARRAY;
        unsortedLookups = 0;
        super.rearrange(groups, count);
    }

    /** Notes how many groups came in order of key. */
    final void findSorted() {
        for (sortedCount = Math.min(1, size());
                sortedCount < size() && compareKeys(sortedCount - 1, sortedCount) < 0; ) {
            sortedCount++;
        }
    }

    /** Sorts only the groups that have come since the last time, and gallops through the others to place them. */
    private int[] withNewGroups() {
        int known = Math.max(sortedCount, order.length);
        int[] all = Arrays.copyOf(order, size());
        for (int group = order.length > sortedCount ? known : 0; group < size(); group++) {
            all[group] = group;
        }
        int[] added = Arrays.copyOfRange(all, known, size());
        IntArrays.stableSort(added, this::compareKeys);
        int end = known;
        for (int i = added.length - 1; i >= 0; i--) {
            int place = end;
            for (int step = 1; step > 0; ) {
                boolean before = place >= step && compareKeys(added[i], all[place - step]) < 0;
                place -= before ? step : 0;
                step = before ? 2 * step : step / 2;
            }
            System.arraycopy(all, place, all, place + i + 1, end - place);
            all[place + i] = added[i];
            end = place;
        }
        return all;
    }
}
