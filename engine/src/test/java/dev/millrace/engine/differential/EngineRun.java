package dev.millrace.engine.differential;

import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.MegaGraph;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowShard;
import dev.millrace.records.ResultValues;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Runs queries through the compiler, two mega graphs and the shards. Each batch is folded on either graph, partials are
 * sometimes combined, and shards are sometimes rebuilt from a checkpoint. None of that may change an answer.
 */
final class EngineRun {
    private static final int PARTITIONS = 2;
    private static final int STREAM_ID = 1;
    private static final Schema SCHEMA = ((Statement.CreateStream)
                    SqlCompiler.compile("CREATE STREAM records " + RandomRecords.COLUMNS, name -> null)
                            .get(0))
            .schema();

    private final SplittableRandom random;
    private final List<Query> queries;
    private final List<RegisteredQuery> registered = new ArrayList<>();
    private final List<MegaGraph> graphs = List.of(Engine.newGraph(PARTITIONS), Engine.newGraph(PARTITIONS));
    private final List<List<List<Object>>> answers = new ArrayList<>();

    /** A query's id is its index, so they come in order of their starts. */
    EngineRun(SplittableRandom random, List<Query> queries) {
        this.random = random;
        this.queries = queries;
        for (Query query : queries) {
            Statement statement = SqlCompiler.compile(
                            "CREATE QUERY q AS " + query.select().millrace(), name -> SCHEMA)
                    .get(0);
            QueryPlan plan = ((Statement.CreateQuery) statement).plan();
            registered.add(new RegisteredQuery(
                    registered.size(),
                    STREAM_ID,
                    Lane.of(plan),
                    Engine.partitionOf(plan, PARTITIONS),
                    query.startsAt(),
                    Codec.of(QueryPlan.class).encode(plan).toArray()));
            answers.add(new ArrayList<>());
        }
        graphs.forEach(graph -> tell(query -> true, graph::add, graph::end));
    }

    /** For each query, its rows in the form that {@link SqliteReference#answer} gives. */
    List<List<List<Object>>> answers(List<RandomRecords.Batch> batches, long until) {
        List<LoggedRows> log = new ArrayList<>();
        long offset = 0;
        for (RandomRecords.Batch batch : batches) {
            log.add(new LoggedRows(STREAM_ID, SCHEMA, batch.acceptedAt(), offset, encode(batch), new int[0]));
            offset += batch.rows().size();
        }
        for (Lane lane : Lane.values()) {
            WindowShard[] shards = new WindowShard[PARTITIONS];
            Arrays.setAll(shards, partition -> newShard(lane, partition));
            log.stream()
                    .collect(Collectors.groupingBy(
                            batch -> lane.epochEnd(batch.acceptedAt()),
                            TreeMap::new,
                            Collectors.toCollection(ArrayList::new)))
                    .forEach((epochEnd, epoch) -> runEpoch(lane, epochEnd, epoch, shards));
            for (WindowShard shard : shards) {
                collect(shard.advanceTo(until));
            }
        }
        return answers;
    }

    private void runEpoch(Lane lane, long epochEnd, List<LoggedRows> epoch, WindowShard[] shards) {
        List<MegaGraph.Fold> folds =
                graphs.stream().map(graph -> graph.open(lane, epochEnd)).toList();
        Collections.shuffle(epoch, new Random(random.nextLong()));
        for (LoggedRows batch : epoch) {
            int chosen = random.nextInt(graphs.size());
            graphs.get(chosen).fold(batch, List.of(folds.get(chosen)));
        }
        List<List<Bytes>> finished = folds.stream().map(MegaGraph.Fold::finish).toList();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            WindowShard shard = shards[partition];
            List<Bytes> partials =
                    List.of(finished.get(0).get(partition), finished.get(1).get(partition));
            collect(shard.advanceTo(lane.epochStart(epochEnd - 1)));
            for (Bytes partial : random.nextBoolean() ? partials : List.of(Engine.combine(lane, partials))) {
                shard.merge(epochEnd, partial);
            }
            collect(shard.advanceTo(epochEnd));
            if (random.nextInt(20) == 0) {
                shards[partition] = newShard(lane, partition);
                shards[partition].restore(shard.checkpoint());
            }
        }
    }

    private WindowShard newShard(Lane lane, int partition) {
        WindowShard shard = Engine.newShard(lane);
        tell(query -> query.lane() == lane && query.partition() == partition, shard::add, shard::end);
        return shard;
    }

    private void tell(Predicate<RegisteredQuery> wanted, Consumer<RegisteredQuery> add, BiConsumer<Long, Long> end) {
        for (RegisteredQuery query : registered.stream().filter(wanted).toList()) {
            add.accept(query);
            long endsAt = queries.get((int) query.id()).endsAt();
            if (endsAt != Long.MAX_VALUE) {
                end.accept(query.id(), endsAt);
            }
        }
    }

    private void collect(ResultBlock block) {
        for (int window = 0; window < block.windowCount(); window++) {
            int id = (int) block.queryIds()[window];
            ByteReader in = new ByteReader(block.rowsOf(window));
            List<Object> values = new ArrayList<>();
            while (in.remaining() > 0) {
                Object value = ResultValues.read(in);
                values.add(value instanceof Boolean truth ? (Object) (truth ? 1L : 0L) : value);
            }
            int width = values.size() / block.rowCounts()[window];
            for (int start = 0; start < values.size(); start += width) {
                List<Object> row = new ArrayList<>(values.subList(start, start + width));
                row.add(0, block.windowEnds()[window]);
                answers.get(id).add(row);
            }
        }
    }

    private static Bytes encode(RandomRecords.Batch batch) {
        RowsWriter writer = new RowsWriter(SCHEMA.types());
        for (List<Object> row : batch.rows()) {
            for (int column = 0; column < row.size(); column++) {
                if (row.get(column) instanceof Long integer) {
                    writer.putLong(column, integer);
                } else if (row.get(column) instanceof Double real) {
                    writer.putDouble(column, real);
                } else if (row.get(column) instanceof String text) {
                    writer.putText(column, text);
                }
            }
            writer.endRow();
        }
        return writer.finish().bytes();
    }
}
