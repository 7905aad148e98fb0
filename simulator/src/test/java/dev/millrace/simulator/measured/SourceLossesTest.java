package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.engine.Lookup;
import dev.millrace.records.Condition;
import dev.millrace.records.Notice;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source tells of its loss long after that began, when the name may have another query. */
final class SourceLossesTest {
    private static final String URL = "http://127.0.0.1/hook";
    private static final String COUNT =
            " QUERY q AS SELECT COUNT(*) AS n FROM TUMBLE(%s, INTERVAL '1 s') WHERE kw > %d GROUP BY window_end;";
    private static final String JOINING = " QUERY q WITH (retention = '5 seconds') AS SELECT COUNT(*) AS n"
            + " FROM TUMBLE(s, %s, INTERVAL '1 s') JOIN t USING (kw) WHERE kw > %d GROUP BY window_end";
    private static final String KEYED = """
            CREATE STREAM s (ts TIMESTAMP, kw BIGINT); CREATE STREAM other (kw BIGINT); CREATE TABLE t (kw BIGINT PRIMARY KEY, v INT);
            CREATE QUERY latest AS SELECT DISTINCT ON (kw) kw, ts FROM s ORDER BY kw, accepted_at DESC;
            CREATE ALARM off ON s PER kw RAISE WHEN kw < 20; CREATE ALARM dark ON RAISED(off) RAISE WHEN COUNT(*) > 1;
            CREATE QUERY joined AS SELECT v FROM other JOIN t USING (kw); CREATE ALARM high ON joined RAISE WHEN v > 5;
            CREATE QUERY plain AS SELECT kw FROM other""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            accepted_at | CREATE OR REPLACE    | s, ts
            ts          | CREATE OR REPLACE    | s, ts
            accepted_at | DROP QUERY q; CREATE | s, ts
            accepted_at | DROP QUERY q; CREATE | other, accepted_at
            """)
    void whoeverHasPassedTheEarlierQueryIsToldOfItsWindowsToo(String followed, String change, String next) {
        Desk desk = new Desk("""
                CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS %s - INTERVAL '1 s') WITH (max_ahead = '1 second');
                CREATE STREAM other (kw BIGINT); CREATE %s
                CREATE SINK k FROM q WITH (connector = 'http', format = 'json', url = '%s')""".formatted(followed, COUNT.formatted("s, ts", 0), URL));
        List<ResultLine> live = desk.follow(new Cursor("q", 0L));
        sendFor(desk, 3);
        long lostAt = desk.now();
        sendFor(desk, 6);
        desk.sql(change + COUNT.formatted(next, -1));
        sendFor(desk, 9);
        Cursor passed = new Cursor("q", desk.now() - 3_000)
                .withLife(desk.view(0).catalog().findLives("q").get(1).startsAt());

        report(desk, "s", lostAt);
        sendFor(desk, 9);

        assertThat(Desk.noticesIn(live, "q")).as("the earlier query's loss").anyMatch(notice -> notice.covers(lostAt));
        assertThat(desk.notices(passed)).anyMatch(notice -> notice.covers(lostAt));
        assertThat(desk.fleet.webhooks().postsTo(URL).stream().flatMap(post -> post.elements().stream()))
                .anyMatch(line -> line.get("short") instanceof Map<?, ?> notice
                        && notice.get("from") instanceof Long from
                        && from <= lostAt);
        assertThat(desk.notices(new Cursor("q", null)))
                .as("for a later subscriber")
                .isEmpty();
    }

    @Test
    void soIsTheSubscriberOfAQueryThatHasNoNext() {
        Desk desk = new Desk(KEYED);
        List<ResultLine> live = desk.follow(new Cursor("joined", 0L));
        long lostAt = desk.now();
        desk.sql("DROP QUERY joined CASCADE");
        desk.world.runFor(5_000);
        report(desk, "other", lostAt);

        assertThat(Desk.noticesIn(live, "joined")).anyMatch(notice -> notice.covers(lostAt));
    }

    @Test
    void andItsSink() {
        Desk desk = new Desk(
                KEYED + "; CREATE SINK k FROM plain WITH (connector = 'http', format = 'json', url = '" + URL + "')");
        long lostAt = desk.now();
        desk.sql("DROP QUERY plain");
        desk.world.runFor(5_000);
        report(desk, "other", lostAt);
        desk.world.runFor(10_000);

        assertThat(desk.fleet.webhooks().postsTo(URL).stream().flatMap(post -> post.elements().stream()))
                .anyMatch(line -> line.containsKey("ends_at"))
                .as("the dropped query's sink")
                .anyMatch(line -> line.containsKey("short"));
    }

    @ParameterizedTest
    @CsvSource({"plain, json, other, false", "plain, json, other, true", "high, alertmanager, t, false"})
    void aWaitingSinkIsToldOnceAndOnlyOfWhatItsQueryLacked(String query, String format, String source, boolean stops) {
        Desk desk = new Desk(KEYED
                + "; CREATE SINK k FROM %s WITH (connector = 'http', format = '%s', url = '%s')"
                        .formatted(query, format, URL));
        long lostAt = desk.now();
        desk.world.runFor(1_000);
        if (stops) {
            desk.stop(query);
        } else {
            desk.sql("DROP QUERY plain; DROP QUERY joined CASCADE");
        }
        desk.world.runFor(5_000);
        int before = desk.fleet.webhooks().postsTo(URL).size();
        report(desk, "s", lostAt);
        report(desk, source, desk.now());
        desk.world.runFor(3_000);
        assertThat(desk.fleet.webhooks().postsTo(URL)).hasSize(before);

        for (int again = 0; again < 5; again++) {
            report(desk, source, lostAt);
        }
        desk.restartFromCheckpoints();
        assertThat(desk.fleet.webhooks().postsTo(URL)).hasSize(before + 1);
    }

    @Test
    void aWaitingSinkOutlastsItsQuerysResultsAndStream() {
        Desk desk = new Desk(KEYED + """
                ; CREATE QUERY brief WITH (retention = '1 second') AS SELECT v FROM joined;
                CREATE SINK k FROM brief WITH (connector = 'http', format = 'json', url = '%s')""".formatted(URL));
        long lostAt = desk.now();
        desk.sql("DROP STREAM other CASCADE");
        desk.world.runFor(90_000);
        report(desk, "t", lostAt);
        desk.sql("CREATE QUERY brief AS SELECT kw FROM s");
        desk.send(desk.now());
        desk.world.runFor(3_000);

        assertThat(desk.fleet.webhooks().postsTo(URL).stream().flatMap(post -> post.elements().stream()))
                .anyMatch(line -> line.containsKey("rows"));
    }

    @Test
    void aWideSubscriptionIsToldOfManyLossesOverManyTurnsAndBeforeAnyWindow() {
        int queries = 3_000;
        int losses = 120;
        Desk desk = new Desk(Shape.ofNodes(3).withHeap(256 << 20), KEYED);
        desk.sql(IntStream.range(0, queries)
                .mapToObj(n ->
                        "CREATE QUERY q%d AS SELECT v FROM other LEFT JOIN t USING (kw) WHERE kw = %d;".formatted(n, n))
                .collect(Collectors.joining()));
        desk.send("other", null, "{\"kw\":1}");
        for (int loss = 0; loss < losses; loss++) {
            report(desk, "t", desk.now());
            desk.world.runFor(4_000);
        }

        List<List<ResultLine>> turns = new ArrayList<>();
        List<Cursor> cursors = IntStream.range(0, queries)
                .mapToObj(n -> new Cursor("q" + n, 0L))
                .toList();
        desk.await(desk.nextNode().subscribe(cursors, (lines, sent) -> {
                    turns.add(lines);
                    sent.run();
                }))
                .start();
        desk.world.runFor(5_000);

        assertThat(turns.stream()
                        .mapToInt(lines -> queries
                                * Desk.only(ResultLine.StreamNotice.class, lines)
                                        .size())
                        .max()
                        .orElseThrow())
                .as("the most pairs of a query and a loss in one turn")
                .isLessThan(110_000);
        List<ResultLine> lines = turns.stream().flatMap(List::stream).toList();
        assertThat(Desk.only(ResultLine.Window.class, lines)).hasSize(1);
        assertThat(Desk.noticesIn(
                        lines.stream()
                                .takeWhile(line -> !(line instanceof ResultLine.Window))
                                .toList(),
                        "q1"))
                .hasSize(losses);
    }

    @ParameterizedTest
    @CsvSource({"s, 'latest off dark'", "t, high", "other, high"})
    void keysThatRestOnTheLostRowsStayInDoubt(String source, String doubted) {
        Desk desk = new Desk(KEYED);
        report(desk, source, desk.now());
        desk.restartFromCheckpoints();
        desk.sql("CREATE ALARM later ON s PER kw RAISE WHEN kw > 5");
        desk.world.runFor(30_000);

        List<ResultLine> lookUp = desk.await(desk.nextNode().latest("latest", Lookup.Parts.ALL));
        assertThat(Stream.concat(Desk.only(ResultLine.Raised.class, lookUp).stream(), desk.raised().stream())
                        .filter(read -> read.keys().gap())
                        .map(read -> read.query().name().written()))
                .containsExactlyInAnyOrder(doubted.split(" "));
    }

    @Test
    void aTablesLossReachesOnwardThroughTheQueriesThatJoinIt() {
        Desk desk = new Desk(KEYED);
        report(desk, "t", desk.now());
        desk.world.runFor(20_000);

        for (String query : List.of("joined", "high")) {
            assertThat(desk.notices(new Cursor(query, null)))
                    .map(Notice::onward)
                    .containsExactly(true);
        }
        assertThat(desk.notices("plain")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"accepted_at", "ts"})
    void alsoThroughTheirReplacementsUntilADrop(String time) {
        Desk desk = withAJoinThatLacksAChange(time);
        List<Notice> told = desk.notices(new Cursor("q", null));
        assertThat(told).map(Notice::onward).containsExactly(true);

        for (int least = 1; least <= 2; least++) {
            replace(desk, JOINING.formatted(time, least));
            assertThat(desk.notices(new Cursor("q", null)))
                    .as("the replacement's notices")
                    .isEqualTo(told);
        }
        assertThat(desk.fleet.webhooks().postsTo(URL).stream().flatMap(post -> post.elements().stream()))
                .filteredOn(line -> line.containsKey("short"))
                .hasSize(1);
        desk.restartFromCheckpoints();
        desk.sql("CREATE ALARM above ON q RAISE WHEN n > 5");
        assertThat(desk.raised("above")).map(read -> read.keys().gap()).containsExactly(true);

        desk.sql("DROP QUERY q CASCADE; CREATE" + JOINING.formatted(time, 3));
        replace(desk, JOINING.formatted(time, 4));
        assertThat(desk.notices(new Cursor("q", null))).isEmpty();
    }

    @Test
    void butNotThroughOneThatJoinsNoMore() {
        Desk desk = withAJoinThatLacksAChange("ts");
        replace(desk, JOINING.formatted("ts", 0).replace("JOIN t USING (kw)", ""));

        assertThat(desk.notices(new Cursor("q", null))).isEmpty();

        desk.sql("DROP TABLE t; CREATE TABLE t (kw BIGINT PRIMARY KEY, v INT)");
        replace(desk, JOINING.formatted("ts", 1));
        assertThat(desk.notices(new Cursor("q", null)))
                .as("for a new table of that name")
                .isEmpty();
    }

    @Test
    void evenOnceTheReplacedDefinitionIsForgotten() {
        Desk desk = withAJoinThatLacksAChange("accepted_at");
        replace(desk, JOINING.formatted("accepted_at", 1));
        desk.sql(IntStream.range(0, 1_000)
                .mapToObj(n -> "CREATE QUERY brief%d WITH (retention = '1 second') AS SELECT kw FROM s;".formatted(n))
                .collect(Collectors.joining()));
        desk.sql(IntStream.range(0, 1_000)
                .mapToObj(n -> "DROP QUERY brief%d;".formatted(n))
                .collect(Collectors.joining()));
        desk.world.runFor(90_000);

        assertThat(desk.notices(new Cursor("q", null)))
                .as("the replacement's notices")
                .anyMatch(Notice::onward);

        desk.restartFromCheckpoints();
        assertThat(desk.notices(new Cursor("q", null))).as("after a restart").anyMatch(Notice::onward);
        desk.sql("DROP QUERY q; CREATE" + JOINING.formatted("accepted_at", 2));
        assertThat(desk.notices(new Cursor("q", null))).as("after a DROP").noneMatch(Notice::onward);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            s | s                     | s WHERE kw > 0
            t | s JOIN t USING (kw)   | s WHERE kw > 0
            """)
    void anAlarmKeepsItsWarningOnceItsInputsReplacedDefinitionHasExpired(String source, String before, String after) {
        String brief = " WITH (retention = '5 seconds') ";
        String input = " QUERY q" + brief + "AS SELECT kw FROM ";
        Desk desk = new Desk(
                "CREATE STREAM s (ts TIMESTAMP, kw BIGINT); CREATE TABLE t (kw BIGINT PRIMARY KEY, v INT); CREATE"
                        + input + before + "; CREATE ALARM high" + brief + "ON q RAISE WHEN kw > 5");
        desk.world.runFor(3_000);
        report(desk, source, desk.now());
        replace(desk, input + after);
        assertThat(desk.world.runUntil(
                        () -> desk.view(0).catalog().findLives("q").size() == 1, 300_000))
                .isTrue();
        desk.sql("CREATE ALARM later ON (SELECT kw FROM q UNION ALL SELECT kw FROM q) PER kw RAISE WHEN kw > 5");
        desk.world.runFor(2_000);

        assertThat(desk.raised("high", "later"))
                .map(raised -> raised.keys().gap())
                .containsExactly(true, false);
    }

    private static Desk withAJoinThatLacksAChange(String time) {
        Desk desk = new Desk(Shape.ofNodes(3).withHeap(256 << 20), """
                CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1 s') WITH (max_ahead = '1 second');
                CREATE TABLE t (kw BIGINT PRIMARY KEY, v INT); CREATE %s;
                CREATE SINK k FROM q WITH (connector = 'http', format = 'json', url = '%s')""".formatted(JOINING.formatted(time, 0), URL));
        desk.world.runFor(3_000);
        report(desk, "t", desk.now());
        desk.world.runFor(10_000);
        return desk;
    }

    private static void replace(Desk desk, String query) {
        desk.world.runFor(3_000);
        desk.sql("CREATE OR REPLACE" + query);
        desk.world.runFor(10_000);
    }

    @Test
    void alsoOnceTheTableIsDropped() {
        Desk desk = new Desk(KEYED);
        report(desk, "t", desk.now());
        List<Notice> told = desk.notices("joined");
        desk.sql("DROP TABLE t CASCADE");
        desk.world.runFor(60_000);

        assertThat(desk.view(0).catalog().tables()).isEmpty();
        assertThat(desk.notices("joined"))
                .as("the dropped table's loss")
                .hasSize(1)
                .isEqualTo(told);
    }

    @Test
    void aLossThatWentOnIsOneNoticeForALaterSubscriber() {
        Desk desk = new Desk(KEYED);
        for (int report = 0; report < 10; report++) {
            report(desk, "t", desk.now());
        }

        assertThat(desk.notices("joined")).hasSize(1);
    }

    private static void report(Desk desk, String source, long since) {
        desk.await(desk.nextNode()
                .ingest(
                        source,
                        RecordFormat.BINARY,
                        Bytes.EMPTY,
                        new ProducerNumber("p", 0, new Condition.Lost(since))));
        desk.world.runFor(500);
    }

    private static void sendFor(Desk desk, int seconds) {
        for (int second = 0; second < seconds; second++) {
            desk.send(desk.now());
            desk.world.runFor(1_000);
        }
    }
}
