package dev.millrace.engine.fold;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Each key column splits the groups of the one before, starting from the entries, so one primitive loop serves any
 * number and type of keys.
 */
final class HashedKeys implements Grouping {
    private final GroupTable table;
    private final KeyColumn[] columns;
    private final ByteWriter key = new ByteWriter(0);
    private final int[] warming = new int[32];

    /** The groups that there were at the first listing, in order of entry, and where each entry's end. */
    private int[] byEntry = IntArrays.EMPTY_ARRAY;

    private int[] ends = IntArrays.EMPTY_ARRAY;
    private int entryCount;
    private boolean listing;

    /** Each entry's later groups are a chain. A link is one more than a group's number, and 0 ends it. */
    private int[] firstGroups = IntArrays.EMPTY_ARRAY;

    private int[] nextGroups = IntArrays.EMPTY_ARRAY;
    private int chainedGroups;

    HashedKeys(int keyCount, GroupTable table) {
        this.table = table;
        columns = new KeyColumn[keyCount];
        Arrays.setAll(
                columns,
                column ->
                        new KeyColumn(column < keyCount - 1 ? group -> group : group -> table.newCell(entryOf(group))));
    }

    @Override
    public void open(int entry, int slot) {
        firstGroups = IntArrays.grow(firstGroups, entry + 1);
        firstGroups[entry] = 0;
        entryCount = entry + 1;
    }

    @Override
    public void assign(ColumnVector[] keys, int[] rows, int[] slots, int count, int[] cells, FoldWorkspace work) {
        table.findEntries(slots, count, cells, work);
        for (int at = 0; at < columns.length; at++) {
            long[] codes = columns[at].codesOf(keys[at], rows, count, work.longs);
            columns[at].split(keys[at], codes, rows, cells, count, cells, work);
        }
    }

    @Override
    public int cellOf(int entry, int group) {
        return lastColumn().labelOf(group);
    }

    @Override
    public int hashedCount() {
        return lastColumn().size();
    }

    @Override
    public void list(int entry, IntArrayList groups) {
        if (!listing) {
            sortByEntry();
        }
        int first = entry == 0 ? 0 : ends[entry - 1];
        groups.addElements(0, byEntry, first, ends[entry] - first);
        chainNewGroups();
        for (int link = firstGroups[entry]; link != 0; link = nextGroups[link - 1]) {
            groups.add(link - 1);
        }
        for (int from = 0; from < groups.size(); from += warming.length) {
            int count = Math.min(warming.length, groups.size() - from);
            groups.getElements(from, warming, 0, count);
            for (int column = columns.length - 1; column >= 0; column--) {
                columns[column].warmValues(warming, count);
            }
        }
    }

    @Override
    public int sameKeysIn(int otherEntry, int entry, int group) {
        return sameValuesIn(otherEntry, columns.length - 1, group);
    }

    @Override
    public void writeKey(int entry, int group, ByteWriter out) {
        key.truncate(0);
        writeValues(columns.length - 1, group);
        out.putBytes(key.view());
    }

    @Override
    public long retainedBytes() {
        long bytes = (long) (firstGroups.length + nextGroups.length + byEntry.length + ends.length) * Integer.BYTES;
        for (KeyColumn column : columns) {
            bytes += column.retainedBytes();
        }
        return bytes;
    }

    @Override
    public void clear() {
        if (KeyColumn.isMostlyUnused(hashedCount(), nextGroups.length)) {
            nextGroups = IntArrays.EMPTY_ARRAY;
            byEntry = IntArrays.EMPTY_ARRAY;
        }
        chainedGroups = 0;
        entryCount = 0;
        listing = false;
        for (KeyColumn column : columns) {
            column.clear();
        }
    }

    KeyColumn lastColumn() {
        return columns[columns.length - 1];
    }

    /** A counting sort. Following a chain would wait for each cache miss in turn. */
    private void sortByEntry() {
        listing = true;
        chainedGroups = hashedCount();
        nextGroups = IntArrays.grow(nextGroups, hashedCount());
        byEntry = IntArrays.grow(byEntry, hashedCount());
        ends = IntArrays.grow(ends, entryCount + 1);
        Arrays.fill(ends, 0, entryCount + 1, 0);
        int[] entries = nextGroups;
        for (int group = 0; group < chainedGroups; group++) {
            entries[group] = entryOf(group);
        }
        for (int group = 0; group < chainedGroups; group++) {
            ends[entries[group] + 1]++;
        }
        for (int entry = 1; entry < entryCount; entry++) {
            ends[entry] += ends[entry - 1];
        }
        for (int group = 0; group < chainedGroups; group++) {
            byEntry[ends[entries[group]]++] = group;
        }
    }

    private int entryOf(int group) {
        int parent = group;
        for (int column = columns.length - 1; column >= 0; column--) {
            parent = columns[column].parentOf(parent);
        }
        return parent;
    }

    private void chainNewGroups() {
        nextGroups = IntArrays.grow(nextGroups, hashedCount());
        for (; chainedGroups < hashedCount(); chainedGroups++) {
            int entry = entryOf(chainedGroups);
            nextGroups[chainedGroups] = firstGroups[entry];
            firstGroups[entry] = chainedGroups + 1;
        }
    }

    private int sameValuesIn(int entry, int last, int group) {
        return last < 0
                ? entry
                : columns[last].sameValueIn(sameValuesIn(entry, last - 1, columns[last].parentOf(group)), group);
    }

    private void writeValues(int last, int group) {
        if (last >= 0) {
            writeValues(last - 1, columns[last].parentOf(group));
            columns[last].writeValue(group, key);
        }
    }
}
