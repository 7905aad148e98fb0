package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How late notices reach a subscriber: their position, their order among its other lines, and their way through layers. */
final class LateNoticesTest {
    private static final long T = 1_600_000_020_000L;
    private static final String SECONDS = "TUMBLE(s, ts, INTERVAL '1 s')";

    private final Desk desk =
            new Desk("CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts);" + count("q", SECONDS));

    private static String count(String name, String from) {
        return "CREATE OR REPLACE QUERY %s AS SELECT COUNT(*) AS n FROM %s GROUP BY window_end;".formatted(name, from);
    }

    @Test
    void aSecondsRowsAreOneNoticeThatEveryNodeGivesAndACursorPasses() {
        desk.send(T + 10_000);
        List<ResultLine> live = desk.follow(new Cursor("q", 0L));
        long second = toNextSecond();
        desk.send(T + 500, T + 2_000);
        desk.send(T + 700);
        toNextSecond();
        desk.send(T + 3_000);
        desk.world.runFor(2_000);

        Notice first = new Notice(Notice.Cause.LATE, T + 500, T + 2_001, 3, second + 1_000);
        Notice next = new Notice(Notice.Cause.LATE, T + 3_000, T + 3_001, 1, second + 2_000);
        assertThat(Desk.noticesIn(live, "q")).containsExactly(first, next);
        for (int node = 0; node < 3; node++) {
            assertThat(desk.notices("q")).containsExactly(first, next);
        }
        Cursor level = new Cursor("q", T + 10_000);
        assertThat(noticesFor(level)).containsExactly(first, next);
        assertThat(noticesFor(level.withNoticesAfter(first.at() - 1))).containsExactly(first, next);
        assertThat(noticesFor(level.withNoticesAfter(first.at()))).containsExactly(next);
        assertThat(noticesFor(level.withNoticesAfter(next.at()))).isEmpty();
        assertThat(noticesFor(new Cursor("q", null))).isEmpty();
    }

    @Test
    void withNoPositionTheyBeginWhereAfterClosed() {
        desk.send(T + 10_000);
        desk.send(T);
        desk.world.runFor(2_000);
        desk.send(T + 11_000);
        desk.world.runFor(100);
        desk.send(T + 1_000);
        desk.world.runFor(2_000);

        assertThat(noticesFor(new Cursor("q", T + 11_000))).map(Notice::from).containsExactly(T + 1_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"HOP(s, ts, INTERVAL '1 s', INTERVAL '30 s')", "TUMBLE(q, window_end, INTERVAL '1' MINUTE)"})
    void aNewSubscriberIsToldOfEarlierRowsThatAWindowToComeLacks(String from) {
        desk.sql(count("long", from));
        desk.send(T + 10_000);
        desk.send(T - 40_000);
        toNextSecond();
        desk.send(T + 5_000);
        desk.world.runFor(2_000);
        desk.send(T + 12_000);
        desk.world.runFor(2_000);

        assertThat(noticesFor(new Cursor("long", null))).map(Notice::from).containsExactly(T + 5_000);
    }

    @Test
    void aSubscriberWhoResumesFromEveryLineHasEachOnce() {
        desk.sql(count("r", "TUMBLE(q, window_end, INTERVAL '5 s')"));
        desk.send(T + 60_000);
        List<Notice> heard = new ArrayList<>();
        Cursor cursor = new Cursor("r", null);
        for (int round = 0; round < 30; round++) {
            List<ResultLine> lines = desk.follow(cursor, new Cursor("q", 0L));
            for (ResultLine line : lines.subList(0, Math.min(lines.size(), 1 + round % 7))) {
                cursor = after(line, cursor);
                line.noticeFor("r").ifPresent(heard::add);
            }
            desk.send(T + round);
        }
        desk.world.runFor(2_000);
        heard.addAll(noticesFor(cursor));

        assertThat(heard).isEqualTo(desk.notices("r"));
        assertThat(countOf(heard)).isEqualTo(30);
    }

