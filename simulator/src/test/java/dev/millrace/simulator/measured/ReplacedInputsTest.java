package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A query on measured time is replaced while others read it. */
class ReplacedInputsTest {
    private static final long MINUTE = 60_000;
    private static final long START = Desk.at("2020-01-01T00:00:00Z");

    private final Desk desk =
            new Desk("CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);"
                    + load("SUM(kw)", "")
                    + "; CREATE QUERY middle AS SELECT n FROM load; CREATE QUERY top AS SELECT n FROM middle");

    @Test
    void readersGetEachWindowOnceAndHearOfLateRowsLongAfterTheOldDefinitionHasExpired() {
        List<ResultLine> lines = desk.follow(new Cursor("top", 0L));
        sendMinutes(0, 1);
        desk.sql(load("10 * SUM(kw)", ""));
        sendMinutes(2, 3, 4);
        desk.send(START + 2 * MINUTE);
        desk.world.runFor(3_000);
        assertThat(Desk.windowsIn(lines)).flatMap(Desk.Seen::values).containsExactly(1L, 1L, 10L, 10L);
        assertThat(Desk.noticesIn(lines, "top")).map(Notice::count).containsExactly(1L);

        desk.restartFromCheckpoints();
        sendMinutes(5);
        assertThat(desk.windows("top")).flatMap(Desk.Seen::values).containsExactly(1L, 1L, 10L, 10L, 10L);
    }

    @Test
    void anInputOnArrivalIsReadAfterItsOldDefinitionHasLeftTheCatalog() {
        String alert = "CREATE OR REPLACE QUERY each WITH (retention = '1 second') AS SELECT %d * kw AS n FROM s";
        desk.sql(alert.formatted(2) + "; CREATE QUERY reader AS SELECT n FROM each");
        sendMinutes(0);
        desk.sql(alert.formatted(3));
        desk.restartFromCheckpoints();
        desk.restartFromCheckpoints();
        assertThat(desk.view(0).catalog().findLives("each")).hasSize(1);
        sendMinutes(1);
        assertThat(desk.windows("reader")).flatMap(Desk.Seen::values).containsExactly(2L, 3L);
    }

    /** It starts before the definition that the readers began with. */
    @Test
    void aBackfilledReplacementIsReadToo() {
        List<ResultLine> own = desk.follow(new Cursor("load", 0L));
        List<ResultLine> lines = desk.follow(new Cursor("top", 0L));
        sendMinutes(0, 1);
        desk.sql("APPLY;" + load("10 * SUM(kw)", "").replace("WITH (", "WITH (backfill = '1 hour', "));
        assertThat(desk.world.runUntil(
                        () -> desk.view(0).catalog().understudies().isEmpty(), 60_000))
                .isTrue();
        sendMinutes(2, 3);
        desk.send(START + 2 * MINUTE);
        desk.world.runFor(3_000);
        assertThat(Desk.windowsIn(lines))
                .isEqualTo(Desk.windowsIn(own))
                .flatMap(Desk.Seen::values)
                .containsExactly(1L, 10L, 10L);
        assertThat(Desk.noticesIn(lines, "top")).map(Notice::count).containsExactly(1L);

        desk.restartFromCheckpoints();
        sendMinutes(4);
        assertThat(desk.windows("top")).hasSize(4);
    }

    @Test
    void anIncreaseIsNeverLeftUnawareThatReadingsMayBeMissing() {
        String increase =
                "CREATE QUERY used AS SELECT INCREASE(n ORDER BY window_end) AS n FROM TUMBLE(top, window_end, INTERVAL '1' MINUTE) GROUP BY window_end";
        String picky = load("SUM(kw)", "HAVING COUNT(*) <> 3");
        desk.sql(increase);
        assertThatThrownBy(() -> desk.sql(picky))
                .hasMessageContaining("whether an INCREASE above it may miss readings");

        desk.sql("DROP QUERY used");
        desk.sql(picky);
        desk.sql(increase);
        sendMinutes(0, 1, 2, 2, 3, 3, 3, 4, 4, 4, 4, 5, 6);
        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("used", 0L))))
                .map(Desk::shown)
                .contains("1", "2!");
    }

    private static String load(String value, String having) {
        return "CREATE OR REPLACE QUERY load WITH (retention = '1 second') AS SELECT " + value
                + " AS n FROM TUMBLE(s, ts, INTERVAL '1' MINUTE) GROUP BY window_end " + having;
    }

    private void sendMinutes(long... minutes) {
        for (long minute : minutes) {
            desk.send(START + minute * MINUTE + 5_000);
            desk.world.runFor(300);
        }
    }
}
