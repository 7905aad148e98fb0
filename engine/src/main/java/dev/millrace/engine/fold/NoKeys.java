package dev.millrace.engine.fold;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** An entry is its own group, but only once it has had a row and not just faults. */
final class NoKeys implements Grouping {
    private boolean[] hasRows = new boolean[1];
    private int entryCount;

    @Override
    public void open(int entry, int slot) {
        entryCount = entry + 1;
        if (entry == hasRows.length) {
            hasRows = Arrays.copyOf(hasRows, 2 * entry);
        }
        hasRows[entry] = false;
    }

    @Override
    public void assign(ColumnVector[] keys, int[] rows, int[] entries, int count, int[] groups, FoldWorkspace work) {
        System.arraycopy(entries, 0, groups, 0, count);
        for (int i = 0; i < count; i++) {
            hasRows[entries[i]] = true;
        }
    }

    @Override
    public int limit() {
        return entryCount;
    }

    @Override
    public void list(int entry, IntArrayList groups) {
        if (hasRows[entry]) {
            groups.add(entry);
        }
    }

    @Override
    public int sameKeysIn(int otherEntry, int entry, int group) {
        hasRows[otherEntry] = true;
        return otherEntry;
    }

    @Override
    public void writeKey(int entry, int group, ByteWriter out) {
        out.putUnsigned(0);
    }

    @Override
    public long retainedBytes() {
        return hasRows.length;
    }

    @Override
    public void clear(long mostSetAside) {
        entryCount = 0;
    }
}
