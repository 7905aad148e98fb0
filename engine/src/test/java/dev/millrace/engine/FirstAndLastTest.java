package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FirstAndLastTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final TestStream STREAM =
            TestStream.of(0, "ts TIMESTAMP, kwh BIGINT, note VARCHAR, WATERMARK FOR ts AS ts");
    private static final RegisteredQuery QUERY = STREAM.query(
            0,
            NOW,
            1,
            "SELECT FIRST(kwh) AS a, LAST(kwh) AS b, FIRST(note) AS c, LAST(note) AS d FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end");

    @Test
    void theyGoByMeasuredTimeAndThenByOffset() {
        assertThat(resultWithRulesFrom(NOW)).containsExactly(2L, 5L, "2", "5");
    }

    @Test
    void recordsFromBeforeTheRulesChangedKeepTheirOrderAndComeFirst() {
        assertThat(resultWithRulesFrom(NOW + 1000)).containsExactly(0L, 6L, "0", "6");
        assertThat(resultWithRulesFrom(NOW + 200)).containsExactly(0L, 5L, "0", "5");
    }

    /** Two requests for one window, with a restart from a checkpoint after each. Each row's value is its offset. */
    private static List<Object> resultWithRulesFrom(long time) {
        MegaGraph graph = Engine.newGraph(1);
        graph.changeRulesAt(Edition.SECOND, time);
        graph.add(QUERY);
        WindowShard shard = newShard();
        long now = NOW;
        long offset = 0;
        for (long[] stamps : new long[][] {{500, 900, 100, 100}, {100, 900, 300}}) {
            List<Object[]> rows = new ArrayList<>();
            for (long stamp : stamps) {
                long value = offset + rows.size();
                rows.add(new Object[] {stamp, value, Long.toString(value)});
            }
            MegaGraph.Fold fold = graph.open(QUERY.lane(), now + 200);
            graph.fold(
                    new LoggedRows(0, STREAM.schema(), now, offset, STREAM.encode(rows), new int[0], 0), List.of(fold));
            offset += rows.size();
            now += 200;
            shard.merge(now, fold.finish().get(0));
            shard.advanceTo(now);
            Bytes checkpoint = shard.checkpoint();
            shard = newShard();
            shard.restore(checkpoint);
        }
        shard.moveWatermark(0, now + 1, 1000);
        Map<Long, List<Window>> windows = new HashMap<>();
        Window.collect(shard.advanceTo(now + 200), windows);
        return windows.get(0L).get(0).rows().get(0);
    }

    private static WindowShard newShard() {
        WindowShard shard = Engine.newShard(QUERY.lane());
        shard.add(QUERY);
        return shard;
    }
}
