package dev.millrace.cli.local;

import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.WindowShard;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Made-up work for the engine alone, on a clock of its own. A {@link ThrowawayCluster} closes a second's windows once a second, and on a
 * small node has few rows for them. This folds, deals, merges and closes dozens of seconds in each real one.
 */
final class EngineDrill {
    private static final int PARTITIONS = 2;
    private static final int HANDS = 2;
    private static final int FOLDERS = 2;
    private static final int BATCHES = 12;
    private static final int MOST_BATCH_ROWS = 2000;
    private static final int BROAD_BATCH_ROWS = 200;
    private static final long TICK_MS = 200;
    private static final long START = 1_800_000_000_000L;

    private static final int SHORTEST_LIFE_S = 3;

    /** Each life is twice as long as the last, up to this. A query's first windows take paths of their own, and so do those that are full. */
    private static final int LONGEST_LIFE_S = 24;

    private final SplittableRandom random = new SplittableRandom(3);
    private final List<Schema> schemas = new ArrayList<>();
    private final List<RegisteredQuery> queries = new ArrayList<>();
    private final Source source;
    private final Map<Lane, List<WindowShard>> shards = new EnumMap<>(Lane.class);
    private final Map<Lane, List<MegaGraph.Fold>> folds = new EnumMap<>(Lane.class);
    private MegaGraph graph = Engine.newGraph(PARTITIONS);
    private int lifeS = SHORTEST_LIFE_S;
    private long now = START;
    private long offset;
    private long rowsOut;

    /** Gives a stream's next batch. */
    private interface Source {
        Bytes batchOf(int stream, long acceptedAt);
    }

    /** For the commonest kinds of query. */
    static EngineDrill usual() {
        return new EngineDrill(new WarmUpQueries().forEngine(), schemas -> {
            SplittableRandom random = new SplittableRandom(5);
            List<Bytes> batches = IntStream.range(0, BATCHES)
                    .mapToObj(batch ->
                            WarmUpRows.binary(schemas.get(0), random, batch, 1 + MOST_BATCH_ROWS * batch / BATCHES))
                    .toList();
            // Each life has the same times.
            Map<Long, Bytes> stamped = new HashMap<>();
            return (stream, acceptedAt) -> switch (stream) {
                case 0 -> batches.get(random.nextInt(BATCHES));
                case 1 -> WarmUpRows.timed(schemas.get(1), random, acceptedAt);
                default ->
                    stamped.computeIfAbsent(acceptedAt, unused -> {
                        int batch = random.nextInt(BATCHES);
                        int rows = 1 + MOST_BATCH_ROWS * batch / BATCHES;
                        return WarmUpRows.stamped(schemas.get(stream), random, batch, rows, acceptedAt);
                    });
            };
        });
    }

    static EngineDrill broad() {
        BroadRules rules = new BroadRules();
        return new EngineDrill(
                rules.sql(),
                schemas -> (stream, acceptedAt) -> rules.rows(schemas.get(stream), acceptedAt, BROAD_BATCH_ROWS));
    }

    private EngineDrill(String sql, Function<List<Schema>, Source> sourceFor) {
        List<String> streams = new ArrayList<>();
        for (Statement statement : SqlCompiler.compile(sql, name -> null)) {
            if (statement instanceof Statement.CreateStream stream) {
                streams.add(stream.name().key());
                schemas.add(stream.schema());
            } else if (statement instanceof Statement.CreateQuery query) {
                QueryPlan plan = query.plan();
                queries.add(new RegisteredQuery(
                        queries.size(),
                        streams.indexOf(query.stream().key()),
                        Lane.cheapestFor(plan),
                        Engine.partitionOf(plan, PARTITIONS),
                        START,
                        Codec.of(QueryPlan.class).encode(plan).toArray()));
            }
        }
        source = sourceFor.apply(schemas);
        beginLife();
    }

    /** Gives how many rows of results that made. */
    long runASecond() {
        rowsOut = 0;
        if (now - START >= 1000L * lifeS) {
            lifeS = lifeS == LONGEST_LIFE_S ? SHORTEST_LIFE_S : 2 * lifeS;
            beginLife();
        }
        for (long end = now + 1000; now < end; ) {
            now += TICK_MS;
            for (int folder = 0; folder < FOLDERS; folder++) {
                fold(folder);
            }
            shards.keySet().forEach(this::closeOrPrepare);
        }
        return rowsOut;
    }

    private void beginLife() {
        now = START;
        graph = Engine.newGraph(PARTITIONS);
        shards.clear();
        for (RegisteredQuery query : queries) {
            graph.add(query);
            shards.computeIfAbsent(
                            query.lane(),
                            lane -> Stream.generate(() -> Engine.newShard(lane))
                                    .limit(PARTITIONS)
                                    .toList())
                    .get(query.partition())
                    .add(query);
        }
    }

    private void fold(int folder) {
        long acceptedAt = now - 1;
        List<MegaGraph.Fold> open = new ArrayList<>();
        for (Lane lane : shards.keySet()) {
            open.add(folds.computeIfAbsent(lane, this::openFolds).get(folder));
        }
        long watermark = acceptedAt - WarmUpQueries.WATERMARK_DELAY_MS;
        for (int stream = 0; stream < schemas.size(); stream++) {
            Bytes rows = source.batchOf(stream, acceptedAt);
            graph.fold(
                    new LoggedRows(stream, schemas.get(stream), acceptedAt, offset, rows, new int[0], watermark), open);
        }
        offset += MOST_BATCH_ROWS;
    }

    private List<MegaGraph.Fold> openFolds(Lane lane) {
        return Stream.generate(() -> graph.open(lane, lane.epochEnd(now - 1)))
                .limit(FOLDERS)
                .toList();
    }

    private void closeOrPrepare(Lane lane) {
        long epochEnd = lane.epochEnd(now - 1);
        List<WindowShard> ofLane = shards.getOrDefault(lane, List.of());
        if (epochEnd >= now + TICK_MS) {
            ofLane.forEach(shard -> shard.prepare(epochEnd));
            return;
        }
        List<List<Bytes>> partials = folds.getOrDefault(lane, List.of()).stream()
                .map(MegaGraph.Fold::finish)
                .toList();
        folds.remove(lane);
        for (int partition = 0; partition < PARTITIONS; partition++) {
            WindowShard shard = ofLane.get(partition);
            for (Bytes piece : carry(lane, column(partials, partition))) {
                shard.merge(epochEnd, piece);
            }
            rowsOut += IntStream.of(shard.advanceTo(epochEnd).rowCounts()).sum();
        }
    }

    /** By any of the ways that partials take to a shard: straight, combined, or dealt to reducers. */
    private List<Bytes> carry(Lane lane, List<Bytes> pieces) {
        int way = random.nextInt(3);
        if (way == 0) {
            return pieces;
        } else if (way == 1 || lane.closesEveryTick()) {
            return List.of(Engine.combine(lane, pieces));
        }
        List<List<Bytes>> dealt =
                pieces.stream().map(piece -> Engine.deal(lane, piece, HANDS)).toList();
        return IntStream.range(0, HANDS)
                .mapToObj(hand -> Engine.combine(lane, column(dealt, hand)))
                .toList();
    }

    private static List<Bytes> column(List<List<Bytes>> rows, int index) {
        return rows.stream().map(row -> row.get(index)).toList();
    }
}
