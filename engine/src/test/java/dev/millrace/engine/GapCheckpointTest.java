package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Gap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class GapCheckpointTest {
    private static final long START = 1_800_000_000_000L;

    @Test
    void aRestoredShardStillMarksTheWindowsOfAnEarlierGap() {
        assertFirstTwoWindowsMarked(shard -> shard.gap(new Gap(START + 500, START + 2500)));
    }

    @Test
    void aLossMarksTheWindowsThatHoldItsInstant() {
        assertFirstTwoWindowsMarked(shard -> shard.markLoss(0, START + 2999));
    }

    @Test
    void aLossAtTheStartOfAGapDoesNotShortenIt() {
        assertFirstTwoWindowsMarked(shard -> {
            shard.gap(new Gap(START + 500, START + 2500));
            shard.markLoss(0, START + 500);
        });
    }

    private static void assertFirstTwoWindowsMarked(Consumer<WindowShard> mishap) {
        TestStream stream = TestStream.of(0, "n BIGINT");
        RegisteredQuery query =
                stream.query(0, START, 1, "SELECT COUNT(*)" + TestStream.hop(1000, 4000) + "GROUP BY window_end");
        MegaGraph graph = Engine.newGraph(1);
        graph.add(query);
        MegaGraph.Fold fold = graph.open(query.lane(), START + 4000);
        graph.fold(
                new LoggedRows(
                        0,
                        stream.schema(),
                        START + 3500,
                        0,
                        stream.encode(List.<Object[]>of(new Object[] {1L})),
                        new int[0]),
                List.of(fold));
        WindowShard first = Engine.newShard(query.lane());
        first.add(query);
        mishap.accept(first);
        first.merge(START + 4000, fold.finish().get(0));
        first.advanceTo(START + 4000);

        WindowShard restored = Engine.newShard(query.lane());
        restored.add(query);
        restored.restore(first.checkpoint());
        ResultBlock block = restored.advanceTo(START + 10_000);

        assertThat(IntStream.range(0, block.windowCount()).mapToObj(window -> block.describe(window, 4000)))
                .containsExactly(
                        new WindowNote(START + 1000, START + 5000, true),
                        new WindowNote(START + 2000, START + 6000, true),
                        new WindowNote(START + 3000, START + 7000, false));
    }
}
