package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The index finds a filter's rows one alternative after another, so a fold gets them out of order. */
class RowOrderTest {
    private static final long START = 1_000_000;
    private static final int ROWS = 500;
    private static final int QUERIES = 100;
    private static final TestStream STREAM = TestStream.of(0, "a BIGINT, b BIGINT, n BIGINT");

    @Test
    void anAlertGivesItsRowsInOrderOfOffset() {
        assertThat(rowsOf("SELECT n FROM s WHERE a = # OR b = #"))
                .isEqualTo(LongStream.range(0, ROWS).mapToObj(List::of).toList());
    }

    @Test
    void theFirstAndLastValuesGoByOffset() {
        assertThat(rowsOf("SELECT FIRST_VALUE(n), LAST_VALUE(n)" + TestStream.hop(1000, 1000)
                        + "WHERE a = # OR b = # GROUP BY window_end"))
                .isEqualTo(List.of(List.of(0L, ROWS - 1L)));
    }

    /** Those of query 0. It has the first and last records by one column, and all between them by the other. */
    private static List<List<Object>> rowsOf(String select) {
        List<RegisteredQuery> queries = IntStream.range(0, QUERIES)
                .mapToObj(id -> STREAM.query(id, START, 1, select.replace("#", String.valueOf(id))))
                .toList();
        Lane lane = queries.get(0).lane();
        MegaGraph graph = Engine.newGraph(1);
        WindowShard shard = Engine.newShard(lane);
        queries.forEach(graph::add);
        queries.forEach(shard::add);
        Bytes rows = STREAM.encode(LongStream.range(0, ROWS)
                .mapToObj(n -> n == 0 || n == ROWS - 1 ? new Object[] {0L, -1L, n} : new Object[] {-1L, 0L, n})
                .toList());
        MegaGraph.Fold fold = graph.open(lane, lane.epochEnd(START));
        graph.fold(new LoggedRows(0, STREAM.schema(), START, 0, rows, new int[0]), List.of(fold));
        shard.merge(lane.epochEnd(START), fold.finish().get(0));
        Map<Long, List<Window>> windows = new HashMap<>();
        Window.collect(shard.advanceTo(START + 1000), windows);
        return windows.get(0L).stream()
                .flatMap(window -> window.rows().stream())
                .toList();
    }
}
