package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Merges;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * The groups of one fold, with their panes. A group's newest pane is in its record, so that merging a partial touches
 * little else. Its older ones are in the {@link History}.
 *
 * <p>A pane's time is that of some row in it, and all its rows are on one side of every open window's start.
 */
public final class Groups extends GroupRecords {
    /** The newest pane's time. It is stored with its sign flipped, so that a new record has {@link #NEVER}. */
    private static final int TIME = 1;

    private static final long NEVER = Long.MIN_VALUE;
    private static final int CELL = 2;

    /** What sorting costs for each group, in lookups. */
    private static final int LOOKUPS_FOR_A_SORT = 4;

    public static final long NO_PANES = Long.MAX_VALUE;
    public static final int WARMING_STEPS = 1 + History.WARMING_STEPS;

    /**
     * Where rows belong.
     *
     * @param time they count from here, which is no earlier than any time yet read up to
     * @param paneStart the latest start of an open window at or before {@code time}
     * @param neededFrom no open window sees anything earlier
     */
    public record Placement(long time, long paneStart, long neededFrom) {}

    private final CellLayout layout;
    private final History history;

    /** No pane of this epoch is later. */
    private long latestTime = NEVER;

    /** A newest pane from before this keeps its time, but its rows are in the history, and it takes no more. */
    private long retiredBefore = NEVER;

    /** The first so many groups are in order of key. */
    private int sortedCount;

    /** Lookups since the last sort that another would have saved. */
    private long unsortedLookups;

    public Groups(CellLayout layout) {
        super(wordsInPane(layout));
        this.layout = layout;
        history = new History(layout);
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + history.retainedBytes();
    }

    /** What a group keeps for each slide in which it has rows. */
    public static int wordsInPane(CellLayout layout) {
        return CELL + layout.wordCount();
    }

    /** Merges a run of written cells into distinct groups, whose numbers it overwrites. Returns how many panes began. */
    int add(int[] groups, int count, ByteReader cells, Placement placement) {
        return addAt(
                groups,
                count,
                cells,
                placement.paneStart < retiredBefore
                        ? new Placement(placement.time, retiredBefore, placement.neededFrom)
                        : placement);
    }

    private int addAt(int[] groups, int count, ByteReader cells, Placement placement) {
        if (!isLatest(placement.time)) {
            return addOutOfOrder(groups, count, cells, placement);
        }
        latestTime = placement.time;
        int begun = 0;
        for (int i = 0; i < count; i++) {
            begun += beginPaneIfDue(groups[i], placement) ? 1 : 0;
            groups[i] = groups[i] * stride + CELL;
        }
        layout.mergeWritten(cells, groups, count, this);
        return begun;
    }

    /** A query started inside the epoch, and rows from after that have come first. */
    private int addOutOfOrder(int[] groups, int count, ByteReader cells, Placement placement) {
        Totals late = new Totals(layout, count);
        layout.mergeWritten(cells, late.cells, count, late);
        Merges merges = new Merges();
        int begun = 0;
        for (int i = 0; i < count; i++) {
            if (newestTime(groups[i]) > placement.time) {
                begun += history.add(groups[i], late, late.cells[i], placement.time, placement.paneStart) ? 1 : 0;
            } else {
                begun += beginPaneIfDue(groups[i], placement) ? 1 : 0;
                merges.add(late.cells[i], groups[i] * stride + CELL);
            }
        }
        merges.run(layout, late, this);
        return begun;
    }

    private boolean beginPaneIfDue(int group, Placement placement) {
        long newest = newestTime(group);
        if (newest != NEVER && newest >= placement.paneStart) {
            return false;
        }
        retire(group, placement.neededFrom);
        words[group * stride + TIME] = placement.time ^ NEVER;
        return true;
    }

    /** Empties the newest pane, into the history if a window needs it. */
    private void retire(int group, long neededFrom) {
        long newest = newestTime(group);
        if (newest != NEVER && newest >= retiredBefore) {
            int at = group * stride + CELL;
            if (newest >= neededFrom) {
                history.append(group, newest, this, at);
            }
            clear(at, at + layout.wordCount());
        }
    }

    /**
     * Moves the newest panes that are older than {@code paneStart} to the history now, and not when their successors
     * begin. Call it only between epochs.
     */
    public void retirePanesBefore(long paneStart, long neededFrom) {
        if (paneStart > retiredBefore) {
            for (int group = 0; group < size(); group++) {
                if (newestTime(group) < paneStart) {
                    retire(group, neededFrom);
                }
            }
            retiredBefore = paneStart;
        }
    }

    /** Merges one cell, whose place is the only element of {@code cell}. */
    public void addToNewestPane(int group, Cells from, int[] cell) {
        layout.merge(from, cell, new int[] {group * stride + CELL}, 1, this);
    }

    /** The only pane, at this time, of the group that has the first so many keys of a finer one. It is added if need be. */
    public int cellOfLeadingKeys(Groups finer, int fineGroup, int keyCount, long time) {
        Bytes key = GroupKeys.values(finer.key(fineGroup, new byte[Long.BYTES]), 0, keyCount);
        int group = find(GroupKeys.prefixOf(key), key.array(), key.offset(), key.length());
        words[group * stride + TIME] = time ^ NEVER;
        return group * stride + CELL;
    }

    /** Whether rows of this time go to the newest panes. */
    public boolean isLatest(long time) {
        return time >= latestTime;
    }

