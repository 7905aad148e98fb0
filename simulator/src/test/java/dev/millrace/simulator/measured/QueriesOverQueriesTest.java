package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.records.Limits;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.measured.Desk.Seen;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The life of queries that read others, on three nodes. {@code Stacked} checks their results under faults. */
final class QueriesOverQueriesTest {
    private static final String STREAM = "CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts);";
    private static final String SECONDS =
            "SELECT SUM(kw) AS kw FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end";
    private static final String TENS =
            "SELECT SUM(kw) AS kw FROM TUMBLE(%s, window_end, INTERVAL '10' SECOND) GROUP BY window_end";
    private static final String TWO_LAYERS =
            STREAM + "CREATE QUERY seconds AS " + SECONDS + "; CREATE QUERY tens AS " + TENS.formatted("seconds");
    private static final long T = Desk.at("2007-01-01T00:00:00Z");

    @Test
    void aWindowOverResultsClosesWhenTheirClockPassesItsEnd() {
        Desk desk = new Desk(TWO_LAYERS);
        desk.send(T, T + 9_999, T + 10_000);
        assertThat(desk.windows("tens")).containsExactly(new Seen(T, T + 10_000, List.of(2L)));
        desk.send(T + 60_000);
        assertThat(desk.windows("tens")).endsWith(new Seen(T + 10_000, T + 20_000, List.of(1L)));
    }

    @Test
    void aWindowOverAFilteringSubqueryGoesByItsRowsStamps() {
        Desk desk = new Desk(STREAM + "CREATE QUERY tens AS " + TENS.formatted("(SELECT kw FROM s WHERE kw > 0)"));
        desk.send(T, T + 9_999, T + 10_000, T + 20_000);
        assertThat(desk.windows("tens"))
                .containsExactly(new Seen(T, T + 10_000, List.of(2L)), new Seen(T + 10_000, T + 20_000, List.of(1L)));
    }

    @Test
    void aWindowThatCouldGoOnlyByArrivalMustSaySo() {
        Desk desk =
                new Desk(STREAM + "CREATE QUERY alert AS SELECT kw FROM s; CREATE ALARM high ON s RAISE WHEN kw > 0;"
                        + "CREATE QUERY passed AS SELECT kw FROM (SELECT kw FROM alert)");
        for (String input : List.of("alert", "high", "passed")) {
            String create = "CREATE QUERY over_" + input + " AS " + TENS.formatted(input);
            assertThatThrownBy(() -> desk.sql(create)).hasMessageContaining("only by arrival time");
            desk.sql(create.replace("window_end,", "accepted_at,"));
        }
        long sentAt = desk.send(T).acceptedAt();
        desk.world.runFor(12_000);
        long start = sentAt - sentAt % 10_000;
        for (String reader : List.of("over_alert", "over_high", "over_passed")) {
            assertThat(desk.windows(reader)).containsExactly(new Seen(start, start + 10_000, List.of(1L)));
        }
    }

    @Test
    void theThresholdOfAnAlarmOverResultsCanChangeWhileItsHoldRuns() {
        String high = "CREATE OR REPLACE ALARM high ON seconds RAISE WHEN kw > %d FOR 2 SECONDS";
        Desk desk = new Desk(STREAM + "CREATE QUERY seconds AS " + SECONDS + ";" + high.formatted(0));
        desk.send(T, T, T + 1_000, T + 1_000, T + 2_000);
        desk.sql(high.formatted(1));
        desk.send(T + 2_000, T + 3_000, T + 4_000);

        assertThat(changesOf(desk, "high")).containsExactly("raised 3000 1000 2", "cleared 4000 4000 1");
    }

    /** Each second has a row for each of its values. A 0 meets neither condition, since it makes them NULL. */
    @Test
    void aWindowRaisesIfAnyRowWouldAndClearsIfNoneIsAgainst() {
        Desk desk = new Desk(STREAM
                + "CREATE ALARM high ON (SELECT kw FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, kw)"
                + " RAISE WHEN kw BETWEEN 7 AND 8 CLEAR WHEN 10 / kw <> 2");
        long[][] seconds = {{1, 5}, {1, 7, 8, 9}, {1, 5, 9}, {0}, {1, 7, 9}, {-1, 0}, {1}};
        for (int second = 0; second < seconds.length; second++) {
            long stamp = T + 1_000L * second;
            desk.send(
                    null,
                    LongStream.of(seconds[second])
                            .mapToObj(kw -> "{\"ts\":" + stamp + ",\"kw\":" + kw + "}\n")
                            .collect(Collectors.joining()));
        }

        assertThat(changesOf(desk, "high")).containsExactly("raised 2000 2000 8", "cleared 6000 6000 -1");
    }

