package dev.millrace.engine.measured;

import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.LateRows;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.Twin;
import dev.millrace.engine.sharing.LateEntry;
import dev.millrace.engine.sharing.LateEntry.Audience;
import dev.millrace.engine.window.FoldReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/** The open windows of one shard's {@link Twin}s. Only a query that has left rows out in this second has one. */
final class Twins {
    /** It ends with its second, or with its query if that is sooner. */
    record Window(long queryId, long end, LateRows rows) {}

    /** For a query's id, the unshed queries of its fold that started no later. */
    private final LongFunction<List<FoldReader>> readers;

    /** What this epoch's partials have brought. A handover or an end in the epoch may be told after them, so they wait until it is over. */
    private final Map<Audience, LateRows> merged = new HashMap<>();

    private final Long2ObjectSortedMap<Window> open = new Long2ObjectAVLTreeMap<>();
    private BlockBuilder closed = new BlockBuilder();
    private long mergedEpochEnd;
    private long firstEnd = Long.MAX_VALUE;

    Twins(LongFunction<List<FoldReader>> readers) {
        this.readers = readers;
    }

    void merge(long epochEnd, LateEntry entry) {
        mergedEpochEnd = epochEnd;
        merged.merge(entry.audience(), entry.rows(), LateRows::plus);
    }

    void end(long queryId, long endsAt) {
        Window window = open.get(queryId);
        if (window != null && endsAt < window.end) {
            put(new Window(queryId, endsAt, window.rows));
        }
    }

    void shed(LongSet queryIds) {
        LongSet twinIds = new LongOpenHashSet();
        for (long queryId : queryIds.toLongArray()) {
            open.remove(queryId);
            twinIds.add(Twin.idOf(queryId));
        }
        closed = closed.without(twinIds);
    }

    /** Comes before any query that ends by this time is freed. */
    void closeThrough(long time) {
        if (!merged.isEmpty() && mergedEpochEnd <= time) {
            merged.forEach(this::tell);
            merged.clear();
        }
        if (firstEnd > time) {
            return;
        }
        firstEnd = Long.MAX_VALUE;
        for (Window window : List.copyOf(open.values())) {
            if (window.end <= time) {
                closed.add(Twin.idOf(window.queryId), window.end, 1, window.rows.toRow());
                open.remove(window.queryId);
            } else {
                firstEnd = Math.min(firstEnd, window.end);
            }
        }
    }

    /** Advancing to any time before this one would do nothing. */
    long nextDue() {
        return closed.windowCount() > 0 ? 0 : Math.min(firstEnd, merged.isEmpty() ? Long.MAX_VALUE : mergedEpochEnd);
    }

    /** Its closed windows, after those of another block. */
    ResultBlock takeWindowsWith(ResultBlock others) {
        if (closed.windowCount() == 0) {
            return others;
        }
        ResultBlock all = new BlockBuilder()
                .addAfter(others, Long.MIN_VALUE)
                .addAfter(closed.build(), Long.MIN_VALUE)
                .build();
        closed = new BlockBuilder();
        return all;
    }

    List<Window> save() {
        return List.copyOf(open.values());
    }

    /** The shard may lack some of their queries, and may know of later ends. */
    void restore(List<Window> saved) {
        for (Window window : saved) {
            readers.apply(window.queryId).stream()
                    .filter(reader -> reader.queryId() == window.queryId)
                    .forEach(reader -> add(reader, window.end, window.rows));
        }
    }

    private void tell(Audience audience, LateRows rows) {
        for (FoldReader reader : readers.apply(audience.queryId())) {
            if (reader.tellsFrom() <= audience.time() && audience.time() < reader.endsAt()) {
                add(reader, Twin.windowEnd(mergedEpochEnd - 1), rows);
            }
        }
    }

    private void add(FoldReader reader, long end, LateRows rows) {
        Window before = open.get(reader.queryId());
        put(new Window(
                reader.queryId(), Math.min(end, reader.endsAt()), before == null ? rows : before.rows.plus(rows)));
    }

    private void put(Window window) {
        open.put(window.queryId, window);
        firstEnd = Math.min(firstEnd, window.end);
    }
}
