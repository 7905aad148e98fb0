package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.ColumnBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The benchmark's workloads, at a small size, give what the naive run does. */
class FieldWorkloadsTest {
    private static final long START = 1_800_000_000_000L;
    private static final long END = START + 60_000;
    private static final int BATCHES = 12;
    private static final int BATCH_ROWS = 400;

    static Stream<Named<Workload>> workloads() {
        return new FieldWorkloads(0.03).all().stream().map(workload -> Named.of(workload.name(), workload));
    }

    @ParameterizedTest
    @MethodSource("workloads")
    void givesTheNaiveAnswers(Workload workload) {
        Random random = new Random(1);
        TestStream stream = TestStream.of(0, workload.columns());
        MegaGraph graph = Engine.newGraph(1);
        Map<Lane, WindowShard> shards = new TreeMap<>();
        List<NaiveQuery> queries = new ArrayList<>();
        for (int id = 0; id < workload.queries(); id++) {
            String text = workload.select().apply(id, random);
            RegisteredQuery query = stream.query(id, START, 1, text);
            graph.add(query);
            shards.computeIfAbsent(query.lane(), Engine::newShard).add(query);
            queries.add(new NaiveQuery(query, text, WindowLimits.DEFAULT));
        }
        Map<Long, List<Window>> windows = new TreeMap<>();
        for (int batch = 0; batch < BATCHES; batch++) {
            long time = START + 1000L * batch;
            List<Object[]> rows = Stream.generate(() -> workload.record().apply(random))
                    .limit(BATCH_ROWS)
                    .toList();
            for (Object[] row : rows) {
                ColumnBatch record = NaiveQuery.rowOf(stream.schema().types(), Arrays.asList(row));
                queries.forEach(query -> query.accept(time, record));
            }
            LoggedRows logged = new LoggedRows(
                    0, stream.schema(), time, (long) batch * BATCH_ROWS, stream.encode(rows), new int[0]);
            shards.forEach((lane, shard) -> {
                MegaGraph.Fold fold = graph.open(lane, lane.epochEnd(time));
                graph.fold(logged, List.of(fold));
                shard.prepare(lane.epochEnd(time));
                shard.merge(lane.epochEnd(time), fold.finish().get(0));
                Window.collect(shard.advanceTo(lane.epochEnd(time)), windows);
            });
        }
        shards.values().forEach(shard -> Window.collect(shard.advanceTo(END), windows));

        assertThat(windows).isNotEmpty();
        for (NaiveQuery query : queries) {
            assertThat(windows.getOrDefault(query.registered.id(), List.of()))
                    .as(query.text)
                    .isEqualTo(query.windowsThrough(END));
        }
    }
}
