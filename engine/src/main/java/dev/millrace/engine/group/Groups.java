package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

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

    /** The first so many groups are in order of key. */
    private int sortedCount;

    /** Lookups since the last sort that another would have saved. */
    private long unsortedLookups;

    public Groups(CellLayout layout) {
        super(CELL + layout.wordCount());
        this.layout = layout;
        history = new History(layout);
    }

    public CellLayout layout() {
        return layout;
    }

    /** Merges a written cell into a group. Returns whether that began a pane. */
    boolean add(int group, ByteReader cell, Placement placement) {
        long newest = newestTime(group);
        if (newest > placement.time) {
            return history.add(group, cell, placement.time, placement.paneStart);
        }
        int at = group * stride + CELL;
        boolean begins = newest == NEVER || newest < placement.paneStart;
        if (begins) {
            if (newest != NEVER && newest >= placement.neededFrom) {
                history.append(group, newest, this, at);
            }
            clear(at, at + layout.wordCount());
            words[group * stride + TIME] = placement.time ^ NEVER;
        }
        layout.mergeWritten(cell, this, at);
        return begins;
    }

    public boolean hasRowsSince(int group, long time) {
        return newestTime(group) >= time;
    }

    /** Merges the group's rows since {@code time}, of which it has some, into the first cell of {@code total}. */
    public void mergeSince(int group, long time, Cells total, IntArrayList scratch) {
        history.mergeSince(group, time, total, scratch);
        layout.merge(this, group * stride + CELL, total, 0);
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
            int[] order = IntStream.range(0, size()).toArray();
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
        long read = step == 0 ? few + stride : step == 1 ? warmWords(0, few * stride) : 0;
        return paneTime == NO_PANES || step == 0 ? read : read + history.warm(step - 1, 0, few, paneTime);
    }

    /** Reads the panes that merging these groups since {@code time} will start with, and returns something of them. */
    public long warmPanes(int from, int to, long time) {
        long read = 0;
        for (int step = History.FIRST_PANE_STEP; step < History.WARMING_STEPS; step++) {
            read += history.warm(step, from, to, time);
        }
        return read;
    }

    /**
     * Drops the panes before {@code time}, and the groups that have no other once they are many. Call it only between epochs.
     *
     * @param paneStart the latest start of an open window at or before a given time
     */
    public void tidy(long time, LongUnaryOperator paneStart, IntArrayList scratch) {
        scratch.clear();
        int stillSorted = 0;
        for (int group = 0; group < size(); group++) {
            if (hasRowsSince(group, time)) {
                scratch.add(group);
                stillSorted += group < sortedCount ? 1 : 0;
            }
        }
        if (scratch.size() < size() - size() / 4) {
            rearrange(scratch.elements(), scratch.size());
            sortedCount = stillSorted;
            unsortedLookups = 0;
        }
        history.tidy(time, paneStart, scratch);
    }

    /** For each group: its key's length, its key, its newest pane's time and cell, and its history. */
    public void write(ByteWriter out) {
        byte[] scratch = new byte[Long.BYTES];
        for (int group = 0; group < size(); group++) {
            out.putBytes(key(group, scratch)).putUnsigned(newestTime(group));
            layout.write(this, group * stride + CELL, out);
            history.write(group, newestTime(group), out);
        }
    }

    /** Takes up what {@link #write} wrote, and returns the number of panes. */
    public long read(ByteReader in) {
        long panes = 0;
        while (in.remaining() > 0) {
            Bytes key = in.getBytes();
            int group = find(GroupKeys.prefixOf(key), key.array(), key.offset(), key.length());
            long time = in.getUnsigned();
            add(group, in, new Placement(time, time, time));
            panes += 1 + history.read(group, time, in);
        }
        return panes;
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
