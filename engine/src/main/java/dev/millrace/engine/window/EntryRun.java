package dev.millrace.engine.window;

import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/**
 * The next few entries of a partial, with the queries that they name. Reaching a fold's groups takes several dependent
 * cache misses. Taking a run of entries through each in turn lets the processor wait for them together.
 */
final class EntryRun {
    private static final int CAPACITY = 64;

    final PartialEntry[] entries = new PartialEntry[CAPACITY];
    final StandingQuery[] queries = new StandingQuery[CAPACITY];

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    final long[] warmed = new long[CAPACITY];

    /** Returns how many it read. */
    int read(ByteReader partial, Long2ObjectOpenHashMap<StandingQuery> known) {
        int count = 0;
        for (; count < CAPACITY && partial.remaining() > 0; count++) {
            entries[count] = PartialEntry.read(partial);
        }
        for (int i = 0; i < count; i++) {
            queries[i] = known.get(entries[i].queryId());
            Invariants.check(queries[i] != null, "a partial names a query that its shard knows");
        }
        for (int depth = 0; depth < FoldState.WARMING_STEPS; depth++) {
            for (int i = 0; i < count; i++) {
                warmed[i] = queries[i].fold.warm(depth);
            }
        }
        return count;
    }
}
