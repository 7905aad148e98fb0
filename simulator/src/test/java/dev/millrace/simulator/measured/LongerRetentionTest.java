package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.Name;
import dev.millrace.records.Notice;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replacement with a longer retention keeps the results that its name has stored. */
final class LongerRetentionTest {
    private static final String ALERT = "QUERY q WITH (retention = '%s') AS SELECT kw FROM s";
    private static final String SUMS =
            "QUERY q WITH (retention = '%s') AS SELECT SUM(kw) AS kw FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end";
    private static final String ALARM = "ALARM q WITH (retention = '%s') ON s PER kw RAISE WHEN kw > 0";
    private static final String READER = "QUERY q WITH (retention = '%s') AS SELECT kw FROM base";
    private static final String SUBQUERY = "(SELECT kw FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end, kw)";

    private final Desk desk = new Desk("""
            CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '1 s') WITH (max_ahead = '1 second');
            CREATE QUERY base WITH (retention = '20 seconds') AS
            SELECT SUM(kw) AS kw FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end""");

    @ParameterizedTest
    @ValueSource(strings = {ALERT, SUMS, ALARM, READER})
    void theStoredResultsOutliveTheOldRetention(String rule) {
        create(rule, "20 seconds");
        send(6);
        desk.sql("CREATE OR REPLACE " + rule.formatted("30 days"));
        send(7);
        desk.world.runFor(60_000);
        assertThat(windows("q")).hasSize(2);

        desk.restartFromCheckpoints();
        desk.world.runFor(30_000);
        assertThat(windows("q")).hasSize(2);
        assertThat(keptAfter("q")).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            APPLY; CREATE     | SELECT kw FROM s WHERE kw > 0                                           | false
            APPLY; CREATE     | SELECT SUM(kw) AS kw FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end | false
            CREATE OR REPLACE | SELECT kw FROM s                                                        | true
            """)
    void alsoIfItIsAppliedOrStartsAfresh(String verb, String select, boolean isStopped) {
        create(ALERT, "20 seconds");
        send(6);
        if (isStopped) {
            desk.stop("q");
        }
        desk.sql(verb + " QUERY q WITH (retention = '30 days') AS " + select);
        desk.world.runFor(60_000);
        assertThat(windows("q")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void alsoThoseOfASlicedQueryWhenEachDiskIsReplaced(boolean isSlicedFirst) {
        String rule = SUMS + ", kw";
        create(rule, "20 seconds");
        if (isSlicedFirst) {
            desk.slice("q");
        }
        send(6);
        if (!isSlicedFirst) {
            desk.slice("q");
        }
        desk.sql("CREATE OR REPLACE " + rule.formatted("30 days"));
        desk.fleet.hosts().forEach(host -> {
            host.machine().kill();
            host.machine().disk().wipe();
            desk.world.runFor(40_000);
        });
        assertThat(windows("q")).map(Desk::valuesOf).containsExactly(List.of(6L));
    }

    @Test
    void alsoThoseOfEarlierDefinitions() {
        create(ALERT, "20 seconds");
        send(5);
        desk.sql("CREATE OR REPLACE " + ALERT.formatted("20 seconds") + " WHERE kw > 0");
        send(6);
        desk.sql("CREATE OR REPLACE " + ALERT.formatted("30 days"));
        desk.world.runFor(60_000);
        assertThat(windows("q")).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {SUMS, READER})
    void andTheirLateNotices(String rule) {
        create(rule, "20 seconds");
        desk.send(desk.now() - 2_500);
        desk.world.runFor(12_000);
        desk.sql("CREATE OR REPLACE " + rule.formatted("30 days"));
        desk.world.runFor(60_000);
        assertThat(desk.notices("q")).extracting(Notice::cause).containsExactly(Notice.Cause.LATE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "QUERY q WITH (retention = '%s') AS SELECT kw FROM " + SUBQUERY,
                "ALARM q WITH (retention = '%s') ON " + SUBQUERY + " PER kw RAISE WHEN kw > 0"
            })
    void itGoesOnWithItsSubqueries(String rule) {
        create(rule, "1 day");
        List<Name> names = liveNames();
        desk.sql("CREATE OR REPLACE " + rule.formatted("30 days"));
        desk.world.runFor(5_000);
        desk.sql("CREATE " + rule.formatted("30 days"));
        desk.world.runFor(5_000);
        assertThat(liveNames()).containsExactlyInAnyOrderElementsOf(names);
        assertThat(desk.view(0).catalog().findLives("q"))
                .extracting(QueryInfo::retentionMs)
                .containsOnly(30 * 86_400_000L);
    }

    @Test
    void anAlarmKeepsItsKeysAndRefusesAShorterRetention() {
        create(ALARM, "20 seconds");
        send(6);
        desk.sql("APPLY; CREATE " + ALARM.formatted("30 days"));
        assertThatThrownBy(() -> desk.sql("CREATE OR REPLACE " + ALARM.formatted("1 day")))
                .hasMessageContaining("cannot shorten");
        send(6);
        assertThat(windows("q")).as("its raises").hasSize(1);
    }

    @Test
    void whatHadExpiredStaysExpiredAndOthersExpireAsBefore() {
        desk.sql("CREATE " + ALERT.replace(" q ", " other ").formatted("20 seconds"));
        create(ALERT, "20 seconds");
        send(5);
        desk.world.runFor(60_000);
        send(6);
        desk.sql("CREATE OR REPLACE " + ALERT.formatted("30 days"));
        desk.world.runFor(60_000);
        desk.restartFromCheckpoints();

        assertThatThrownBy(() -> desk.follow(new Cursor("q", 0L))).hasMessageContaining("were deleted");
        assertThat(windowsAfter("q", keptAfter("q"))).map(Desk::valuesOf).containsExactly(List.of(6L));
        assertThatThrownBy(() -> desk.follow(new Cursor("other", keptAfter("q"))))
                .hasMessageContaining("were deleted");
    }

    @Test
    void theyExpireAtTheNewRetention() {
        create(ALARM, "20 seconds");
        send(6);
        desk.sql("CREATE OR REPLACE " + ALARM.formatted("80 seconds"));
        desk.world.runFor(60_000);
        assertThat(windows("q")).hasSize(1);
        desk.world.runFor(60_000);
        assertThatThrownBy(() -> windows("q")).hasMessageContaining("were deleted");
    }

    @Test
    void theOldTextBringsBackItsRetentionForLaterResults() {
        String minutes = SUMS.replace("1 s", "1 minute");
        create(minutes, "20 seconds");
        desk.sql("CREATE OR REPLACE " + minutes.formatted("30 days"));
        desk.sql("CREATE OR REPLACE " + minutes.formatted("20 seconds"));
        desk.world.runFor(125_000);
        assertThat(desk.view(0).catalog().findLives("q"))
                .extracting(QueryInfo::retentionMs)
                .containsExactly(30 * 86_400_000L, 20_000L);
    }

    private void create(String rule, String retention) {
        desk.sql("CREATE " + rule.formatted(retention));
        desk.world.runFor(4_000);
    }

    private void send(int kw) {
        desk.send(null, "{\"ts\":%d,\"kw\":%d}".formatted(desk.now(), kw));
        desk.world.runFor(4_000);
    }

    private List<ResultLine.Window> windows(String query) {
        return windowsAfter(query, 0);
    }

    private List<ResultLine.Window> windowsAfter(String query, long after) {
        List<ResultLine> lines = desk.follow(new Cursor(query, after));
        desk.world.runFor(1_000);
        return Desk.only(ResultLine.Window.class, lines);
    }

    private long keptAfter(String query) {
        return desk.await(desk.nextNode().keptResults(Name.unquoted(query))).firstCursor();
    }

    private List<Name> liveNames() {
        return desk.view(0).catalog().queries().stream()
                .filter(query -> !query.isDropped())
                .map(QueryInfo::name)
                .toList();
    }
}
