package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.measured.TwoClockShard;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The empty windows of a stall that outlasted its hold, as a whole query and as one of its slices tell them. */
final class SlicedLossesTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final TestStream STREAM =
            TestStream.of(0, "ts TIMESTAMP, k BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND");
    private static final KeyRange SLICE = new KeyRange(Bytes.EMPTY, Bytes.of(new byte[] {1}));

    @Test
    void aSliceCoversTheSameStretch() {
        List<WindowNote> whole = lostLines(KeyRange.ALL);
        List<WindowNote> sliced = lostLines(SLICE);

        assertThat(sliced.get(0).start()).isEqualTo(whole.get(0).start());
        assertThat(sliced.get(sliced.size() - 1).end())
                .isEqualTo(whole.get(whole.size() - 1).end());
    }

    @Test
    void aSliceGivesTheSameLines() {
        assertThat(lostLines(SLICE)).isEqualTo(lostLines(KeyRange.ALL));
    }

    private static List<WindowNote> lostLines(KeyRange keys) {
        RegisteredQuery query =
                STREAM.query(0, NOW, 1, "SELECT k FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end, k");
        WindowShard shard = new TwoClockShard(query.lane(), keys, new WindowLimits(100, 100, 1_000));
        shard.add(query);
        shard.hold(0, new Holds.Hold(NOW + 5_000, NOW + 30_000));
        shard.markOpenWindows(0, NOW + 5_000, NOW + 30_000);
        shard.markOpenWindowsLost(0, NOW + 5_000, NOW + 30_000);
        ResultBlock block = shard.advanceTo(NOW + 40_000);
        return IntStream.range(0, block.windowCount())
                .mapToObj(window -> block.describe(window, 1_000))
                .toList();
    }
}