    public boolean hasRowsSince(int group, long time) {
        return newestTime(group) >= time;
    }

    /** Sets the first totals to these groups' rows since {@code time}, of which each has some. */
    public void totalSince(int[] groups, int count, long time, Totals totals, GroupScratch scratch) {
        totals.clearFirst(count);
        for (int i = 0; i < count; i++) {
            scratch.merges.add(groups[i] * stride + CELL, totals.cells[i]);
        }
        scratch.merges.run(layout, this, totals);
        history.mergeSince(groups, count, time, totals, scratch);
    }

    /** Does now what it can of {@link #totalSince} for every group. Call it only between epochs. */
    public void prepareSince(long time, GroupScratch scratch) {
        history.prepareSince(time, scratch.stretches);
    }

    /** A body from just after its layout, of groups that have one pane each. */
    public void writeBody(ByteWriter out) {
        writeKeysAndCells(layout, CELL, out);
    }

    /** In how many of the slides that begin at {@code start} the group has rows since {@code time}. */
    public int slidesWithRows(int group, long time, long start, long slideMs) {
        if (!hasRowsSince(group, time)) {
            return 0;
        }
        long newestSlide = newestTime(group) - (newestTime(group) - start) % slideMs;
        return 1 + history.slidesWithRows(group, time, newestSlide, slideMs);
    }

    /** Numbers the groups in the order of their keys. It costs nothing if none is new. */
    public void sort() {
        if (size() > Math.max(1, sortedCount)) {
            int[] order = new int[size()];
            Arrays.setAll(order, group -> group);
            IntArrays.stableSort(order, this::compareKeys);
            rearrange(order, order.length);
            history.repack();
            sortedCount = size();
            unsortedLookups = 0;
        }
    }

    int sortedCount() {
        return sortedCount;
    }

    boolean isMostlySorted() {
        return sortedCount > size() - size() / 4;
    }

    /** Reads these groups' records, or as many as there are, and returns something of them. */
    long warmRecords(int from, int count) {
        return warmWords(from * stride, Math.min(size(), from + count) * stride);
    }

    /** Hears of groups that were looked for in order of key. */
    void noteWalkable(int[] groups, int count) {
        for (int i = 0; i < count; i++) {
            unsortedLookups += (sortedCount - 1 - groups[i]) >>> 31;
        }
    }

    void sortIfWorthIt() {
        if (unsortedLookups > (long) LOOKUPS_FOR_A_SORT * size()) {
            sort();
        }
    }

    /**
     * Reads what the first few groups will need, this many references away, and returns it.
     *
     * @param paneTime where their older panes will be read from, or {@link #NO_PANES}
     */
    public long warm(int step, long paneTime) {
        int few = Math.min(size(), SCANNED);
        long read = step == 0 ? few + stride : step == 1 ? warmRecords(0, few) : 0;
        return paneTime == NO_PANES || step == 0 ? read : read + history.warm(step - 1, 0, few, paneTime);
    }

    /**
     * Drops the panes before {@code time}, and the groups that have no other once they are many. Call it only between epochs.
     *
     * @param paneStart the latest start of an open window at or before a given time
     */
    public void tidy(long time, LongUnaryOperator paneStart, GroupScratch scratch) {
        IntArrayList kept = scratch.numbers;
        kept.clear();
        int stillSorted = 0;
        for (int group = 0; group < size(); group++) {
            if (hasRowsSince(group, time)) {
                kept.add(group);
                stillSorted += group < sortedCount ? 1 : 0;
            }
        }
        if (kept.size() < size() - size() / 4) {
            rearrange(kept.elements(), kept.size());
            sortedCount = stillSorted;
            unsortedLookups = 0;
        }
        history.tidy(time, paneStart, scratch.stretches);
    }

    /** For each group: its key's length, its key, its newest pane's time and cell, and its history. */
    public void write(ByteWriter out, GroupScratch scratch) {
        byte[] keyScratch = new byte[Long.BYTES];
        int[] cell = new int[1];
        for (int group = 0; group < size(); group++) {
            out.putBytes(key(group, keyScratch)).putUnsigned(newestTime(group));
            cell[0] = group * stride + CELL;
            layout.write(this, cell, 1, out);
            history.write(group, newestTime(group), scratch.numbers, out);
        }
    }

    /** Takes up the groups in this range of what {@link #write} wrote, and returns the number of their panes. */
    public long read(ByteReader in, KeyRange keys, GroupScratch scratch) {
        long panes = 0;
        while (in.remaining() > 0) {
            Bytes key = in.getBytes();
            if (keys.contains(key)) {
                panes += readGroup(key, in, scratch);
            } else {
                new Groups(layout).readGroup(Bytes.EMPTY, in, scratch);
            }
        }
        return panes;
    }

    private int readGroup(Bytes key, ByteReader in, GroupScratch scratch) {
        int group = find(GroupKeys.prefixOf(key), key.array(), key.offset(), key.length());
        long time = in.getUnsigned();
        words[group * stride + TIME] = time ^ NEVER;
        layout.mergeWritten(in, new int[] {group * stride + CELL}, 1, this);
        return 1 + history.read(group, time, scratch.numbers, in);
    }

    @Override
    void rearrange(int[] groups, int count) {
        super.rearrange(groups, count);
        history.rearrange(groups, count);
    }

    private long newestTime(int group) {
        return words[group * stride + TIME] ^ NEVER;
    }
}
