package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.engine.table.Table;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import org.jspecify.annotations.Nullable;

/**
 * What one node's windows leave for loads into tables. Past half of the state they make way for a statement, by stopping if need be. A load can
 * be sent again, and a stopped query cannot go on, so there the load makes way.
 *
 * @param roomBytes what the catalog and the tables leave for windows
 */
public record WindowsClaim(long windowsBytes, long roomBytes, long catalogBytes, long tablesBytes) {
    /** Tables of up to this part of the state can always change, so that no greedy query freezes them. */
    private static final int SMALL_TABLES_PART = 16;

    private static final int UPDATES_PART = 64;

    public static WindowsClaim of(MemoryAccount memory) {
        return new WindowsClaim(
                memory.share(MemoryUse.WINDOWS).usedBytes(),
                memory.share(MemoryUse.WINDOWS).limitBytes(),
                memory.share(MemoryUse.CATALOG).usedBytes(),
                memory.share(MemoryUse.TABLES).usedBytes());
    }

    /** What loads that add no key may take all the same between two cuts, after which the rows that they replaced are freed. */
    public long updatesBytes() {
        return stateBytes() / UPDATES_PART;
    }

    /** Null if the tables may come to take so much, and the spare rows that they grow by. */
    public @Nullable MillraceException refusalOf(long grownBytes) {
        long keptBytes = keptBytes();
        long stateBytes = stateBytes();
        if (grownBytes <= stateBytes / SMALL_TABLES_PART
                || keptBytes <= stateBytes / 2
                || keptBytes + catalogBytes + grownBytes + Table.mostSpareBytes(grownBytes) <= stateBytes) {
            return null;
        }
        return new MillraceException(
                ErrorCode.LIMIT_EXCEEDED,
                "these rows could take memory that running queries need, which would stop a query for good: a node's windows use "
                        + (windowsBytes >> 20) + " of the " + (roomBytes >> 20)
                        + " MiB that tables leave them; nothing was applied. Drop a large query, delete rows with SQL,"
                        + " or give the nodes more memory. A small request that adds no key still gets in");
    }

    /** For what is remembered of requests. */
    public long spareForRepeats() {
        return spareBytes() - spareForSubscribers();
    }

    /** For the queries that subscribers follow. */
    public long spareForSubscribers() {
        return spareBytes() / 3;
    }

    /** What no state has, and the windows do not need in order to grow. */
    private long spareBytes() {
        return Math.max(0, roomBytes - keptBytes());
    }

    private long keptBytes() {
        return windowsBytes + windowsBytes / 4;
    }

    private long stateBytes() {
        return roomBytes + catalogBytes + tablesBytes;
    }
}
