package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.measured.TwoClockShard;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.engine.window.WindowLimits;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The fixed limits, which hold in a replay of release 0.1.0. */
final class MeasuredLimitsTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final TestStream STREAM = TestStream.of(0, "ts TIMESTAMP, k BIGINT, WATERMARK FOR ts AS ts");

    private final MegaGraph graph = Engine.newGraph(1);
    private final WindowShard shard = new TwoClockShard(Lane.LONG_PANES, KeyRange.ALL, new WindowLimits(5, 10, 20));

    @Test
    void aQueryStopsWhenTooManyGroupsWaitForTheWatermark() {
        assertThat(run(21, 1, 0).windowCount()).isZero();
        assertThat(shard.stops())
                .singleElement()
                .satisfies(stop -> assertThat(stop.message()).contains("wait"));
    }

    @Test
    void aQueryStopsAfterWholeWindowsWhenOneMoveClosesTooMany() {
        assertThat(run(4, 4, 4_000).windowCount()).isEqualTo(2);
        assertThat(shard.stops())
                .singleElement()
                .satisfies(stop -> assertThat(stop.at()).isEqualTo(NOW + 2));
    }

    @Test
    void aQueryStopsAtAWindowWithTooManyRows() {
        assertThat(run(2, 6, 4_000).windowCount()).isZero();
        assertThat(shard.stops())
                .singleElement()
                .satisfies(stop -> assertThat(stop.message()).contains("5 rows"));
    }

    private ResultBlock run(int seconds, int keys, long watermark) {
        RegisteredQuery query =
                STREAM.query(0, NOW, 1, "SELECT k FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end, k");
        graph.add(query);
        shard.changeRulesAt(Edition.SECOND, RuleChange.NOT_YET);
        shard.add(query);
        List<Object[]> rows = LongStream.range(0, (long) seconds * keys)
                .mapToObj(row -> new Object[] {row / keys * 1000, row % keys})
                .toList();
        MegaGraph.Fold fold = graph.open(Lane.LONG_PANES, NOW + 200);
        graph.fold(new LoggedRows(0, STREAM.schema(), NOW, 0, STREAM.encode(rows), new int[0], 0), List.of(fold));
        shard.merge(NOW + 200, fold.finish().get(0));
        shard.moveWatermark(0, NOW + 1, watermark);
        return shard.advanceTo(NOW + 200);
    }
}