    /** Of an alarm with no key and one reported value. Times count from {@link #T}. */
    private static List<String> changesOf(Desk desk, String alarm) {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor(alarm, 0L))).stream()
                .map(window -> new ByteReader(window.rows()))
                .map(row -> ResultValues.read(row) + " " + ((Long) ResultValues.read(row) - T) + " "
                        + ((Long) ResultValues.read(row) - T) + " " + ResultValues.read(row))
                .toList();
    }

    @Test
    void whatOthersReadGoesOnlyWithCascade() {
        Desk desk = new Desk(TWO_LAYERS + "; CREATE ALARM high ON (SELECT * FROM tens) RAISE WHEN kw > 5");
        assertThatThrownBy(() -> desk.sql("DROP QUERY seconds"))
                .hasMessageContaining("seconds is read by query tens and 1 more");
        assertThatThrownBy(
                        () -> desk.sql("CREATE OR REPLACE QUERY seconds AS " + SECONDS.replace(" AS kw", " AS other")))
                .hasMessageContaining("is read by query tens");
        assertThatThrownBy(() -> desk.sql("DROP STREAM s")).hasMessageContaining("is read by query seconds and 2 more");
        assertThat(desk.sql("DROP QUERY seconds CASCADE").get(0).droppedQueries())
                .containsExactly("tens", "high");
        assertNothingIsLeft(desk);
    }

    @Test
    void aSubqueryIsSharedAndGoesWithItsLastReader() {
        String over = TENS.formatted("(" + SECONDS + ")");
        Desk desk = new Desk(STREAM + "CREATE QUERY one AS " + over + "; CREATE QUERY two AS " + over);
        assertThat(rows(desk, "SHOW QUERIES")).hasSize(3);
        assertThat(rows(desk, "SHOW STREAMS")).hasSize(1);
        assertThatThrownBy(() -> desk.sql(
                        "DROP QUERY \"" + rows(desk, "SHOW QUERIES").get(0).get(0) + "\" CASCADE"))
                .hasMessageContaining("is a subquery");
        desk.sql("DROP QUERY one");
        desk.send(T, T + 10_000);
        assertThat(desk.windows("two")).containsExactly(new Seen(T, T + 10_000, List.of(1L)));
        desk.sql("DROP QUERY two");
        assertNothingIsLeft(desk);

        // The name's windows go on, though they now come through another derived stream.
        desk.sql("CREATE QUERY two AS " + over);
        desk.send(T + 20_000, T + 21_000, T + 30_000);
        assertThat(desk.windows("two"))
                .containsExactly(new Seen(T, T + 10_000, List.of(1L)), new Seen(T + 20_000, T + 30_000, List.of(2L)));
    }

    @Test
    void theExportReplaysHereAndOnAnEmptyCluster() {
        Desk desk = new Desk(TWO_LAYERS + "; ALTER STREAM s ADD COLUMN phase VARCHAR; CREATE QUERY later AS " + SECONDS
                + "; CREATE QUERY both AS SELECT * FROM later UNION ALL SELECT * FROM tens");
        List<List<Object>> export = rows(desk, "SHOW CREATE ALL");
        String script = export.stream().map(row -> (String) row.get(0)).collect(Collectors.joining());
        List<List<Object>> before = rows(desk, "SHOW QUERIES");
        desk.sql(script);
        assertThat(rows(desk, "SHOW QUERIES")).isEqualTo(before);
        assertThat(rows(new Desk(script), "SHOW CREATE ALL")).hasSize(6).isEqualTo(export);
    }

    @Test
    void aStopReachesEveryLayerAboveAndEachCanBeStartedAgain() {
        Desk desk = new Desk(TWO_LAYERS + "; CREATE ALARM high ON (SELECT * FROM tens) RAISE WHEN kw > 5");
        desk.send(T, T + 10_000);
        List<ResultLine> lines = desk.follow(new Cursor("tens", 0L), new Cursor("high", 0L));
        desk.stop("seconds");
        desk.world.runFor(3_000);
        assertThat(Desk.windowsIn(lines)).hasSize(1);
        assertThat(Desk.only(ResultLine.Stopped.class, lines))
                .extracting(ResultLine.Stopped::message)
                .satisfiesExactly(
                        tens -> assertThat(tens).startsWith("its input seconds has stopped: one step of it takes"),
                        high -> assertThat(high)
                                .startsWith("its subquery has stopped: its input tens has stopped: its input seconds"));
        assertThat(rows(desk, "SHOW QUERIES")).hasSize(3).allMatch(row -> row.get(11) != null);

        assertThatThrownBy(() -> desk.sql("CREATE OR REPLACE QUERY tens AS " + TENS.formatted("seconds")))
                .hasMessageContaining("seconds has stopped");
        desk.sql("CREATE OR REPLACE QUERY seconds AS " + SECONDS + "; CREATE OR REPLACE QUERY tens AS "
                + TENS.formatted("seconds"));
        long after = (Long) rows(desk, "SHOW QUERIES LIKE 'tens'").get(0).get(9);
        desk.send(T + 20_000, T + 30_000);
        assertThat(Desk.windowsIn(desk.follow(new Cursor("tens", after))))
                .containsExactly(new Seen(T + 20_000, T + 30_000, List.of(1L)));
    }

    @Test
    void aWindowOfManyPiecesGoesOnWhereItsWriterDied() {
        int keys = 150_000;
        Desk desk = new Desk(
                STREAM
                        + "CREATE QUERY total AS SELECT SUM(kw) AS kw FROM (SELECT kw, 'some padding' AS pad FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, kw) GROUP BY window_end");
        desk.send(
                null,
                LongStream.range(0, keys)
                        .mapToObj(kw -> "{\"ts\":" + T + ",\"kw\":" + kw + "}\n")
                        .collect(Collectors.joining()));
        desk.send(T + 1_000);
        ClusterView view = desk.view(0);
        DerivedStream derived = view.derived().all().iterator().next();
        assertThat(desk.world.runUntil(
                        () -> view.derived().state(derived.streamId()).place().rows() > 0, 10_000))
                .isTrue();
        String writer =
                view.topology().primaryOf(derived.input(0, view.catalog()).shard());
        desk.fleet.hosts().stream()
                .filter(host -> host.address().equals(writer))
                .forEach(host -> host.machine().kill());
        desk.world.runFor(10_000);
        assertThat(desk.windows("total"))
                .containsExactly(new Seen(T, T + 1_000, List.of((long) keys * (keys - 1) / 2)));
    }

    @Test
    void nobodyElseCanWriteToADerivedStream() {
        Desk desk = new Desk(TWO_LAYERS);
        String name = desk.view(0).catalog().stream(1).name().written();
        assertThatThrownBy(() -> desk.send(name, null, "{\"kw\":1}")).hasMessageContaining("takes no records");
        assertThatThrownBy(() -> desk.sql("DROP STREAM \"" + name + "\" CASCADE"))
                .hasMessageContaining("no such stream");
    }

    @Test
    void derivedStreamsHaveALimitOfTheirOwn() {
        Desk desk = new Desk(STREAM);
        String tooMany = IntStream.rangeClosed(0, Limits.DERIVED_STREAMS)
                .mapToObj(n -> "CREATE QUERY q%d AS SELECT * FROM (SELECT kw FROM s WHERE kw = %d);".formatted(n, n))
                .collect(Collectors.joining());
        assertThatThrownBy(() -> desk.sql(tooMany)).hasMessageContaining("past the limit of 2000 derived streams");
        assertNothingIsLeft(desk);
    }

    private static void assertNothingIsLeft(Desk desk) {
        assertThat(rows(desk, "SHOW QUERIES")).isEmpty();
        desk.world.runFor(200);
        assertThat(desk.view(0).derived().all()).isEmpty();
    }

    private static List<List<Object>> rows(Desk desk, String inquiry) {
        return desk.sql(inquiry).get(0).listing().rows();
    }
}
