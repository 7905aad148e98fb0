package dev.millrace.engine.fold;

import dev.millrace.engine.match.Pairs;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * One key, which is an integer or one of a few texts. Such keys often lie close together, and about where they lay in the last partial. A
 * fold whose keys did has a <em>range</em>: a cell for each value, found by a subtraction. Integers' cells are then in order of key, so
 * they are written, copied down a ladder and merged by a shard in one sweep each. Other values are <em>strays</em>, which are hashed.
 *
 * <p>A group's number is its place in its range, or the complement of its number among the strays.
 */
final class RangedKey implements Grouping {
    /** A range is kept while at least one in so many of its values has lately occurred. */
    private static final int SPARSEST = 8;

    /** A range is its least value, its first cell above its length, and its first mark above the words of a cell. */
    private static final int WORDS = 3;

    private final GroupTable table;
    private final HashedKeys strays;
    private final KeyColumn column;
    private final IntArrayList listedStrays = new IntArrayList(0);

    private long[] rangeOfEntry = LongArrays.EMPTY_ARRAY;

    /** A copy of its open entry's. Without one, the length is 0. */
    private long[] rangeOfSlot = LongArrays.EMPTY_ARRAY;

    /**
     * By slot, the range for its next entry: the least value, and then about how many groups it has lately had, above the length. An
     * epoch's last partial may be small, and the next large again.
     */
    private long[] plans = LongArrays.EMPTY_ARRAY;

    /** For each group of a range, 1 once it has had a row. */
    private byte[] marks = ByteArrays.EMPTY_ARRAY;

    private int markCount;

    RangedKey(GroupTable table) {
        this.table = table;
        strays = new HashedKeys(1, table);
        column = strays.lastColumn();
    }

    @Override
    public void open(int entry, int slot) {
        strays.open(entry, slot);
        coverSlots();
        int planned = (int) plans[2 * slot + 1];
        int first = planned == 0 ? NO_CELL : table.setAside(entry, planned);
        int length = first == NO_CELL ? 0 : planned;
        rangeOfEntry = LongArrays.grow(rangeOfEntry, WORDS * (entry + 1));
        rangeOfEntry[WORDS * entry] = plans[2 * slot];
        rangeOfEntry[WORDS * entry + 1] = (long) first << Integer.SIZE | length;
        rangeOfEntry[WORDS * entry + 2] = (long) markCount << Integer.SIZE | table.cellWords(entry);
        System.arraycopy(rangeOfEntry, WORDS * entry, rangeOfSlot, WORDS * slot, WORDS);
        markCount += length;
        marks = ByteArrays.grow(marks, markCount);
    }

    @Override
    public void close(int slot) {
        rangeOfSlot[WORDS * slot + 1] = 0;
    }

    @Override
    public void assign(ColumnVector[] keys, int[] rows, int[] slots, int count, int[] cells, FoldWorkspace work) {
        coverSlots();
        ColumnVector key = keys[0];
        long[] codes = column.codesOf(key, rows, count, work.longs);
        int[] positions = work.strayPositions;
        int missing = assignInRanges(key, codes, rows, slots, count, cells, positions);
        table.prepareToOpen(slots, positions, missing);
        Pairs pairs = work.known;
        int strayCount = 0;
        for (int i = 0; i < missing; i++) {
            int at = positions[i];
            int entry = table.entryOf(slots[at]);
            cells[at] = key.isNull(rows[at]) ? NO_CELL : use(rangeOfEntry, entry, codes[rows[at]], marks);
            pairs.rows[strayCount] = rows[at];
            pairs.ids[strayCount] = entry;
            positions[strayCount] = at;
            strayCount += cells[at] >>> 31;
        }
        column.split(key, codes, pairs.rows, pairs.ids, strayCount, pairs.ids, work);
        for (int i = 0; i < strayCount; i++) {
            cells[positions[i]] = pairs.ids[i];
        }
    }

    @Override
    public void list(int entry, IntArrayList groups) {
        int length = lengthOf(entry);
        int firstMark = (int) (rangeOfEntry[WORDS * entry + 2] >>> Integer.SIZE);
        groups.size(length);
        int[] listed = groups.elements();
        int count = 0;
        for (int group = 0; group < length; group++) {
            listed[count] = group;
            count += marks[firstMark + group];
        }
        groups.size(count);
        listedStrays.clear();
        strays.list(entry, listedStrays);
        for (int i = 0; i < listedStrays.size(); i++) {
            groups.add(~listedStrays.getInt(i));
        }
        planNextRange(entry, groups.size());
    }

    @Override
    public int cellOf(int entry, int group) {
        return group < 0 ? strays.cellOf(entry, ~group) : cellAt(rangeOfEntry, entry, group);
    }

