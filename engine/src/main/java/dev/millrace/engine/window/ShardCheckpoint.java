package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.group.Sections;
import dev.millrace.engine.group.SharedPanes;
import dev.millrace.engine.time.Delays;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.WeakMarks;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * A shard's state between two epochs.
 *
 * @param faults the count for each of {@code faultedQueryIds}
 * @param folds for each fold that has rows: the count and ids of its queries, then the length and bytes of its state. An entry with no queries holds the {@link LossNotices}, and those that name no real query the {@link SharedPanes} and the {@link WeakMarks}
 */
record ShardCheckpoint(
        long time,
        List<Gap> gaps,
        List<QueryStop> stops,
        long[] faultedQueryIds,
        long[] faults,
        Alarms.Saved alarms,
        Bytes folds) {
    static final Codec<ShardCheckpoint> CODEC = Codec.of(ShardCheckpoint.class);

    // No query has these ids.
    private static final long SHARED_TILES = 1L << 57;
    private static final long WEAK_MARKS = SHARED_TILES + 1;

    static void write(long time, Results results, Folds folds, ByteWriter out) {
        Map<Long, Long> faults = results.faults();
        CODEC.write(
                new ShardCheckpoint(
                        time,
                        results.gaps.before(time),
                        results.stops(),
                        unbox(faults.keySet()),
                        unbox(faults.values()),
                        results.alarms.checkpoint(time),
                        Bytes.EMPTY),
                out);
        // The folds come last, and take the place of that empty value's one byte.
        out.truncate(out.size() - 1);
        Sections.write(out, section -> writeFolds(time, folds, results, section));
    }

    private static void writeFolds(long time, Folds folds, Results results, ByteWriter out) {
        if (results.losses.nextEnd() != StandingQuery.IDLE) {
            Sections.write(out.putUnsigned(0), results.losses::write);
        }
        List<Delays.Saved> weakMarks = results.weakMarks.before(time);
        if (!weakMarks.isEmpty()) {
            Sections.write(out.putUnsigned(1).putUnsigned(WEAK_MARKS), section -> WeakMarks.write(weakMarks, section));
        }
        if (!folds.commons.shared.isEmpty()) {
            Sections.write(out.putUnsigned(1).putUnsigned(SHARED_TILES), folds.commons.shared::write);
        }
        for (FoldState fold : folds.all()) {
            if (fold.hasState()) {
                out.putUnsigned(fold.queries.size());
                fold.queries.forEach(query -> out.putUnsigned(query.id));
                Sections.write(out, fold::write);
            }
        }
    }

    /** Restores the gaps, and the stops and faults of the queries that the shard still has. */
    void restoreMishaps(Results results, Long2ObjectMap<StandingQuery> queries, KeyRange keys) {
        gaps.forEach(results.gaps::add);
        for (QueryStop stop : stops) {
            StandingQuery query = queries.get(stop.queryId());
            if (query != null) {
                results.stop(query, stop.at(), stop.message());
            }
        }
        for (int i = 0; keys.isFirst() && i < faults.length; i++) {
            StandingQuery query = queries.get(faultedQueryIds[i]);
            if (query != null) {
                results.addFaults(query, faults[i]);
            }
        }
    }

    /** Gives each saved state with the fold of the queries that the shard has left. Release 0.3.0 shared some folds that are now several. */
    void forEachFold(Folds folds, Results results, BiConsumer<FoldState, Bytes> action) {
        for (ByteReader in = new ByteReader(this.folds); in.remaining() > 0; ) {
            Set<FoldState> sharers = new LinkedHashSet<>();
            int count = in.getCount();
            long id = 0;
            for (int left = count; left > 0; left--) {
                id = in.getUnsigned();
                StandingQuery query = folds.queries.get(id);
                if (query != null) {
                    sharers.add(query.fold);
                }
            }
            Bytes state = in.getBytes();
            if (count == 0) {
                results.losses.read(new ByteReader(state), folds.queries);
            } else if (id == WEAK_MARKS) {
                results.weakMarks.read(new ByteReader(state));
            } else if (id == SHARED_TILES) {
                folds.commons.shared.beginRestore(state);
            }
            sharers.forEach(fold -> action.accept(fold, state));
        }
        folds.commons.shared.endRestore();
    }

    private static long[] unbox(Collection<Long> values) {
        return values.stream().mapToLong(Long::longValue).toArray();
    }
}
