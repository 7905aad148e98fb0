package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Gap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What patterns keep, what they may cost their shard, and what they say of gaps. The simulator's module checks their matches. */
class PatternLimitsTest {
    private static final long START = 1_000_000;
    private static final long STEP_MS = 200;
    private static final TestStream STREAM = TestStream.of(0, "k BIGINT, v BIGINT, t VARCHAR");
    private static final String BYSTANDER = "PATTERN (A) DEFINE A AS v = 7";

    private final MegaGraph graph = Engine.newGraph(1);
    private final WindowShard shard = Engine.newShard(Lane.LONG_PANES);
    private long time = START;
    private long offset;

    @Test
    void aLongMatchTakesNoMoreRoomThanAShortOne() {
        add(List.of("PATTERN (S L* E) DEFINE S AS v < 207, L AS v <= 212, E AS v > 212"));
        send(10, 1, row -> 200);
        long afterTen = shard.retainedBytes();
        for (int step = 0; step < 50; step++) {
            assertThat(send(2000, 1, row -> 200).windowCount()).isZero();
        }

        assertThat(shard.retainedBytes()).isBetween(afterTen, afterTen + 16);
        assertThat(send(1, 1, row -> 230).rowCounts()).containsExactly(1);
    }

    @Test
    void keysWithNoMatchUnderWayTakeNoRoom() {
        add(List.of("PATTERN (A B) WITHIN INTERVAL '1' SECOND DEFINE A AS v > 0"));
        send(5000, 5000, row -> 1);
        assertThat(shard.retainedBytes()).isGreaterThan(1 << 20);

        shard.advanceTo(START + 1000);
        assertThat(shard.retainedBytes()).isLessThan(4096);
    }

    /** They all read the same rows, and are enough to share an index. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "PATTERN ((A | B)+ C) DEFINE C AS SUM(POWER(2, A.v % 50)) < 0",
                "AFTER MATCH SKIP TO NEXT ROW PATTERN (A+ B) DEFINE B AS v < 0",
                "PATTERN ((A?){9000} B) DEFINE B AS COUNT(A.*) < 0",
                "PATTERN (A) DEFINE A AS LPAD(t, 30000 + v, t) LIKE '%y%'"
            })
    void aCostlyPatternIsShedAndTheOthersGoOn(String costly) {
        List<String> clauses = new ArrayList<>(Collections.nCopies(10, BYSTANDER));
        clauses.add(costly);
        add(clauses);
        shard.limitTo(1 << 30, 8 << 20);
        shard.limitWork(20_000_000, queryId -> false);

        assertThat(send(5000, 1, row -> row).queryIds())
                .containsExactly(LongStream.range(0, 10).toArray());
        assertThat(shard.takeOutgrown())
                .singleElement()
                .satisfies(outgrowth -> assertThat(outgrowth.cost().queryIds()).containsExactly(10));
        assertThat(shard.retainedBytes()).isLessThan(1 << 16);
        assertThat(send(10, 1, row -> row).windowCount()).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PATTERN (A B) DEFINE B AS v < 0", "PATTERN (A) DEFINE A AS v < PREV(v, 100)"})
    void aStepThatOutgrowsTheRoomIsBrokenOff(String clause) {
        add(List.of(clause));
        shard.limitTo(4 << 20, 8 << 20);

        assertThat(send(30_000, 30_000, row -> row).windowCount()).isZero();
        assertThat(shard.takeOutgrown())
                .singleElement()
                .satisfies(
                        outgrowth -> assertThat(outgrowth.cost().stateBytes()).isBetween(4L << 20, 12L << 20));
        assertThat(shard.retainedBytes()).isZero();
    }

    /** Shedding the costly one makes room again, but only after the other has been denied its rows. */
    @Test
    void aPatternThatWasDeniedRowsNeverGoesOn() {
        add(List.of(
                "PATTERN (A B) DEFINE B AS LPAD(t, 30000 + v, t) LIKE '%y%'",
                "PATTERN (A) DEFINE A AS PREV(v) = 7 OR PREV(v, 50) = 7"));
        shard.limitTo(2_700_000, 8 << 20);
        shard.limitWork(20_000_000, queryId -> false);
        send(1200, 1200, row -> row);
        assertThat(shard.takeOutgrown()).isEmpty();

        assertThat(send(2500, 2500, row -> row).windowCount()).isZero();
        assertThat(shard.takeOutgrown())
                .anySatisfy(outgrowth -> assertThat(outgrowth.cost().queryIds()).contains(1));
    }

    @Test
    void rowsThatFitOnlyWhileTheyArePackedNameTheKeysToCutThemAt() {
        add(List.of("PATTERN (A)"));
        shard.limitTo(1 << 20, 8 << 20);

        assertThat(send(50_000, 100, row -> 1).windowCount()).isZero();
        assertThat(shard.takeOutgrown())
                .singleElement()
                .satisfies(outgrowth -> assertThat(outgrowth.keyBounds()).hasSize(7));
    }

    @Test
    void aStallMarksTheMatchesAcrossItAndTellsOfThoseThatRanOutOfTime() {
        add(List.of("PATTERN (A B) WITHIN INTERVAL '1' SECOND DEFINE A AS v = 1, B AS v = 2"));
        send(2, 2, row -> 1);
        shard.markDelay(0, new Gap(START + 250, START + 350));
        time += STEP_MS;

        assertThat(send(1, 1, row -> 2).noteOf(0)).isEqualTo(new WindowNote(START + 400, START + 600, true, true));
        assertThat(send(2, 1, row -> row + 1).noteOf(0)).isNull();
        ResultBlock lost = shard.advanceTo(START + 2000);
        assertThat(lost.rowCounts()).containsExactly(0);
        assertThat(lost.noteOf(0)).isEqualTo(new WindowNote(START + 800, START + 1000, true, true));
    }

    private void add(List<String> clauses) {
        for (int id = 0; id < clauses.size(); id++) {
            RegisteredQuery query = STREAM.query(
                    id,
                    START,
                    1,
                    "SELECT * FROM s MATCH_RECOGNIZE (PARTITION BY k ORDER BY accepted_at MEASURES AVG(v) AS mean, FIRST(t) AS t "
                            + clauses.get(id) + ")");
            graph.add(query);
            shard.add(query);
        }
    }

    /** Takes one step. */
    private ResultBlock send(int count, int keys, LongUnaryOperator values) {
        List<Object[]> rows = LongStream.range(0, count)
                .mapToObj(row -> new Object[] {row % keys, values.applyAsLong(row), "x"})
                .toList();
        MegaGraph.Fold fold = graph.open(Lane.LONG_PANES, time + STEP_MS);
        graph.fold(new LoggedRows(0, STREAM.schema(), time, offset, STREAM.encode(rows), new int[0]), List.of(fold));
        offset += count;
        time += STEP_MS;
        shard.merge(time, fold.finish().get(0));
        return shard.advanceTo(time);
    }
}
