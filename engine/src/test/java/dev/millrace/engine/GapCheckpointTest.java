package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Gap;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GapCheckpointTest {
    private static final long START = 1_800_000_000_000L;

    @Test
    void aRestoredShardStillMarksTheWindowsOfAnEarlierGap() {
        assertFirstTwoWindowsMarked(shard -> shard.gap(new Gap(START + 500, START + 2500)));
    }

    @Test
    void aLossMarksTheWindowsThatHoldItsInstant() {
        assertFirstTwoWindowsMarked(shard -> shard.markLoss(0, new Gap(START + 2999, START + 3000)));
    }

    @Test
    void aLossAtTheStartOfAGapDoesNotShortenIt() {
        assertFirstTwoWindowsMarked(shard -> {
            shard.gap(new Gap(START + 500, START + 2500));
            shard.markLoss(0, new Gap(START + 500, START + 501));
        });
    }

    @Test
    void anAlertThatKeptSomeOfATicksRowsIsMarked() {
        TestStream stream = TestStream.of(0, "n BIGINT");
        RegisteredQuery alert = stream.query(0, START, 1, "SELECT n FROM s");
        WindowShard shard = Engine.newShard(alert.lane());
        shard.add(alert);
        shard.merge(START + 6, oneRow(stream, alert, START + 5));
        shard.markLoss(0, new Gap(START + 5, START + 6));
        ResultBlock block = shard.advanceTo(START + 6);

        assertThat(block.rowCounts()).containsExactly(1);
        assertThat(block.describe(0, 1)).isEqualTo(new WindowNote(START + 5, START + 6, true));
    }

    /** Only the second window of the period has a result. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 2000, 3000, 4000})
    void aRestoredShardKnowsWhichWindowsOfALostEndItHasTold(int restoredAtMs) {
        TestStream stream = TestStream.of(0, "n BIGINT");
        RegisteredQuery query = stream.query(0, START, 1, """
                SELECT COUNT(*) FROM CUMULATE(s, accepted_at, INTERVAL '1 s', INTERVAL '4 s')
                GROUP BY window_start, window_end HAVING window_end - window_start = INTERVAL '2 s'""");
        WindowShard first = Engine.newShard(query.lane());
        first.add(query);
        first.merge(START + 1000, oneRow(stream, query, START + 100));
        first.markLoss(0, new Gap(START + 200, START + 7500));
        List<WindowNote> told = new ArrayList<>(notesOf(first.advanceTo(START + restoredAtMs)));

        WindowShard restored = Engine.newShard(query.lane());
        restored.add(query);
        restored.restore(first.checkpoint());
        told.addAll(notesOf(restored.advanceTo(START + 10_000)));

        assertThat(told)
                .containsExactly(
                        new WindowNote(START, START + 1000, true),
                        new WindowNote(START, START + 2000, true),
                        new WindowNote(START, START + 7000, true),
                        new WindowNote(START + 4000, START + 8000, true));
    }

    /** Alerts take no step between two epochs if they are behind, as in a replay. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoLostEndsAreToldApartWhateverTheSteps(boolean stepsBetween) {
        RegisteredQuery alert = TestStream.of(0, "n BIGINT").query(0, START, 1, "SELECT n FROM s");
        WindowShard shard = Engine.newShard(alert.lane());
        shard.add(alert);
        shard.markLoss(0, new Gap(START + 100, START + 200));
        List<WindowNote> told = new ArrayList<>(notesOf(shard.advanceTo(START + (stepsBetween ? 500 : 101))));
        shard.markLoss(0, new Gap(START + 500, START + 600));
        told.addAll(notesOf(shard.advanceTo(START + 1000)));

        assertThat(told)
                .containsExactly(
                        new WindowNote(START + 100, START + 199, true),
                        new WindowNote(START + 199, START + 200, true),
                        new WindowNote(START + 500, START + 599, true),
                        new WindowNote(START + 599, START + 600, true));
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 5000})
    void anAlarmTellsOfTheMarkedWindowsAfterALossWhateverTheSteps(int firstStepMs) {
        RegisteredQuery alarm = TestStream.of(0, "n BIGINT")
                .query(0, START, 1, "ON TUMBLE(s, accepted_at, INTERVAL '1 s') RAISE WHEN AVG(n) > 9");
        WindowShard shard = Engine.newShard(alarm.lane());
        shard.add(alarm);
        shard.markDelay(0, new Gap(START + 100, START + 3000));
        shard.markLoss(0, new Gap(START + 100, START + 200));
        List<WindowNote> told = new ArrayList<>(notesOf(shard.advanceTo(START + firstStepMs)));
        told.addAll(notesOf(shard.advanceTo(START + 6000)));

        assertThat(told).map(note -> note.end() - START).containsExactly(1000L, 2000L, 3000L);
    }

    private static List<WindowNote> notesOf(ResultBlock block) {
        return IntStream.range(0, block.windowCount())
                .mapToObj(window -> block.describe(window, 4000))
                .toList();
    }

    private static Bytes oneRow(TestStream stream, RegisteredQuery query, long acceptedAt) {
        MegaGraph graph = Engine.newGraph(1);
        graph.add(query);
        MegaGraph.Fold fold = graph.open(query.lane(), query.lane().epochEnd(acceptedAt));
        graph.fold(
                new LoggedRows(
                        0,
                        stream.schema(),
                        acceptedAt,
                        0,
                        stream.encode(List.<Object[]>of(new Object[] {1L})),
                        new int[0]),
                List.of(fold));
        return fold.finish().get(0);
    }

    private static void assertFirstTwoWindowsMarked(Consumer<WindowShard> mishap) {
        TestStream stream = TestStream.of(0, "n BIGINT");
        RegisteredQuery query =
                stream.query(0, START, 1, "SELECT COUNT(*)" + TestStream.hop(1000, 4000) + "GROUP BY window_end");
        WindowShard first = Engine.newShard(query.lane());
        first.add(query);
        mishap.accept(first);
        first.merge(START + 4000, oneRow(stream, query, START + 3500));
        first.advanceTo(START + 4000);

        WindowShard restored = Engine.newShard(query.lane());
        restored.add(query);
        restored.restore(first.checkpoint());
        ResultBlock block = restored.advanceTo(START + 10_000);

        assertThat(notesOf(block))
                .containsExactly(
                        new WindowNote(START + 1000, START + 5000, true),
                        new WindowNote(START + 2000, START + 6000, true),
                        new WindowNote(START + 3000, START + 7000, false));
    }
}
