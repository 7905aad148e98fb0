package dev.millrace.engine.fold;

import dev.millrace.engine.group.GroupKeys;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Finds the cells of one {@link GroupTable}'s groups: the distinct combinations of an entry and values of the keys. Rows are
 * assigned first. Then each entry is listed once, and may pass its keys on to an entry that has not been listed yet.
 */
interface Grouping {
    int NO_CELL = -1;

    static Grouping of(List<Expr> keys, GroupTable table) {
        if (keys.isEmpty()) {
            return new NoKeys(table);
        } else if (keys.size() == 1 && table.template.isSwept) {
            return new ListedKey(table);
        }
        return keys.size() == 1 && keys.get(0).type() != ColumnType.DOUBLE
                ? new RangedKey(table)
                : new HashedKeys(keys.size(), table);
    }

    /** Entries are opened in order from 0, each for the fold in a slot. */
    void open(int entry, int slot);

    /** The slot's entry, which is open, takes no more rows. */
    default void close(int slot) {}

    /** Sets each {@code cells[i]} for the fold in {@code slots[i]} and the keys of {@code rows[i]}. It has the table open entries. */
    void assign(ColumnVector[] keys, int[] rows, int[] slots, int count, int[] cells, FoldWorkspace work);

    /** Adds the entry's groups to an empty list. */
    void list(int entry, IntArrayList groups);

    int cellOf(int entry, int group);

    /** The cell of another entry's group that has the same keys. It is made if need be. */
    int sameKeysIn(int otherEntry, int entry, int group);

    /** Writes the keys as {@link GroupKeys} encodes them, behind their length. */
    void writeKey(int entry, int group, ByteWriter out);

    /** How many groups are in the table of each key. */
    default int hashedCount() {
        return 0;
    }

    long retainedBytes();

    /** Every entry has been closed. */
    void clear();
}
