package dev.millrace.simulator.patterns;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.Engine;
import dev.millrace.engine.KeyRange;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LateRows;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.Twin;
import dev.millrace.engine.WindowShard;
import dev.millrace.records.ResultValues;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.patterns.PatternSpec.Event;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.StoredPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The engine against backtracking, on random patterns that start and end at any time. Partials are shuffled and combined, and the shard is
 * restored and cut by key. {@code -DpatternSeeds=5000} runs more.
 */
final class PatternEngineTest {
    private static final Lane LANE = Lane.LONG_PANES;
    private static final long STEP_MS = 200;
    private static final long START = 1_000_000;
    private static final long ROWS_UNTIL = START + 8_000;
    private static final long END = ROWS_UNTIL + 7_000;
    private static final long DELAY_MS = 400;

    /** It sorts as the number does, and is too long for a word if that is odd. */
    private static final String TEXT_KEY =
            "'#' || LPAD(k::VARCHAR, 3, '0') || CASE WHEN k % 2 = 1 THEN ' and more' ELSE '' END";

    private record Arrival(long acceptedAt, Event event) {}

    private record Slice(KeyRange keys, WindowShard shard) {}

    private static final class Query {
        PatternSpec spec;
        RegisteredQuery registered;
        long leastKey;
        long endsAt;
        long toldLate;
        final NavigableMap<Long, List<@Nullable Object>> given = new TreeMap<>();
    }

