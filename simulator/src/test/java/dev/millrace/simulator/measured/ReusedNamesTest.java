package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.simulator.fleet.Webhooks;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A name's queries follow one another in the order of their creation, wherever in time each begins. */
final class ReusedNamesTest {
    private static final String URL = "http://127.0.0.1/hook";
    private static final String SINK =
            "CREATE SINK k FROM q WITH (connector = 'http', format = 'json', url = '" + URL + "');";
    private static final String STREAM = streamDelayedBy(1);
    private static final String ALERT = "AS SELECT kw FROM s;";
    private static final String COUNT =
            "AS SELECT COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end;";
    private static final String ARRIVALS =
            "AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1 s') GROUP BY window_end;";
    private static final String BACKFILLED = "QUERY q WITH (backfill = '1 minute') ";

    @ParameterizedTest
    @ValueSource(strings = {ALERT, COUNT, ARRIVALS})
    void aBackfillComesBehindNoProgressAndReachesACursorThatRestedAtTheDrop(String select) {
        Desk desk = new Desk(STREAM + "CREATE QUERY q " + select + "CREATE QUERY other " + select);
        List<ResultLine> lines = desk.follow(new Cursor("q", 0L), new Cursor("other", 0L));
        dropAndBackfill(desk, select);

        assertThat(Desk.only(ResultLine.Window.class, lines))
                .as("windows behind progress")
                .noneMatch(window -> window.query().name().key().equals("q"));
        assertThat(Desk.only(ResultLine.Failed.class, lines))
                .singleElement()
                .matches(last -> last.error().code().retryable(), "is retryable");

        List<ResultLine> resumed = desk.follow(cursorAfter(lines.stream()
                .takeWhile(line -> !(line instanceof ResultLine.Ended))
                .toList()));
        assertThat(sumOf(resumed)).isEqualTo(select.equals(COUNT) ? 1 : 2);
        assertThat(Desk.noticesIn(resumed, "q")).isEqualTo(desk.notices("q")).hasSize(select.equals(COUNT) ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCursorThatProgressTookPastABackfillIsTold(boolean isWhole) {
        Desk desk = new Desk(STREAM + "CREATE QUERY q " + COUNT);
        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));
        long stamp = dropAndBackfill(desk, COUNT);
        Cursor moved = cursorAfter(lines);

        assertThat(Desk.noticesIn(desk.follow(isWhole ? moved : new Cursor("q", moved.after())), "q"))
                .as("the notice of the backfill")
                .anyMatch(notice -> isLossOf(notice, stamp));
    }

    @Test
    void aCursorWhoseNoticesAloneHavePassedABackfillIsTold() {
        Desk desk = new Desk(STREAM + "CREATE QUERY q " + COUNT);
        Cursor early = cursorAfter(desk.follow(new Cursor("q", 0L)));
        long stamp = dropAndBackfill(desk, COUNT);

        assertThat(Desk.noticesIn(desk.follow(early.withNoticesAfter(stamp + 2_000)), "q"))
                .as("the notice of the backfill")
                .anyMatch(notice -> isLossOf(notice, stamp));
    }

