package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.simulator.fleet.Webhooks.Answer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that were left out before a definition began, and that its windows lack all the same. */
final class EarlierRowsTest {
    private static final long T = 1_600_000_020_000L;
    private static final String SLIDING = "HOP(s, ts, INTERVAL '1 s', INTERVAL '30 s')";
    private static final String SECONDS = "TUMBLE(s, ts, INTERVAL '1 s')";

    private final Desk desk =
            new Desk("CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts) WITH (max_ahead = '1 s');"
                    + count("seconds", SECONDS));

    private static String count(String name, String from) {
        return "CREATE OR REPLACE QUERY %s AS SELECT COUNT(*) AS n FROM %s GROUP BY window_end;".formatted(name, from);
    }

    private static String copy(String input) {
        return "CREATE OR REPLACE QUERY r AS SELECT n FROM " + input + ";";
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COUNT(*) AS n FROM " + SLIDING + " GROUP BY window_end",
                "SUM(n) AS n FROM TUMBLE(seconds, window_end, INTERVAL '1' MINUTE) GROUP BY window_end",
                "INCREASE(kw) AS n FROM TUMBLE(s, ts, INTERVAL '1' MINUTE) GROUP BY window_end"
            })
    void aNewReaderIsToldOfThoseThatItsInputsOpenWindowsLack(String input) {
        desk.sql("CREATE QUERY under AS SELECT " + input);
        leaveOut(T - 90_000, T + 2_000, T + 5_000);
        desk.sql(copy("under"));
        List<ResultLine> live = desk.follow(new Cursor("r", null));
        desk.world.runFor(2_000);

        List<Notice> told = Desk.noticesIn(live, "r");
        assertThat(told)
                .singleElement()
                .matches(notice -> notice.onward() == input.startsWith("INCREASE")
                        && notice.count() == (notice.onward() ? 3 : 2)
                        && notice.covers(T + 11_000));
        for (int node = 0; node < 3; node++) {
            assertThat(desk.notices("r")).isEqualTo(told);
        }
        assertThat(noticesFor(new Cursor("r", null))).isEqualTo(told);
        assertThat(noticesFor(new Cursor("r", 0L).withNoticesAfter(told.get(0).at() - 1)))
                .isEqualTo(told);
        assertThat(noticesFor(new Cursor("r", 0L).withNoticesAfter(told.get(0).at())))
                .isEmpty();
    }

    @Test
    void soIsOneWhoComesWhenTheWatermarkOfThatTimeIsKnownOnlyRoughly() {
        desk.sql(count("under", SLIDING));
        desk.send(T - 90_000);
        leaveOut(T + 2_000);
        desk.sql(copy("under"));
        desk.world.runFor(2_000);
        List<Notice> told = desk.notices("r");

        for (int round = 1; round <= 8; round++) {
            advanceTo(T + 10_000 + 6_000L * round);
            assertThat(desk.notices("r")).isEqualTo(told).hasSize(1);
        }
    }

    @Test
    void butNotOfThoseWhoseWindowsHadAllClosed() {
        desk.sql(count("under", SLIDING));
        leaveOut(T + 2_000);
        desk.send(T + 32_000);
        desk.sql(copy("under") + "CREATE QUERY other AS SELECT n FROM seconds");
        desk.world.runFor(2_000);

        assertThat(desk.notices("r")).isEmpty();
        assertThat(desk.notices("other")).isEmpty();
    }

    /** With this delay, windows may close at each whole second and 600 ms past it, and the input keeps a count for each such step. */
    @Test
    void norOfThoseInAnotherStepOfTheSameSecond() {
        desk.sql("CREATE STREAM t (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '600 ms');"
                + count("under", "HOP(t, ts, INTERVAL '1 s', INTERVAL '30 s')"));
        desk.world.runFor(5_050 - desk.now() % 1_000);
        desk.send("t", null, "{\"ts\":%d}".formatted(desk.now() - 90_000));
        desk.world.runFor(600);
        desk.send("t", null, "{\"ts\":%d}".formatted(desk.now() - 3_000));
        desk.world.runFor(2_000);
        desk.sql(copy("under"));
        desk.world.runFor(2_000);

        assertThat(desk.notices("under")).map(Notice::count).containsExactly(2L);
        assertThat(desk.notices("r")).map(Notice::count).containsExactly(1L);
    }

    @Test
    void soIsTheNextQueryOfANameThatIsBeingFollowed() {
        desk.sql(count("under", SLIDING + " WHERE kw = 1") + count("sound", SECONDS + " WHERE kw = 2") + copy("sound"));
        List<ResultLine> live = desk.follow(new Cursor("r", 0L));
        leaveOut(T + 2_000);
        desk.sql("DROP QUERY r;" + copy("under"));
        advanceTo(T + 16_000);

        assertThat(Desk.windowsIn(live)).isNotEmpty();
        assertThat(Desk.noticesIn(live, "r"))
                .isEqualTo(desk.notices("r"))
                .singleElement()
                .matches(notice -> notice.count() == 1 && notice.covers(T + 15_000));
    }

    @Test
    void aReplacementWithTheSameInputRepeatsNone() {
        desk.sql(count("under", SLIDING) + copy("under"));
        leaveOut(T + 2_000);
        desk.sql(copy("under WHERE n > 0"));
        advanceTo(T + 16_000);

        assertThat(desk.view(0).catalog().findLives("r")).hasSize(2);
        assertThat(desk.notices("r")).map(Notice::count).containsExactly(1L);
    }

    @Test
    void whereTheirNoticesAreNoLongerKeptItIsToldOfALoss() {
        desk.sql(count("under WITH (retention = '10 s')", SLIDING));
        leaveOut(T + 2_000);
        desk.world.runFor(180_000);
        desk.sql(copy("under"));
        desk.world.runFor(2_000);

        assertThat(desk.notices("r"))
                .singleElement()
                .matches(notice -> notice.cause() == Notice.Cause.LOST && notice.covers(T + 11_000));
    }

    /** The old definition does not match the row, counts it in a window that is still open, or tells of it too. */
    @ParameterizedTest
    @MethodSource("oldDefinitions")
    void aSlidingReplacementTellsOfThoseThatItLeftOutWhileItGathered(String old, boolean restarts) {
        desk.sql(count("r", old));
        desk.send(T + 7_000);
        List<ResultLine> live = desk.follow(new Cursor("r", 0L));
        desk.sql(count("r", SLIDING));
        desk.send(T + 25_000);
        desk.send(T + 22_000);
        desk.world.runFor(2_000);
        if (restarts) {
            desk.restartFromCheckpoints();
            live = desk.follow(new Cursor("r", 0L));
        }
        desk.send(T + 30_000);
        advanceTo(T + 50_000);

        assertThat(desk.view(0).catalog().findLives("r")).hasSize(2);
        assertThat(Desk.noticesIn(live, "r"))
                .isEqualTo(desk.notices("r"))
                .singleElement()
                .matches(notice -> notice.count() == 1 && notice.covers(T + 22_000));
    }

    static Stream<Arguments> oldDefinitions() {
        return Stream.of(
                        SLIDING + " WHERE kw = 2",
                        "TUMBLE(s, ts, INTERVAL '10 s')",
                        "HOP(s, ts, INTERVAL '1 s', INTERVAL '5 s')")
                .flatMap(old -> Stream.of(Arguments.of(old, false), Arguments.of(old, true)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void butNotIfItIsWithdrawnOrTakesOverAfterTheirWindows(boolean isWithdrawn) {
        String old = count("r", "TUMBLE(s, ts, INTERVAL '2' MINUTE) WHERE kw = 2");
        desk.sql(old);
        desk.send(T + 7_000);
        desk.sql(count("r", SLIDING));
        desk.send(T + 20_000);
        desk.send(T + 15_000);
        desk.world.runFor(2_000);
        if (isWithdrawn) {
            desk.sql(old);
        }
        desk.send(T + 55_000);
        desk.send(T + 100_000);
        advanceTo(T + 130_000);

        assertThat(desk.view(0).catalog().findLives("r")).hasSize(isWithdrawn ? 1 : 2);
        assertThat(desk.notices("r")).isEmpty();
    }

    /** So much is dropped that purged queries leave the catalog at once. */
    @Test
    void aDroppedReaderKeepsItsNoticesWhenItsInputIsPurged() {
        desk.sql(copy("seconds"));
        leaveOut(T + 2_000);
        List<Notice> told = desk.notices("r");
        desk.sql(IntStream.range(0, 8_000)
                .mapToObj(n -> count("ballast" + n, SECONDS))
                .collect(Collectors.joining()));
        desk.sql("DROP STREAM s CASCADE");
        desk.sql("PURGE QUERY seconds; PURGE QUERY ballast0");
        desk.world.runFor(90_000);

        assertThat(desk.view(0).catalog().findLives("ballast0")).isEmpty();
        assertThat(desk.notices("r")).isEqualTo(told).hasSize(1);
    }

    @Test
    void aReplacedReaderStillTellsANewSubscriberOfThem() {
        desk.sql(count("under", SLIDING) + copy("under"));
        leaveOut(T + 2_000);
        desk.sql(copy("under WHERE n > 0"));
        advanceTo(T + 16_000);

        assertThat(noticesFor(new Cursor("r", null)))
                .isEqualTo(desk.notices("r"))
                .hasSize(1);
    }

    @Test
    void aBackfilledReplacementTellsOfThoseFromBeforeTheOldDefinition() {
        leaveOut(T + 2_000);
        desk.sql(count("r", SLIDING));
        desk.sql(count("r WITH (backfill = '1 minute')", SLIDING));
        desk.world.runFor(15_000);
        advanceTo(T + 16_000);

        assertThat(desk.view(0).catalog().findLives("r")).hasSize(2);
        assertThat(desk.notices("r"))
                .singleElement()
                .matches(notice -> notice.count() == 1 && notice.covers(T + 2_000));
    }

    @Test
    void butNotAgainOfThoseThatTheDefinitionBeforeThatToldOf() {
        desk.sql(count("r", SLIDING));
        desk.world.runFor(70_000);
        leaveOut(T + 2_000);
        for (int seconds : new int[] {59, 60}) {
            desk.sql(count("r WITH (backfill = '" + seconds + " seconds')", SLIDING)
                    .replace("AS n", "+ " + seconds + " AS n"));
            desk.world.runFor(15_000);
        }
        advanceTo(T + 16_000);

        assertThat(desk.view(0).catalog().findLives("r")).hasSize(3);
        assertThat(desk.notices("r")).singleElement().matches(notice -> notice.count() == 1);
    }

    @Test
    void aNewReaderOfAReplacementIsToldOfThoseThatTheOldDefinitionToldOf() {
        desk.sql(count("under", SLIDING));
        desk.send(T + 7_000);
        desk.sql(count("under WITH (retention = '1 hour')", SLIDING));
        desk.send(T + 25_000);
        desk.send(T + 22_000);
        advanceTo(T + 42_000);
        assertThat(desk.view(0).catalog().findLives("under")).hasSize(2);
        desk.sql(copy("under"));
        desk.world.runFor(2_000);

        assertThat(desk.notices("r"))
                .singleElement()
                .matches(notice -> notice.count() == 1 && notice.covers(T + 45_000));
    }

    @Test
    void oneWhoSubscribesWhileALongerWindowGathersIsToldOfThoseThatItLacks() {
        desk.sql(count("r", "HOP(s, ts, INTERVAL '1 s', INTERVAL '5 s')"));
        desk.send(T + 7_000);
        desk.sql(count("r", SLIDING));
        desk.send(T + 30_000);
        desk.send(T + 20_000);
        desk.world.runFor(2_000);
        desk.send(T + 31_000);
        List<ResultLine> live = desk.follow(new Cursor("r", null));
        advanceTo(T + 42_000);

        assertThat(Desk.noticesIn(live, "r")).singleElement().matches(notice -> notice.covers(T + 20_000));
    }

    /** The notice is kept for as long as the window would last with live data. */
    @ParameterizedTest
    @CsvSource({"5 minutes, LATE", "30 s, LOST"})
    void aWindowThatOutlastsItsRetentionIsStillToldAsShort(String size, Notice.Cause cause) {
        desk.sql(count("r WITH (retention = '5 s')", SLIDING.replace("30 s", size)));
        leaveOut(T + 2_000);
        desk.world.runFor(180_000);

        assertThat(noticesFor(new Cursor("r", null)))
                .singleElement()
                .matches(notice -> notice.cause() == cause && notice.covers(T + 2_000));
    }

    @Test
    void aReadersFirstNoticeStaysTheSameAsTheWatermarksPastIsForgotten() {
        desk.sql(count("under", "HOP(s, ts, INTERVAL '1 s', INTERVAL '5 s')"));
        sendWithAFastClock(12);
        desk.sql(copy("under"));
        sendWithAFastClock(2);
        Notice first = desk.notices("r").get(0);
        sendWithAFastClock(35);

        assertThat(desk.notices("r")).first().isEqualTo(first);
        assertThat(noticesFor(new Cursor("r", null))).first().isEqualTo(first);
    }

    @Test
    void aNewSinkIsToldOfThoseThatAnOpenWindowLacks() {
        String url = "http://127.0.0.1/hook";
        desk.sql(count("r", SLIDING));
        leaveOut(T - 90_000, T + 2_000, T - 80_000);
        advanceTo(T + 16_000);
        desk.fleet
                .webhooks()
                .answerWith((node, to) -> desk.fleet.webhooks().postsTo(url).isEmpty() ? Answer.REFUSES : Answer.TAKES);
        desk.sql("CREATE SINK k FROM r WITH (connector = 'http', format = 'json', url = '" + url + "')");
        desk.world.runFor(10_000);
        desk.restartFromCheckpoints();

        assertThat(desk.fleet.webhooks().postsTo(url))
                .filteredOn(post -> post.answer() == Answer.TAKES)
                .flatMap(post -> post.elements())
                .singleElement()
                .asString()
                .contains("late", "from=" + (T + 2_000));
    }

    private void sendWithAFastClock(int seconds) {
        for (int step = 0; step < 5 * seconds; step++) {
            desk.send(desk.now(), desk.now() + 3_600_000);
            desk.world.runFor(200);
        }
    }

    /** Each in a second of its own, with the watermark at 10 s. */
    private void leaveOut(long... stamps) {
        desk.send(T + 10_000);
        for (long stamp : stamps) {
            assertThat(desk.send(stamp).late()).isOne();
            desk.world.runFor(2_000);
        }
    }

    private void advanceTo(long stamp) {
        for (long next = stamp - 5_000; next <= stamp; next += 1_000) {
            desk.send(next);
            desk.world.runFor(500);
        }
        desk.world.runFor(2_000);
    }

    private List<Notice> noticesFor(Cursor cursor) {
        return Desk.noticesIn(desk.follow(cursor), cursor.name());
    }
}
