package dev.millrace.cluster.tables;

import dev.millrace.cluster.runtime.LargeArrays;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.engine.table.Table;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/** The memory that one table's saved copy takes as it is read. The copy may be from a larger heap, and its size shows only then. */
final class LoadRoom {
    /** A table that is read gets spare room for half as many rows again, so whatever this heap let in stays below this. */
    private static final int MOST_SHARES = 2;

    private final MemoryAccount.Share tables;
    private final MemoryAccount.Share.Holding held;
    private volatile long neededBytes;

    LoadRoom(MemoryAccount.Share tables) {
        this.tables = tables;
        held = tables.newHolding();
    }

    /** Null if the table does not fit. Otherwise it is charged here until {@link #handOver}. It blocks. */
    @Nullable
    Table decode(Schema schema, ByteReader in) {
        Table table = LargeArrays.<@Nullable Table>tryToMake(
                "a saved table",
                () -> Table.decode(schema, in, bytes -> {
                    held.resize(bytes);
                    return fits(0);
                }));
        neededBytes = table == null ? Math.max(1, held.bytes()) : 0;
        if (table == null) {
            held.resize(0);
        }
        return table;
    }

    /** Call it when the table has reached the loop, where it is charged with the others or dropped. */
    void handOver() {
        held.resize(0);
    }

    /** The copy that did not fit may be gone. */
    void forgetNeed() {
        neededBytes = 0;
    }

    /** The least that the last copy would have taken, or 0 if it was read. */
    long neededBytes() {
        return neededBytes;
    }

    /** Whether reading that copy again would be in vain. */
    boolean isShort() {
        return neededBytes > 0 && !fits(neededBytes);
    }

    boolean fits(long moreBytes) {
        return tables.usedBytes() + moreBytes <= MOST_SHARES * tables.mostBytes();
    }
}