    @Test
    void readersGetOneLineASecondForAllTheTwinsUnderThem() {
        desk.sql(count("slow", "TUMBLE(s, ts, INTERVAL '5 s')")
                + "CREATE QUERY both AS SELECT n FROM q UNION ALL SELECT n FROM slow;"
                + "CREATE QUERY also AS SELECT n FROM q");
        desk.send(T + 10_000);
        List<ResultLine> lines = desk.follow(new Cursor("both", 0L), new Cursor("also", 0L), new Cursor("q", 0L));
        long at = toNextSecond() + 1_000;
        desk.send(T + 500);
        desk.world.runFor(2_000);

        assertThat(Desk.noticesIn(lines, "q")).containsExactly(new Notice(Notice.Cause.LATE, T + 500, T + 501, 1, at));
        assertThat(Desk.noticesIn(lines, "also"))
                .containsExactly(new Notice(Notice.Cause.LATE, T + 500, T + 1_000, 1, at));
        assertThat(Desk.noticesIn(lines, "both"))
                .containsExactly(new Notice(Notice.Cause.LATE, T + 500, T + 5_000, 2, at));
        List<ResultLine> stored =
                desk.follow(new Cursor("both", 0L), new Cursor("also", 0L).withNoticesAfter(at), new Cursor("q", 0L));
        assertThat(Desk.noticesIn(stored, "both")).isEqualTo(Desk.noticesIn(lines, "both"));
        assertThat(Desk.noticesIn(stored, "also")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {SECONDS, "TUMBLE(q, window_end, INTERVAL '1 s')"})
    void aQuerysLastNoticeComesBeforeItsEndAndTheNextQuerysAfter(String from) {
        desk.sql(count("r", from));
        desk.send(T + 10_000);
        List<ResultLine> live = desk.follow(new Cursor("r", 0L));
        toNextSecond();
        desk.send(T);
        desk.sql("DROP QUERY r");
        desk.sql(count("r", from));
        desk.send(T + 1);
        desk.world.runFor(3_000);

        for (List<ResultLine> lines : List.of(live, desk.follow(new Cursor("r", 0L)))) {
            assertThat(lines.stream().filter(line -> !(line instanceof ResultLine.Progress)))
                    .map(line -> line.getClass().getSimpleName())
                    .containsExactly("QueryNotice", "Ended", "QueryNotice");
        }
        List<Notice> both = Desk.noticesIn(live, "r");
        assertThat(desk.notices("r")).isEqualTo(both);
        assertThat(both.get(0).covers(T) && both.get(1).covers(T + 1)).isTrue();
        assertThat(noticesFor(new Cursor("r", 0L).withNoticesAfter(both.get(0).at())))
                .containsExactly(both.get(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"s, ts", "q, window_end"})
    void noRowIsMissedThroughAReplacement(String source) {
        desk.sql(count("r", "TUMBLE(" + source + ", INTERVAL '1 s')"));
        desk.send(T + 10_000);
        List<ResultLine> live = desk.follow(new Cursor("r", 0L));
        for (int step = 1; step <= 40; step++) {
            desk.send(T, T + 10_000 + 200L * step);
            desk.world.runFor(130);
            if (step == 10) {
                desk.sql(count("r", "TUMBLE(" + source + ", INTERVAL '2 s')"));
            }
        }
        desk.world.runFor(2_000);

        assertThat(desk.view(0).catalog().findLives("r")).hasSize(2);
        List<Notice> heard = Desk.noticesIn(live, "r");
        assertThat(heard).isEqualTo(desk.notices("r"));
        assertThat(heard).map(Notice::at).isSorted().doesNotHaveDuplicates();
        assertThat(countOf(heard)).isEqualTo(40);
    }

    /** The join would make over ten million rows of the window that ends at 2 s. */
    @Test
    void noProgressPassesTheWindowAtWhichAReaderStopsBeforeThatIsTold() {
        long start = 1_577_836_800_000L;
        desk.sql("""
                CREATE STREAM seen (ts TIMESTAMP, id INT, WATERMARK FOR ts AS ts);
                CREATE QUERY ids AS SELECT id FROM TUMBLE(seen, ts, INTERVAL '1 s') GROUP BY window_end, id;
                CREATE QUERY pairs AS SELECT COUNT(*) AS n FROM ids a JOIN ids b ON a.window_end = b.window_end GROUP BY a.window_end""");
        List<ResultLine> lines = desk.follow(new Cursor("pairs", 0L));
        String row = "{\"ts\":%d,\"id\":%d}\n";
        String crowd = IntStream.rangeClosed(0, 3200)
                .mapToObj(id -> row.formatted(start + 1000, id))
                .collect(Collectors.joining());
        desk.send("seen", null, row.formatted(start, 0) + crowd + row.formatted(start + 3000, 0));
        desk.world.runFor(10_000);

        ResultLine.Stopped stop = Desk.only(ResultLine.Stopped.class, lines).get(0);
        assertThat(Desk.only(ResultLine.Progress.class, lines.subList(0, lines.indexOf(stop))))
                .allMatch(beat -> beat.time() < start + 2000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ts", "accepted_at"})
    void noProgressPassesAReadersEndBeforeItIsTold(String time) {
        desk.sql("CREATE STREAM live (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '100 ms');"
                + count("under", "TUMBLE(live, " + time + ", INTERVAL '1 s')")
                + "CREATE QUERY r AS SELECT n FROM under");
        List<ResultLine> lines = desk.follow(new Cursor("r", 0L));
        toNextSecond();
        desk.sql("DROP QUERY r");
        desk.world.runFor(time.equals("ts") ? 1_500 : 400);

        ResultLine.Ended end = Desk.only(ResultLine.Ended.class, lines).get(0);
        assertThat(Desk.only(ResultLine.Progress.class, lines.subList(0, lines.indexOf(end))))
                .allMatch(beat -> beat.time() <= end.query().endsAt());
    }

    /** On the clock, a shard reports progress through an epoch before it has that epoch's rows. */
    @ParameterizedTest
    @ValueSource(strings = {"1 s", "200 ms", "10 ms"})
    void aDropInsideAnEpochLosesNoNotice(String size) {
        desk.sql("CREATE STREAM live (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2 s');"
                + count("r", "TUMBLE(live, ts, INTERVAL '" + size + "')"));
        List<ResultLine> live = desk.follow(new Cursor("r", 0L));
        toNextSecond();
        desk.send("live", null, "{\"ts\":" + (desk.now() - 9_000) + "}");
        desk.sql("DROP QUERY r");
        desk.world.runFor(2_000);

        for (List<ResultLine> lines : List.of(live, desk.follow(new Cursor("r", 0L)))) {
            assertThat(lines.stream().filter(line -> !(line instanceof ResultLine.Progress)))
                    .map(line -> line.getClass().getSimpleName())
                    .containsExactly("QueryNotice", "Ended");
        }
    }

    @Test
    void theyFollowAQueryIntoSlices() {
        desk.sql("CREATE QUERY keyed AS SELECT kw, COUNT(*) AS n FROM " + SECONDS + " GROUP BY window_end, kw;"
                + "CREATE QUERY r AS SELECT n FROM keyed");
        desk.send(T + 10_000);
        List<ResultLine> live = desk.follow(new Cursor("keyed", 0L), new Cursor("r", 0L));
        desk.send(T);
        desk.slice("keyed");
        desk.send(null, "{\"ts\":%d,\"kw\":-5}\n{\"ts\":%d,\"kw\":5}".formatted(T, T));
        desk.world.runFor(4_000);

        for (String name : List.of("keyed", "r")) {
            assertThat(countOf(Desk.noticesIn(live, name))).isEqualTo(3);
            assertThat(desk.notices(name)).isEqualTo(Desk.noticesIn(live, name));
        }
    }

    @Test
    void anIdlePositionOutlivesTheRetentionAndAStaleOneIsToldOfWhatWasDeleted() {
        desk.sql(count("brief WITH (retention = '10 s')", SECONDS));
        desk.send(T + 10_000);
        List<ResultLine> live = desk.follow(new Cursor("brief", null));
        Cursor stale = after(live.get(0), new Cursor("brief", null));
        desk.send(T);
        desk.world.runFor(180_000);

        Cursor idle = stale;
        for (ResultLine line : live) {
            idle = after(line, idle);
        }
        assertThat(idle.noticesAfter()).isGreaterThan(desk.now() - 1_500);
        assertThat(desk.follow(idle)).allMatch(ResultLine.Progress.class::isInstance);
        assertThat(noticesFor(stale))
                .singleElement()
                .matches(notice -> notice.cause() == Notice.Cause.LOST && notice.covers(T));
    }

    @Test
    void aSubscriberWhoStopsReadingHasThemAllLater() {
        desk.send(T + 10_000);
        List<ResultLine> lines = new ArrayList<>();
        long wakesAt = desk.now() + 30_000;
        desk.await(desk.nextNode().subscribe(List.of(new Cursor("q", 0L)), (more, sent) -> {
                    lines.addAll(more);
                    desk.world.after(Math.max(0, wakesAt - desk.now()), sent);
                }))
                .start();
        for (int second = 0; second < 20; second++) {
            desk.send(T);
            desk.world.runFor(1_000);
        }
        assertThat(Desk.noticesIn(lines, "q")).hasSizeLessThan(3);
        desk.world.runFor(15_000);

        assertThat(countOf(Desk.noticesIn(lines, "q"))).isEqualTo(20);
        assertThat(Desk.noticesIn(lines, "q")).isEqualTo(desk.notices("q"));
    }

    @Test
    void quietQueriesAddNoLineAndNameEachLifeOnce() {
        List<String> names = IntStream.range(0, 200).mapToObj(n -> "m" + n).toList();
        desk.sql(names.stream().map(name -> count(name, SECONDS)).collect(Collectors.joining()));
        List<ResultLine> lines =
                desk.follow(names.stream().map(name -> new Cursor(name, 0L)).toArray(Cursor[]::new));
        desk.world.runFor(4_500);

        List<ResultLine.Progress> beats = Desk.only(ResultLine.Progress.class, lines);
        assertThat(beats).hasSameSizeAs(lines).hasSizeBetween(49, 52);
        assertThat(beats.get(0).lives()).containsOnlyKeys(names);
        assertThat(beats.subList(1, beats.size())).allMatch(beat -> beat.lives().isEmpty());
    }

    /** By the manual's rules. */
    private static Cursor after(ResultLine line, Cursor cursor) {
        String name = cursor.name();
        if (line instanceof ResultLine.QueryNotice told && told.noticeFor(name).isPresent()) {
            return cursor.withNoticesAfter(told.notice().at());
        }
        if (!(line instanceof ResultLine.Progress progress)) {
            return cursor;
        }
        ResultLine.NoticeProgress notices = Objects.requireNonNull(progress.notices());
        return new Cursor(name, Math.max(Objects.requireNonNullElse(cursor.after(), 0L), progress.time()))
                .withLife(progress.lives().getOrDefault(name, cursor.life()))
                .withNoticesAfter(Math.max(
                        Objects.requireNonNullElse(cursor.noticesAfter(), 0L),
                        notices.ahead().getOrDefault(name, notices.time())));
    }

    private List<Notice> noticesFor(Cursor cursor) {
        return Desk.noticesIn(desk.follow(cursor), cursor.name());
    }

    private static long countOf(List<Notice> notices) {
        return notices.stream().mapToLong(Notice::count).sum();
    }

    private long toNextSecond() {
        desk.world.runFor(1_050 - desk.now() % 1_000);
        return desk.now() - 50;
    }
}
