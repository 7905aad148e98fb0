package dev.millrace.engine.window;

import dev.millrace.engine.Twin;
import dev.millrace.engine.group.SlidingGroups;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.wire.ByteReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The next few queries to be merged into or closed. Reaching a fold's groups takes several dependent cache misses.
 * Taking a run of queries through each in turn lets the processor wait for them together.
 */
final class QueryRun {
    private static final int CAPACITY = 64;
    private static final int MERGE_STEPS = 4;
    private static final int PREPARED_STEPS = 5;
    private static final int CLOSE_STEPS = 1 + SlidingGroups.WARMING_STEPS;

    final PartialEntry[] entries = new PartialEntry[CAPACITY];
    final StandingQuery[] queries = new StandingQuery[CAPACITY];

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    final long[] warmed = new long[CAPACITY];

    private final int[] foundTallies = new int[CAPACITY];

    /**
     * Reads entries of a partial, and adds to the tallies those that have one. Keeps the others, unless they are held for quiet alarms, that name a known
     * query, with that query, and returns how many those are.
     */
    int read(
            ByteReader partial,
            Long2ObjectOpenHashMap<StandingQuery> known,
            Tallies tallies,
            @Nullable QuietAlarms quietAlarms,
            long epochStart,
            Consumer<PartialEntry> lateEntries) {
        int read = 0;
        while (read < CAPACITY && partial.remaining() > 0) {
            PartialEntry entry = PartialEntry.read(partial);
            if (Twin.isTwin(entry.queryId())) {
                lateEntries.accept(entry);
            } else {
                entries[read++] = entry;
            }
        }
        for (int i = 0; i < read; i++) {
            foundTallies[i] = tallies.find(entries[i].queryId(), epochStart);
        }
        int count = 0;
        for (int i = 0; i < read; i++) {
            if (foundTallies[i] != Tallies.NONE
                    && entries[i].faults() == 0
                    && entries[i].body().length() > 0) {
                tallies.add(foundTallies[i], entries[i].body());
            } else if (quietAlarms == null || !quietAlarms.hold(entries[i], epochStart)) {
                entries[count++] = entries[i];
            }
        }
        int untallied = count;
        count = 0;
        for (int i = 0; i < untallied; i++) {
            entries[count] = entries[i];
            queries[count] = known.get(entries[i].queryId());
            count += queries[count] == null ? 0 : 1;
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

    /** Hands on each query in turn, once what its oldest open window needs is in the cache. */
    static void forEachWarmed(List<StandingQuery> due, boolean prepared, Consumer<StandingQuery> action) {
        QueryRun run = new QueryRun();
        for (int from = 0; from < due.size(); from += CAPACITY) {
            int count = Math.min(CAPACITY, due.size() - from);
            for (int i = 0; i < count; i++) {
                run.queries[i] = due.get(from + i);
            }
            for (int step = 0; step < (prepared ? PREPARED_STEPS : CLOSE_STEPS); step++) {
                for (int i = 0; i < count; i++) {
                    run.warmed[i] = run.queries[i].fold.warmForClose(step, run.queries[i]);
                }
            }
            for (int i = 0; i < count; i++) {
                action.accept(run.queries[i]);
            }
        }
    }
}
