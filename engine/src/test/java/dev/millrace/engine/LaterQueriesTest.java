package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replica may read of a stream's next query before or after it has closed the last windows of the one before. */
final class LaterQueriesTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long T = 1_200_000_000_000L;
    private static final TestStream STREAM = TestStream.of(0, "ts TIMESTAMP, k BIGINT, WATERMARK FOR ts AS ts");
    private static final String SELECT = "SELECT k FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end, k";

    @Test
    void bothGiveTheSameLines() {
        assertThat(lostLines(true)).isNotEmpty().isEqualTo(lostLines(false));
    }

    private static List<WindowNote> lostLines(boolean isBehind) {
        RegisteredQuery first = STREAM.query(0, NOW, 1, SELECT);
        WindowShard shard = Engine.newShard(first.lane(), KeyRange.ALL);
        shard.add(first);
        shard.moveWatermark(0, NOW + 500, T);
        shard.end(0, NOW + 1_000);
        shard.advanceTo(isBehind ? NOW : NOW + 2_000);

        shard.add(STREAM.query(1, NOW + 3_000, 1, SELECT));
        shard.markOpenWindowsLost(0, NOW + 4_000, T + 5_000);
        shard.moveWatermark(0, NOW + 5_000, T + 5_000);

        ResultBlock block = shard.advanceTo(NOW + 6_000);
        return IntStream.range(0, block.windowCount())
                .mapToObj(window -> block.describe(window, 1_000))
                .toList();
    }
}
