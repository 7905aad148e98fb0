package dev.millrace.engine.measured;

import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LateRows;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.Twin;
import dev.millrace.engine.sharing.LateEntry;
import dev.millrace.engine.sharing.LateEntry.Audience;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.window.FoldReader;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/** The open windows of one shard's {@link Twin}s. Only a query that has left rows out in this step has one. */
final class Twins {
    /**
     * It ends with its step, or with its query if that is sooner.
     *
     * @param earlier those from before its query took over
     */
    record Window(long queryId, long end, LateRows rows, LateRows earlier) {
        Window endingAt(long time) {
            return new Window(queryId, time, rows, earlier);
        }
    }

    /** The end of a window whose query has yet to take over. */
    private static final long NOT_YET = Long.MAX_VALUE;

    /** For a query's id, the unshed queries of its fold that started no later. */
    private final LongFunction<List<FoldReader>> readers;

    private final Lane lane;
    private final RuleChange rules;

    /** What this epoch's partials have brought. A handover or an end in the epoch may be told after them, so they wait until it is over. */
    private final Map<Audience, LateRows> merged = new HashMap<>();

    private final Long2ObjectSortedMap<Window> open = new Long2ObjectAVLTreeMap<>();
    private BlockBuilder closed = new BlockBuilder();
    private long mergedEpochEnd;
    private long firstEnd = Long.MAX_VALUE;

    Twins(Lane lane, LongFunction<List<FoldReader>> readers, RuleChange rules) {
        this.lane = lane;
        this.readers = readers;
        this.rules = rules;
    }

    void merge(long epochEnd, LateEntry entry) {
        mergedEpochEnd = epochEnd;
        merged.merge(entry.audience(), entry.rows(), LateRows::plus);
    }

    void end(long queryId, long endsAt) {
        Window window = open.get(queryId);
        if (window != null && window.end == NOT_YET) {
            open.remove(queryId);
        } else if (window != null && endsAt < window.end) {
            put(window.endingAt(endsAt));
        }
    }

    void takeOver(long queryId, long time) {
        Window window = open.get(queryId);
        if (window != null && window.end == NOT_YET) {
            readerOf(queryId).ifPresent(reader -> put(window.endingAt(stepEnd(reader, time))));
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
                close(window);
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
            readerOf(window.queryId).ifPresent(reader -> add(reader, window));
        }
    }

    private Optional<FoldReader> readerOf(long queryId) {
        return readers.apply(queryId).stream()
                .filter(reader -> reader.queryId() == queryId)
                .findAny();
    }

    private long stepEnd(FoldReader reader, long acceptedAt) {
        if (lane.hasSeconds()) {
            return lane.epochEnd(acceptedAt);
        }
        long stepMs = rules.appliesToRecord(Level8.LATE_ROWS_GO_BY_THEIR_READERS_STEPS, Twin.windowStart(acceptedAt))
                ? reader.stepMs()
                : Twin.WINDOW_MS;
        return acceptedAt - Math.floorMod(acceptedAt, stepMs) + stepMs;
    }

    private void tell(Audience audience, LateRows rows) {
        for (FoldReader reader : readers.apply(audience.queryId())) {
            if (audience.time() >= reader.endsAt()) {
                continue;
            }
            if (audience.time() >= reader.tellsFrom()) {
                add(reader, new Window(reader.queryId(), stepEnd(reader, mergedEpochEnd - 1), rows, LateRows.NONE));
            } else if (rows.to() > reader.lacksFrom()) {
                add(reader, new Window(reader.queryId(), NOT_YET, LateRows.NONE, rows));
            }
        }
    }

    private void add(FoldReader reader, Window more) {
        boolean hasTakenOver = reader.tellsFrom() != NOT_YET;
        if (!hasTakenOver && reader.endsAt() != Long.MAX_VALUE) {
            return;
        }
        long end = more.end == NOT_YET && hasTakenOver ? stepEnd(reader, reader.tellsFrom()) : more.end;
        Window before = open.getOrDefault(more.queryId, new Window(more.queryId, end, LateRows.NONE, LateRows.NONE));
        put(new Window(
                more.queryId,
                Math.min(end, reader.endsAt()),
                before.rows.plus(more.rows),
                before.earlier.plus(more.earlier)));
    }

    private void close(Window window) {
        boolean hasEarlier = window.earlier.count() > 0;
        ByteWriter rows = new ByteWriter().putRaw(window.rows.toRow());
        if (hasEarlier) {
            rows.putRaw(window.earlier.toRow());
        }
        closed.add(Twin.idOf(window.queryId), window.end, hasEarlier ? 2 : 1, rows.view());
    }

    private void put(Window window) {
        open.put(window.queryId, window);
        firstEnd = Math.min(firstEnd, window.end);
    }
}