    private final List<Query> queries = new ArrayList<>();
    private final List<Arrival> log = new ArrayList<>();
    private final MegaGraph graph = Engine.newGraph(1);
    private final List<Slice> slices = new ArrayList<>();
    private Dice dice;
    private Schema schema;
    private boolean isMeasured;
    private boolean hasTextKeys;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("patternSeeds", 150));
    }

    @ParameterizedTest
    @Execution(ExecutionMode.CONCURRENT)
    @MethodSource("seeds")
    void givesWhatBacktrackingFinds(long seed) {
        dice = new Dice(new SplittableRandom(seed));
        isMeasured = dice.chance(0.5);
        hasTextKeys = dice.chance(0.3);
        schema = ((Statement.CreateStream)
                        compile(
                                "CREATE STREAM s (ts TIMESTAMP, k INT, id BIGINT, x INT, WATERMARK FOR ts AS accepted_at - INTERVAL '400 ms')"))
                .schema();
        long startsAt = START;
        for (int left = dice.between(4, 30); left > 0; left--) {
            startsAt += dice.chance(0.7) ? 0 : dice.between(1, 500);
            queries.add(drawQuery(startsAt));
        }
        slices.add(sliceOf(KeyRange.ALL, START));
        int keys = (int) dice.anyScale(1, 300);
        for (long end = START + STEP_MS; end <= END; end += STEP_MS) {
            List<Bytes> partials = end <= ROWS_UNTIL ? foldEpoch(end, keys) : new ArrayList<>();
            Collections.shuffle(partials, new Random(seed));
            for (Slice slice : slices) {
                for (Bytes partial : dice.chance(0.3) ? List.of(Engine.combine(LANE, partials)) : partials) {
                    slice.shard.merge(end, partial);
                }
                take(slice.shard.advanceTo(end));
            }
            if (dice.chance(0.15)) {
                restoreOne(end);
            }
        }
        queries.forEach(this::check);
        assertThat(queries).anyMatch(query -> !query.given.isEmpty());
        for (Slice slice : slices) {
            queries.forEach(query -> slice.shard.end(query.registered.id(), END + 1));
            slice.shard.advanceTo(END + STEP_MS);
            assertThat(slice.shard.retainedBytes())
                    .as("what is kept once all have ended")
                    .isZero();
        }
    }

    private Statement compile(String sql) {
        return SqlCompiler.compile(sql, name -> schema).get(0);
    }

    private Query drawQuery(long startsAt) {
        Query query = new Query();
        query.spec = PatternMaker.draw(dice);
        if (hasTextKeys && dice.chance(0.3)) {
            query.spec
                    .measures()
                    .add(new PatternSpec.Term(
                            "PREV(FIRST(k), 2)",
                            taken -> taken.start() < 2
                                    ? null
                                    : (Object)
                                            taken.rows().get(taken.start() - 2).key()));
        }
        query.leastKey = dice.chance(0.8) ? 0 : 1;
        query.endsAt = dice.chance(0.8) ? Long.MAX_VALUE : startsAt + dice.between(1, 8_000);
        QueryPlan plan = ((Statement.CreateQuery)
                        compile("CREATE QUERY q AS SELECT * FROM (SELECT ts, %s AS k, id, x FROM s WHERE k >= %d) %s"
                                .formatted(hasTextKeys ? TEXT_KEY : "k", query.leastKey, sqlOf(query))))
                .plan();
        query.registered = new RegisteredQuery(
                queries.size(),
                0,
                Lane.of(plan),
                0,
                startsAt,
                StoredPlan.bare(plan).encode());
        graph.add(query.registered);
        if (query.endsAt != Long.MAX_VALUE) {
            graph.end(query.registered.id(), query.endsAt);
        }
        return query;
    }

    private String sqlOf(Query query) {
        return query.spec.sql(isMeasured ? "ts" : "accepted_at");
    }

    private Slice sliceOf(KeyRange keys, long time) {
        WindowShard shard = Engine.newShard(LANE, keys);
        for (Query query : queries) {
            if (query.endsAt > time) {
                shard.add(query.registered);
                if (query.endsAt != Long.MAX_VALUE) {
                    shard.end(query.registered.id(), query.endsAt);
                }
            }
        }
        return new Slice(keys, shard);
    }

    private void restoreOne(long time) {
        int place = dice.between(0, slices.size() - 1);
        Slice old = slices.remove(place);
        Bytes checkpoint = old.shard.checkpoint();
        List<Bytes> bounds = new ArrayList<>(List.of(old.keys.from()));
        if (queries.stream().allMatch(query -> query.spec.hasKey())) {
            bounds.addAll(old.shard.splitKeys(dice.oneOf(queries).registered.id(), 2));
        }
        bounds.add(old.keys.until());
        for (int part = 1; part < bounds.size(); part++) {
            Slice slice = sliceOf(new KeyRange(bounds.get(part - 1), bounds.get(part)), time);
            slice.shard.restore(checkpoint);
            slices.add(place++, slice);
        }
    }

    private List<Bytes> foldEpoch(long end, int keys) {
        List<Bytes> partials = new ArrayList<>();
        MegaGraph.Fold fold = graph.open(LANE, end);
        for (long time = end - STEP_MS + dice.between(0, 250); time < end; time += dice.between(1, 150)) {
            RowsWriter rows = new RowsWriter(schema.types());
            long firstOffset = log.size();
            for (long left = dice.anyScale(1, keys > 100 && dice.chance(0.05) ? 3_000 : 30); left > 0; left--) {
                Event event = new Event(
                        isMeasured ? time + 10L * dice.between(-60, 30) : time,
                        dice.between(0, keys),
                        log.size(),
                        dice.chance(0.05) ? null : (Long) (long) dice.between(0, 9));
                log.add(new Arrival(time, event));
                rows.putLong(0, event.time());
                rows.putLong(1, event.key());
                rows.putLong(2, event.id());
                if (event.x() != null) {
                    rows.putLong(3, event.x());
                }
                rows.endRow();
            }
            graph.fold(
                    new LoggedRows(0, schema, time, firstOffset, rows.finish().bytes(), new int[0], time - DELAY_MS),
                    List.of(fold));
            if (dice.chance(0.5)) {
                partials.addAll(fold.finish());
                fold = graph.open(LANE, end);
            }
        }
        partials.addAll(fold.finish());
        return partials;
    }

    private void take(ResultBlock block) {
        for (int window = 0; window < block.windowCount(); window++) {
            long id = block.queryIds()[window];
            if (Twin.isTwin(id)) {
                queries.get((int) Twin.queryOf(id)).toldLate +=
                        LateRows.read(block.rowsOf(window)).count();
                continue;
            }
            assertThat(block.describe(window, STEP_MS).gap()).isFalse();
            List<@Nullable Object> values = queries.get((int) id)
                    .given
                    .computeIfAbsent(block.describe(window, STEP_MS).end(), end -> new ArrayList<>());
            for (ByteReader in = new ByteReader(block.rowsOf(window)); in.remaining() > 0; ) {
                Object value = ResultValues.read(in);
                values.add(
                        value instanceof String key && key.startsWith("#") ? Long.valueOf(key.substring(1, 4)) : value);
            }
        }
    }

    private void check(Query query) {
        List<Arrival> seen = log.stream()
                .filter(row -> row.acceptedAt >= query.registered.startsAt()
                        && row.acceptedAt < query.endsAt
                        && row.event.key() >= query.leastKey)
                .toList();
        List<Event> counted = seen.stream()
                .filter(row -> row.event.time() >= (row.acceptedAt - DELAY_MS) / STEP_MS * STEP_MS)
                .map(Arrival::event)
                .toList();
        assertThat(query.toldLate).as("late rows").isEqualTo(seen.size() - counted.size());
        SerialPattern.Answer answer = SerialPattern.run(query.spec, counted);
        assertThat(query.given.headMap(answer.knownThrough(), true))
                .as(sqlOf(query))
                .containsExactlyEntriesOf(answer.valuesThrough(
                        Math.min(answer.knownThrough(), query.endsAt - (isMeasured ? DELAY_MS : 0))));
    }
}
