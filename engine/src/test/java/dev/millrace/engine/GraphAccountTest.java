package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import dev.millrace.testkit.KnownBug;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a graph really keeps is within what the catalog charges for its queries, and what it says that it has kept from rows. */
class GraphAccountTest {
    private static final long START = 1_800_000_000_000L;
    private static final int BATCHES = 4;
    private static final int BATCH_ROWS = 4096;
    private static final int WIDTH = 250;
    private static final long LIMIT_BYTES = 32 << 20;

    /** As the catalog's charges have them. */
    private static final long QUERY_BYTES = 2000;

    private static final long PLAN_COPIES = 8;

    /** The scratch space that does not grow with queries or rows. */
    private static final long FIXED_BYTES = 1 << 20;

    static Stream<Named<Workload>> crowds() {
        return Stream.concat(
                        new FieldWorkloads(0.05).all().stream(),
                        Stream.of(wide("k BETWEEN %d AND %1$d + 40", 300, 4), wide("c%d > 0.9", 200, 4)))
                .map(workload -> Named.of(workload.name(), workload));
    }

    @ParameterizedTest
    @MethodSource("crowds")
    void theHeapKeepsWithinTheCharges(Workload crowd) {
        Random random = new Random(1);
        TestStream stream = TestStream.of(0, crowd.columns());
        MegaGraph graph = Engine.newGraph(1);
        graph.limitTo(new FoldLimits(LIMIT_BYTES, false, 0, FoldLimits.UNTIMED, () -> false));
        Set<Lane> lanes = EnumSet.noneOf(Lane.class);
        long charged = FIXED_BYTES;
        for (int id = 0; id < crowd.queries(); id++) {
            RegisteredQuery query = stream.query(id, START, 1, crowd.select().apply(id, random));
            graph.add(query);
            lanes.add(query.lane());
            charged += QUERY_BYTES + PLAN_COPIES * query.encodedPlan().length;
        }
        for (int batch = 0; batch < BATCHES; batch++) {
            long time = START + 1000L * batch;
            Bytes rows = stream.encode(Stream.generate(() -> crowd.record().apply(random))
                    .limit(BATCH_ROWS)
                    .toList());
            List<MegaGraph.Fold> folds = lanes.stream()
                    .map(lane -> graph.open(lane, lane.epochEnd(time)))
                    .toList();
            graph.fold(new LoggedRows(0, stream.schema(), time, (long) batch * BATCH_ROWS, rows, new int[0]), folds);
            folds.forEach(MegaGraph.Fold::finish);
        }

        assertThat(RetainedBytesTest.heapBytesOf(graph) - graph.retainedBytes())
                .as("bytes that only the catalog counts")
                .isLessThan(charged);
    }

    @Test
    @KnownBug(value = "XF10", shows = "bytes that only the catalog counts")
    void soItDoesForLongPlansThatShareNothing() {
        theHeapKeepsWithinTheCharges(wide("k = %d", 80, WIDTH));
    }

    /** Each query has its own list of aggregates. */
    private static Workload wide(String filter, int queries, int aggregates) {
        return new Workload(
                "wide, " + filter,
                IntStream.range(0, WIDTH)
                        .mapToObj(column -> ", c" + column + " DOUBLE")
                        .collect(Collectors.joining("", "k INT", "")),
                queries,
                0,
                (id, random) -> "SELECT "
                        + random.ints(0, WIDTH)
                                .distinct()
                                .limit(aggregates)
                                .mapToObj(column -> "SUM(c%d * %d) AS s%1$d".formatted(column, 2 + id))
                                .collect(Collectors.joining(", "))
                        + TestStream.hop(1000, 1000) + "WHERE " + filter.formatted(id) + " GROUP BY window_end",
                random -> Stream.concat(
                                Stream.of((long) random.nextInt(500)),
                                random.doubles(WIDTH).boxed())
                        .toArray());
    }
}
