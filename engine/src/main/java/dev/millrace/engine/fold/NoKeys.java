package dev.millrace.engine.fold;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** An entry is its own group, but only once it has had a row and not just faults. */
final class NoKeys implements Grouping {
    private final GroupTable table;
    private int[] cellOfEntry = IntArrays.EMPTY_ARRAY;

    /** One more than the cell of each slot's open entry, or 0. */
    private int[] cellOfSlot = IntArrays.EMPTY_ARRAY;

    NoKeys(GroupTable table) {
        this.table = table;
    }

    @Override
    public void open(int entry, int slot) {
        // Storing a reference costs the collector's barrier, even if it is the same.
        if (entry >= cellOfEntry.length) {
            cellOfEntry = IntArrays.grow(cellOfEntry, entry + 1);
        }
        cellOfEntry[entry] = NO_CELL;
    }

    @Override
    public void close(int slot) {
        if (slot < cellOfSlot.length) {
            cellOfSlot[slot] = 0;
        }
    }

    @Override
    public void assign(ColumnVector[] keys, int[] rows, int[] slots, int count, int[] cells, FoldWorkspace work) {
        if (table.template.folds.limit() > cellOfSlot.length) {
            cellOfSlot = IntArrays.grow(cellOfSlot, table.template.folds.limit());
        }
        if (!findKnown(cellOfSlot, slots, count, cells)) {
            int[] positions = work.positions;
            for (int i = 0, missing = table.listUnopened(slots, cells, count, work); i < missing; i++) {
                int slot = slots[positions[i]];
                cells[positions[i]] = cellFor(table.entryOf(slot));
                cellOfSlot[slot] = cells[positions[i]] + 1;
            }
        }
    }

    @Override
    public void list(int entry, IntArrayList groups) {
        if (cellOfEntry[entry] != NO_CELL) {
            groups.add(0);
        }
    }

    @Override
    public int cellOf(int entry, int group) {
        return cellOfEntry[entry];
    }

    @Override
    public int sameKeysIn(int otherEntry, int entry, int group) {
        return cellFor(otherEntry);
    }

    @Override
    public void writeKey(int entry, int group, ByteWriter out) {
        out.putUnsigned(0);
    }

    @Override
    public long retainedBytes() {
        return (long) Integer.BYTES * (cellOfEntry.length + cellOfSlot.length);
    }

    @Override
    public void clear() {}

    private static boolean findKnown(int[] cellOfSlot, int[] slots, int count, int[] cells) {
        int signs = 0;
        for (int i = 0; i < count; i++) {
            int cell = cellOfSlot[slots[i]] - 1;
            cells[i] = cell;
            signs |= cell;
        }
        return signs >= 0;
    }

    private int cellFor(int entry) {
        if (cellOfEntry[entry] == NO_CELL) {
            cellOfEntry[entry] = table.newCell(entry);
        }
        return cellOfEntry[entry];
    }
}
