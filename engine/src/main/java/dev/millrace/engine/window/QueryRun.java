package dev.millrace.engine.window;

import dev.millrace.engine.group.Groups;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/**
 * The next few queries to be merged into or closed. Reaching a fold's groups takes several dependent cache misses.
 * Taking a run of queries through each in turn lets the processor wait for them together.
 */
final class QueryRun {
    static final int CAPACITY = 64;

    private static final int MERGE_STEPS = 4;
    private static final int CLOSE_STEPS = 1 + Groups.WARMING_STEPS;

    final PartialEntry[] entries = new PartialEntry[CAPACITY];
    final StandingQuery[] queries = new StandingQuery[CAPACITY];

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    final long[] warmed = new long[CAPACITY];

    /** Reads entries of a partial, and finds the queries that they name. Returns how many. */
    int read(ByteReader partial, Long2ObjectOpenHashMap<StandingQuery> known, long epochStart) {
        int count = 0;
        for (; count < CAPACITY && partial.remaining() > 0; count++) {
            entries[count] = PartialEntry.read(partial);
        }
        for (int i = 0; i < count; i++) {
            queries[i] = known.get(entries[i].queryId());
            Invariants.check(queries[i] != null, "a partial names a query that its shard knows");
        }
        for (int i = 0; i < count; i++) {
            warmed[i] = queries[i].startsAt;
        }
        for (int step = 0; step < MERGE_STEPS; step++) {
            for (int i = 0; i < count; i++) {
                warmed[i] = queries[i].fold.warmForMerge(step, epochStart);
            }
        }
        return count;
    }

    void warmForClose(List<StandingQuery> due) {
        for (int step = 0; step < CLOSE_STEPS; step++) {
            for (int i = 0; i < due.size(); i++) {
                warmed[i] = due.get(i).fold.warmForClose(step, due.get(i));
            }
        }
    }
}
