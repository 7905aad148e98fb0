package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.simulator.fleet.Host;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A few records a day, which a backfill must read as its twins did. */
final class SparseBackfillTest {
    private static final List<String> NAMES = List.of("each", "daily", "measured", "silent", "few", "runs");
    private static final String RULES = """
            CREATE QUERY each%1$s AS SELECT kw FROM s;
            CREATE QUERY daily%1$s AS SELECT COUNT(*) FROM HOP(s, accepted_at, INTERVAL '1' HOUR, INTERVAL '1' DAY) GROUP BY window_end;
            CREATE QUERY measured%1$s AS SELECT COUNT(*) FROM TUMBLE(s, ts, INTERVAL '1' HOUR) GROUP BY window_end;
            CREATE ALARM silent%1$s ON s PER kw RAISE WHEN SILENT FOR 10 SECONDS;
            CREATE ALARM few%1$s ON TUMBLE(s, accepted_at, INTERVAL '1' SECOND) PER kw RAISE WHEN COUNT(*) < 1;
            CREATE QUERY runs%1$s AS SELECT * FROM s MATCH_RECOGNIZE (ORDER BY ts MEASURES COUNT(*) AS n PATTERN (A+) WITHIN INTERVAL '1' DAY)""";

    private final Desk desk = new Desk(
            "CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND) WITH (retention = '9 days');"
                    + RULES.formatted(" WITH (retention = '9 days')"));

    @Test
    void overDaysInWhichTheClusterWasMostlyDown() {
        for (int shift = 0; shift < 6; shift++) {
            desk.world.runFor(5_000);
            desk.send(desk.now(), desk.now() - 7_200_000);
            desk.world.runFor(20_000);
            for (Host host : desk.fleet.hosts()) {
                host.hold();
                host.machine().kill();
            }
            desk.world.runFor(TimeUnit.HOURS.toMillis(17));
            desk.fleet.hosts().forEach(Host::release);
            desk.world.runFor(40_000);
        }
        desk.sql(RULES.formatted("_again WITH (backfill = '8 days')"));
        desk.world.runFor(1_000);
        assertThat(desk.world.runUntil(() -> desk.view(0).backfills().all().isEmpty(), 300_000))
                .isTrue();

        for (String name : NAMES) {
            assertThat(shown(name + "_again")).as(name).isNotEmpty().isEqualTo(shown(name));
            assertThat(lateIn(name + "_again")).as(name).isEqualTo(lateIn(name));
        }
    }

    private List<Notice> lateIn(String name) {
        return desk.notices(name).stream()
                .filter(notice -> notice.cause() == Notice.Cause.LATE)
                .toList();
    }

    private List<String> shown(String name) {
        return Desk.only(ResultLine.Window.class, desk.follow(new Cursor(name, 0L))).stream()
                .map(window -> window.end() + " " + Desk.shown(window))
                .toList();
    }
}