    @Test
    void andThatLaterWindowsMayLackRowsToo() {
        Desk desk = new Desk(STREAM + "CREATE QUERY q " + COUNT);
        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));
        desk.sql("DROP QUERY q");
        long farAhead = desk.now() + 3_600_000;
        desk.send(farAhead);
        desk.world.runFor(4_000);
        desk.sql("CREATE " + BACKFILLED + COUNT);
        desk.world.runFor(3_000);

        assertThat(desk.notices("q")).anyMatch(notice -> notice.covers(farAhead));
        assertThat(desk.notices(cursorAfter(lines)))
                .as("the notice that it passed over")
                .anyMatch(notice -> notice.onward() || notice.covers(farAhead));
    }

    @ParameterizedTest
    @ValueSource(strings = {COUNT, "AS SELECT n FROM counts"})
    void punctualRowsCountUnderANameThatWasOnAQuickerClock(String select) {
        Desk desk = new Desk(streamDelayedBy(15) + "CREATE QUERY q " + ARRIVALS + "CREATE QUERY counts " + COUNT);
        desk.sql("DROP QUERY q");
        long droppedBy = desk.now();
        desk.world.runFor(9_000);
        desk.sql("CREATE QUERY q " + select);
        desk.send(LongStream.range(0, 7).map(age -> desk.now() - 1_000 * age).toArray());
        desk.world.runFor(18_000);

        assertThat(sumOf(desk.follow(new Cursor("q", 0L)))).as("punctual rows").isEqualTo(7);
        assertThat(desk.notices("q"))
                .singleElement()
                .matches(notice -> isLossOf(notice, droppedBy - 5_000) && notice.to() <= droppedBy);
    }

    @ParameterizedTest
    @ValueSource(strings = {COUNT, "AS SELECT n FROM arrivals UNION ALL SELECT n FROM counts"})
    void windowsThatWouldOverlapTheDroppedQuerysAreToldAsMissing(String select) {
        Desk desk = new Desk(streamDelayedBy(15) + "CREATE QUERY q " + ARRIVALS + "CREATE QUERY arrivals " + ARRIVALS
                + "CREATE QUERY counts " + COUNT);
        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));
        desk.sql("DROP QUERY q; CREATE QUERY q " + select);
        long stamp = desk.now() - 5_000;
        desk.send(stamp);
        desk.world.runFor(18_000);

        assertThat(Desk.noticesIn(lines, "q"))
                .as("the notice of the overlap")
                .isEqualTo(desk.notices("q"))
                .singleElement()
                .matches(notice -> isLossOf(notice, stamp));
        assertThat(Desk.noticesIn(desk.follow(cursorAfter(lines)), "q")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "true  | true  | QUERY q " + COUNT,
                "true  | true  | QUERY q AS SELECT n FROM (SELECT COUNT(kw) AS n FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end) t",
                "true  | true  | " + BACKFILLED + COUNT,
                "true  | false | QUERY q AS SELECT n FROM counts",
                "false | false | QUERY q " + COUNT
            })
    void soAreThoseThatWaitedInAHoldAtTheDrop(boolean isHeld, boolean isTold, String next) {
        Desk desk = new Desk(STREAM + "CREATE QUERY q " + COUNT + "CREATE QUERY counts " + COUNT);
        desk.world.runFor(3_000);
        long stamp = desk.now();
        desk.send(stamp);
        if (isHeld) {
            desk.fleet.hosts().forEach(host -> host.machine().pause());
            desk.world.runFor(8_000);
            desk.fleet.hosts().forEach(host -> host.machine().resume());
            desk.world.runFor(1_000);
        }
        desk.sql("DROP QUERY q; CREATE " + next);
        desk.world.runFor(25_000);

        assertThat(desk.notices("q").stream().anyMatch(notice -> isLossOf(notice, stamp)))
                .as("whether the hold's windows are told")
                .isEqualTo(isTold);
        assertThat(sumOf(desk.follow(new Cursor("q", 0L)))).isEqualTo(isHeld && !isTold ? 1 : 0);
    }

    @Test
    void aBackfillThatADropCutsShortBeginsWhereTheDataStoodThen() {
        long stamp = 1_600_000_020_000L;
        Desk desk =
                new Desk("CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts); CREATE QUERY q " + COUNT);
        desk.send(stamp + 100);
        desk.sql("DROP QUERY q");
        desk.send(stamp + 200);
        desk.send(stamp + 1_000);
        desk.world.runFor(2_000);
        desk.sql("CREATE " + BACKFILLED + COUNT);
        desk.world.runFor(3_000);

        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L))))
                .singleElement()
                .matches(ResultLine.Window::isPartial, "is partial");
    }

    @Test
    void aBackfillUnderAnOldNameTellsOfAStallInItsFirstWindows() {
        String select = "AS SELECT COUNT(*) AS n FROM HOP(s, accepted_at, INTERVAL '1 s', INTERVAL '40 s')"
                + " GROUP BY window_end HAVING COUNT(*) > 100;";
        Desk desk = new Desk(STREAM + "CREATE QUERY q " + select);
        desk.send(desk.now());
        desk.fleet.hosts().forEach(host -> host.machine().pause());
        desk.world.runFor(3_000);
        desk.fleet.hosts().forEach(host -> host.machine().resume());
        desk.world.runFor(15_000);
        long startsAt = Objects.requireNonNull(
                desk.sql("DROP QUERY q; CREATE " + BACKFILLED + select).get(1).startsAt());
        desk.world.runFor(3_000);
        desk.sql("CREATE ALARM low ON TUMBLE(q, window_end, INTERVAL '1 s') RAISE WHEN COUNT(*) > 5");
        desk.world.runFor(5_000);

        assertThat(Desk.noticesIn(desk.follow(new Cursor("q", startsAt).withLife(startsAt)), "q"))
                .as("the stall")
                .map(Notice::cause)
                .contains(Notice.Cause.DELAYED);
        assertThat(Desk.only(ResultLine.Lost.class, desk.follow(new Cursor("low", 0L))))
                .as("the reader's marks")
                .isNotEmpty();
    }

    @Test
    void aSinkGoesOnAfterABackfilledReplacementIsDropped() {
        String select = "AS SELECT SUM(kw) AS kw FROM TUMBLE(s, accepted_at, INTERVAL '1 s') WHERE kw > ";
        Desk desk = new Desk(STREAM + "CREATE QUERY q " + select + "0 GROUP BY window_end;" + SINK);
        give(desk, 10);
        desk.sql("CREATE OR REPLACE " + BACKFILLED + select + "1 GROUP BY window_end");
        desk.world.runFor(20_000);
        give(desk, 20);
        desk.sql("DROP QUERY q; CREATE QUERY q " + select + "2 GROUP BY window_end");
        give(desk, 30);

        assertThat(posted(desk)).containsExactly("10", "20", "30");
    }

    /** The catalog remembers 1,000 expired lives. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1_001})
    void aPausedSinkTellsOfAWholeQueryThatHasExpired(int others) {
        String brief = "CREATE QUERY q WITH (retention = '3 seconds') " + ALERT;
        Desk desk = new Desk(STREAM + brief + SINK);
        give(desk, 1);
        desk.sql("DROP QUERY q");
        desk.world.runFor(2_000);
        desk.sql("ALTER SINK k PAUSE;" + brief);
        give(desk, 2);
        desk.sql("DROP QUERY q");
        desk.sql(IntStream.range(0, others)
                .mapToObj(n -> brief.replace(" q ", " other" + n + " "))
                .collect(Collectors.joining()));
        desk.sql(
                IntStream.range(0, others).mapToObj(n -> "DROP QUERY other" + n).collect(Collectors.joining(";")));
        assertThat(desk.world.runUntil(() -> desk.view(0).catalog().queries().isEmpty(), 120_000))
                .isTrue();
        desk.sql("CREATE QUERY q " + ALERT + "ALTER SINK k RESUME");
        give(desk, 3);

        assertThat(posted(desk)).containsExactly("1", "short", "3");
    }

    @Test
    void aQueryOfLatestRowsLeavesTheDroppedQuerysResultsReadable() {
        Desk desk = new Desk(STREAM + "CREATE QUERY q " + ALERT + SINK + "ALTER SINK k PAUSE");
        give(desk, 5);
        desk.sql("DROP QUERY q; CREATE QUERY q AS SELECT DISTINCT ON (kw) kw, ts FROM s ORDER BY kw, accepted_at DESC;"
                + "ALTER SINK k RESUME");
        desk.world.runFor(2_000);

        assertThat(posted(desk)).containsExactly("5");
        List<ResultLine> lines = desk.follow(new Cursor("q", 0L));
        assertThat(sumOf(lines)).isEqualTo(5);
        assertThat(Desk.only(ResultLine.Ended.class, lines))
                .map(ResultLine.Ended::goesOn)
                .containsExactly(false);
        assertThatThrownBy(() -> desk.follow(new Cursor("q", null))).hasMessageContaining("DISTINCT ON");
    }

    @Test
    void aDroppedReaderTakesNoWindowOfItsInputsNextQuery() {
        Desk desk = new Desk(rules("kw, ts", 100));
        for (int edit = 1; edit <= 40; edit++) {
            CompletableFuture<?> applied =
                    desk.nextNode().sql(edit % 2 == 1 ? rules("kw", 0) : rules("kw, ts", 100), null);
            for (int row = 0; row < 80 + edit; row++) {
                desk.sendThrough(desk.fleet.hosts().get(row % 3));
                desk.world.runFor(5);
            }
            desk.await(applied);
        }

        assertThat(desk.view(0).catalog().stops()).isEmpty();
    }

    @Test
    void aNameFromNowIsToldItsOwnStartBesideAnOlderCursor() {
        Desk desk = new Desk(STREAM + "CREATE QUERY q " + ALERT + "CREATE QUERY other " + ALERT);
        long acceptedAt = desk.send(desk.now()).acceptedAt();
        desk.world.runFor(1_000);

        List<ResultLine> lines = desk.follow(new Cursor("q", null), new Cursor("other", 0L));

        assertThat(cursorAfter(lines.subList(0, 1)).after()).as("now").isGreaterThan(acceptedAt);
    }

    /** Pairs of a query and its reader. A row of NULLs passes only a threshold of 0. */
    private static String rules(String columns, int least) {
        return IntStream.range(0, 8)
                .mapToObj(pair -> "CREATE QUERY q%d AS SELECT %s FROM s WHERE COALESCE(kw, %d) > %d;"
                                .formatted(pair, columns, pair + 1, least)
                        + "CREATE QUERY r%d AS SELECT kw FROM q%d;".formatted(pair, pair))
                .collect(Collectors.joining("", "APPLY;" + STREAM, ""));
    }

    private static String streamDelayedBy(int seconds) {
        return "CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '" + seconds
                + " s');";
    }

    /** While the name has no query, a punctual row and a late one come. It returns the first one's stamp. */
    private static long dropAndBackfill(Desk desk, String select) {
        desk.sql("DROP QUERY q");
        desk.world.runFor(2_000);
        long stamp = desk.now();
        desk.send(stamp, stamp - 60_000);
        desk.world.runFor(4_000);
        desk.sql("CREATE " + BACKFILLED + select);
        desk.world.runFor(3_000);
        return stamp;
    }

    /** Where these lines' progress leaves the cursor of {@code q}. */
    private static Cursor cursorAfter(List<ResultLine> lines) {
        Cursor cursor = new Cursor("q", 0L);
        for (ResultLine.Progress progress : Desk.only(ResultLine.Progress.class, lines)) {
            long after = Stream.concat(Stream.of(cursor), progress.ahead().stream())
                    .filter(each -> each.name().equals("q"))
                    .mapToLong(each -> Objects.requireNonNull(each.after()))
                    .reduce(progress.time(), Math::max);
            cursor = new Cursor("q", after)
                    .withNoticesAfter(
                            progress.notices() == null
                                    ? null
                                    : progress.notices().time())
                    .withLife(
                            progress.lives().containsKey("q") ? progress.lives().get("q") : cursor.life());
        }
        return cursor;
    }

    private static boolean isLossOf(Notice notice, long stamp) {
        return notice.cause() == Notice.Cause.LOST && notice.from() <= stamp && stamp < notice.to();
    }

    private static long sumOf(List<ResultLine> lines) {
        return Desk.windowsIn(lines).stream()
                .flatMap(window -> window.values().stream())
                .mapToLong(Long::longValue)
                .sum();
    }

    private static void give(Desk desk, int kw) {
        desk.send(null, "{\"kw\":" + kw + "}");
        desk.world.runFor(2_000);
    }

    /** Each row's {@code kw}, and "short" for each notice, as a receiver has them that leaves out the keys it has seen. */
    private static List<String> posted(Desk desk) {
        Set<String> seen = new HashSet<>();
        return desk.fleet.webhooks().postsTo(URL).stream()
                .filter(post -> seen.add(post.key()))
                .flatMap(post -> post.elements().stream())
                .flatMap(line -> line.containsKey("short")
                        ? Stream.of("short")
                        : Webhooks.objectsIn(line.getOrDefault("rows", List.of())).stream()
                                .map(row -> String.valueOf(row.get("kw"))))
                .toList();
    }
}
