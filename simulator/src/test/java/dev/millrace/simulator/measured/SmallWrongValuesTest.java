package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.records.Name;
import dev.millrace.records.Notice;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Corners in which a value is slightly wrong. */
final class SmallWrongValuesTest {
    private static final long WATERMARK = HISTORY + 1_000;

    @Test
    void aCursorThatIsLevelWithTheWatermarkHearsOfTheDrop() {
        Desk desk = new Desk(ON_DATA + countPer("1 s"));
        desk.send(HISTORY + 500, HISTORY + 3_000);
        desk.sql("DROP QUERY q");
        desk.sql(countPer("2 s"));

        assertThat(Desk.only(ResultLine.Ended.class, desk.follow(new Cursor("q", WATERMARK))))
                .hasSize(1);
    }

    /** The new query's subscribers have the same number, so only the life tells them apart. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesOneThatIsAMillisecondBeforeAWindowsEndOrHasHadNoData(boolean hasData) {
        Desk desk = new Desk(ON_DATA + countPer("1 s"));
        if (hasData) {
            desk.send(HISTORY + 500, HISTORY + 3_999);
        }
        Cursor bare = new Cursor("q", hasData ? WATERMARK + 999 : 0);
        Cursor old = bare.withLife(lastLifeIn(desk.follow(bare)));
        desk.sql("DROP QUERY q");
        desk.sql(countPer("2 s"));

        List<ResultLine> lines = desk.follow(old);
        assertThat(Desk.only(ResultLine.Ended.class, lines)).hasSize(1);
        assertThat(Desk.noticesIn(lines, "q")).isEmpty();
        assertThat(desk.follow(bare.withLife(lastLifeIn(lines)))).allMatch(ResultLine.Progress.class::isInstance);
        assertThat(Desk.noticesIn(desk.follow(bare), "q"))
                .allMatch(notice -> notice.cause() == Notice.Cause.LOST)
                .hasSize(hasData ? 1 : 0);
    }

    private static long lastLifeIn(List<ResultLine> lines) {
        return Desk.only(ResultLine.Progress.class, lines).stream()
                .flatMap(beat -> beat.lives().values().stream())
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }

    /** Another query holds the subscription's progress at the watermark. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSubscriberHearsOfEachDropOnceThoughTheDataStandsStill(boolean readsResults) {
        Desk desk = new Desk(ON_DATA + count("other", "TUMBLE(s, ts, INTERVAL '1 s')"));
        String create = count(
                "q", readsResults ? "TUMBLE(other, window_end, INTERVAL '2 s')" : "TUMBLE(s, ts, INTERVAL '2 s')");
        desk.sql(create);
        desk.send(HISTORY + 500, HISTORY + 3_000);
        desk.world.runFor(2_000);

        long cursor = resume(desk, null, 0);
        for (int life = 0; life < 3; life++) {
            desk.sql("DROP QUERY q");
            desk.sql(create);
            cursor = resume(desk, resume(desk, cursor, 1), 0);
            resume(desk, resume(desk, null, 0), 0);
        }
        desk.send(HISTORY + 4_500, HISTORY + 9_000);
        desk.world.runFor(2_000);

        assertThat(Desk.windowsIn(desk.follow(new Cursor("q", cursor))))
                .extracting(Desk.Seen::end)
                .contains(HISTORY + 6_000);
    }

    @Test
    void oneThatBeginsAfterTheDroppedQueryHasExpiredNeverHearsOfIt() {
        Desk desk = new Desk(ON_DATA
                + count("other", "TUMBLE(s, ts, INTERVAL '1 s')")
                + countPer("1 s").replace("QUERY q", "QUERY q WITH (retention = '10 s')"));
        desk.send(HISTORY + 500, HISTORY + 3_000);
        desk.sql("DROP QUERY q");
        desk.sql(countPer("2 s"));
        assertThat(desk.world.runUntil(
                        () -> desk.view(0).catalog().findLives("q").size() == 1, 300_000))
                .isTrue();
        desk.world.runFor(1_000);

        resume(desk, resume(desk, 0L, 0), 0);
    }

    @Test
    void norDoesOneThatBeginsAfterTheNewQueryWasToBeReplaced() {
        String reader = "CREATE OR REPLACE QUERY q AS SELECT n + %d FROM other";
        Desk desk = new Desk(ON_DATA
                + "CREATE QUERY other AS SELECT COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end;"
                + reader.formatted(0));
        desk.send(HISTORY + 500, HISTORY + 3_000);
        desk.world.runFor(2_000);
        desk.sql("DROP QUERY q");
        desk.sql(reader.formatted(10));
        desk.sql(reader.formatted(20));
        desk.world.runFor(2_000);
        long cursor = resume(desk, resume(desk, null, 0), 0);
        desk.send(HISTORY + 9_000);
        desk.world.runFor(2_000);

        assertThat(Desk.windowsIn(desk.follow(new Cursor("q", cursor))))
                .containsExactly(ReportedTimeFaultsTest.seen(HISTORY + 3_000, HISTORY + 4_000, 21));
    }

    @ParameterizedTest
    @CsvSource({"3000, 's, ts'", "4999, 's, ts'", "3000, 'other, window_end'", "4999, 'other, window_end'"})
    void aSelectStillCoversTheDroppedQueriesWindows(long newest, String source) {
        String create = count("q", "TUMBLE(" + source + ", INTERVAL '%d s')");
        Desk desk = new Desk(ON_DATA + count("other", "TUMBLE(s, ts, INTERVAL '1 s')") + create.formatted(1));
        desk.send(HISTORY + 500, HISTORY + newest);
        desk.world.runFor(2_000);
        for (int life = 0; life < 3; life++) {
            desk.sql("DROP QUERY q");
            desk.sql(create.formatted(2));
            assertThat(keptAfter(desk)).isZero();
        }
        desk.send(HISTORY + 9_000);
        desk.world.runFor(2_000);

        assertThat(keptAfter(desk)).isZero();
    }

    private static long keptAfter(Desk desk) {
        return desk.await(desk.nextNode().keptResults(Name.unquoted("q"))).keptAfter();
    }

    /** Gives the cursor to go on from, by the manual's rule. */
    private static long resume(Desk desk, @Nullable Long after, int endsExpected) {
        List<ResultLine> lines = desk.follow(new Cursor("q", after), new Cursor("other", WATERMARK));
        // A dropped reader's end waits for the notices of its last second.
        desk.world.runFor(1_000);
        assertThat(Desk.only(ResultLine.Ended.class, lines)).hasSize(endsExpected);
        assertThat(Desk.only(ResultLine.Failed.class, lines)).isEmpty();
        return Desk.only(ResultLine.Progress.class, lines).stream()
                .flatMap(beat -> Stream.concat(
                        Stream.of(beat.time()),
                        beat.ahead().stream()
                                .filter(cursor -> cursor.name().equals("q"))
                                .map(Cursor::after)))
                .reduce(Objects.requireNonNullElse(after, 0L), Math::max);
    }

    @Test
    void statusTellsOfTheQueriesThatItLeavesOut() {
        Desk desk = new Desk(ON_DATA
                + IntStream.range(0, 101)
                        .mapToObj(i -> "CREATE QUERY q%d AS SELECT %d / (kw - 1) FROM s;".formatted(i, i))
                        .collect(Collectors.joining()));
        desk.send(HISTORY);

        ClusterStatus status = desk.status();
        assertThat(status.arithmeticFaults()).hasSize(100);
        assertThat(status.leftOut()).isEqualTo(new ClusterStatus.LeftOut(0, 1, 0, 0));
    }
}