    @Override
    public int sameKeysIn(int otherEntry, int entry, int group) {
        if (group < 0 && column.isNull(~group)) {
            return column.sameValueIn(otherEntry, ~group);
        }
        long value = group < 0 ? column.valueOf(~group) : rangeOfEntry[WORDS * entry] + group;
        int cell = use(rangeOfEntry, otherEntry, value, marks);
        return cell != NO_CELL ? cell : column.labelOfValue(otherEntry, value);
    }

    @Override
    public void writeKey(int entry, int group, ByteWriter out) {
        if (group < 0) {
            strays.writeKey(entry, ~group, out);
        } else {
            column.writeAlone(rangeOfEntry[WORDS * entry] + group, out);
        }
    }

    @Override
    public int hashedCount() {
        return strays.hashedCount();
    }

    @Override
    public long retainedBytes() {
        return marks.length
                + (long) Long.BYTES * (rangeOfEntry.length + rangeOfSlot.length + plans.length)
                + strays.retainedBytes();
    }

    @Override
    public void clear() {
        strays.clear();
        if (KeyColumn.isMostlyUnused(markCount, marks.length)) {
            marks = new byte[markCount];
        }
        Arrays.fill(marks, 0, markCount, (byte) 0);
        markCount = 0;
    }

    /** Lists the positions of the others, and returns how many they are. */
    private int assignInRanges(
            ColumnVector key, long[] codes, int[] rows, int[] slots, int count, int[] cells, int[] others) {
        if (count > 0 && !key.mayHaveNulls && Arrays.mismatch(slots, 0, count - 1, slots, 1, count) < 0) {
            return assignInRange(slots[0], codes, rows, count, cells, others);
        }
        long[] ranges = rangeOfSlot;
        byte[] marked = marks;
        int otherCount = 0;
        for (int i = 0; i < count; i++) {
            int cell = key.isNull(rows[i]) ? NO_CELL : use(ranges, slots[i], codes[rows[i]], marked);
            cells[i] = cell;
            if (cell < 0) {
                others[otherCount++] = i;
            }
        }
        return otherCount;
    }

    /** The same where one fold has all the rows, as a hot one often does. */
    private int assignInRange(int slot, long[] codes, int[] rows, int count, int[] cells, int[] others) {
        byte[] marked = marks;
        long least = rangeOfSlot[WORDS * slot];
        int length = (int) rangeOfSlot[WORDS * slot + 1];
        int firstCell = cellAt(rangeOfSlot, slot, 0);
        int firstMark = (int) (rangeOfSlot[WORDS * slot + 2] >>> Integer.SIZE);
        int cellWords = (int) rangeOfSlot[WORDS * slot + 2];
        int otherCount = 0;
        for (int i = 0; i < count; i++) {
            long offset = codes[rows[i]] - least;
            if (offset < 0 || offset >= length) {
                cells[i] = NO_CELL;
                others[otherCount++] = i;
            } else {
                marked[firstMark + (int) offset] = 1;
                cells[i] = firstCell + (int) offset * cellWords;
            }
        }
        return otherCount;
    }

    /** Returns {@link #NO_CELL} for a stray. */
    private static int use(long[] ranges, int index, long value, byte[] marks) {
        long offset = value - ranges[WORDS * index];
        if (offset < 0 || offset >= (int) ranges[WORDS * index + 1]) {
            return NO_CELL;
        }
        marks[(int) (ranges[WORDS * index + 2] >>> Integer.SIZE) + (int) offset] = 1;
        return cellAt(ranges, index, (int) offset);
    }

    private static int cellAt(long[] ranges, int index, int offset) {
        return (int) (ranges[WORDS * index + 1] >>> Integer.SIZE) + offset * (int) ranges[WORDS * index + 2];
    }

    private int lengthOf(int entry) {
        return (int) rangeOfEntry[WORDS * entry + 1];
    }

    private void coverSlots() {
        rangeOfSlot = LongArrays.grow(rangeOfSlot, WORDS * table.template.folds.limit());
        plans = LongArrays.grow(plans, 2 * table.template.folds.limit());
    }

    /** The entry's range, widened to hold its strays. If that is too sparse, the next partial starts afresh. */
    private void planNextRange(int entry, int listedCount) {
        int slot = table.slotOf(entry);
        long groupCount = Math.max(listedCount, (plans[2 * slot + 1] >>> Integer.SIZE) / 2);
        int length = lengthOf(entry);
        long low = length > 0 ? rangeOfEntry[WORDS * entry] : Long.MAX_VALUE;
        long high = length > 0 ? low + length - 1 : Long.MIN_VALUE;
        for (int i = 0; i < listedStrays.size(); i++) {
            int stray = listedStrays.getInt(i);
            if (!column.isNull(stray)) {
                low = Math.min(low, column.valueOf(stray));
                high = Math.max(high, column.valueOf(stray));
            }
        }
        boolean isDense =
                low <= high && Long.compareUnsigned(high - low, SPARSEST * groupCount) < 0 && column.keepsCodes();
        plans[2 * slot] = low;
        plans[2 * slot + 1] = isDense ? groupCount << Integer.SIZE | (high - low + 1) : 0;
    }
}
