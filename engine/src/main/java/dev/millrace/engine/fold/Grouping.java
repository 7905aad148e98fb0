package dev.millrace.engine.fold;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Numbers the groups of one {@link GroupTable}: the distinct combinations of an entry and values of the keys. Rows are
 * assigned first. Then each entry is listed once, and may pass its keys on to an entry that has not been listed yet.
 */
interface Grouping {
    static Grouping of(List<Expr> keys) {
        if (keys.isEmpty()) {
            return new NoKeys();
        }
        return keys.size() == 1 && keys.get(0).type().heldAsLong() ? new RangedKey() : new HashedKeys(keys.size());
    }

    /** Entries are opened in order from 0, each for the fold in a slot. */
    void open(int entry, int slot);

    /** Sets each {@code groups[i]} for {@code entries[i]} and the keys of {@code rows[i]}. */
    void assign(ColumnVector[] keys, int[] rows, int[] entries, int count, int[] groups, FoldWorkspace work);

    /** Above every group's number. */
    int limit();

    /** Adds the entry's groups to an empty list. */
    void list(int entry, IntArrayList groups);

    /** The group of another entry that has the same keys. It is made if need be. */
    int sameKeysIn(int otherEntry, int entry, int group);

    /** Writes the keys as {@link GroupKeys} encodes them, behind their length. */
    void writeKey(int entry, int group, ByteWriter out);

    /** How many groups had their numbers before any row came. */
    default int setAside() {
        return 0;
    }

    long retainedBytes();

    /** It may set aside at most so many groups for the next partial. */
    void clear(long mostSetAside);
}
