package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A row that a pattern lacks can change matches that are given long after its stamp. */
final class PatternNoticesTest {
    private static final long T = Desk.at("2020-01-01T00:00:00Z");

    private final Desk desk = new Desk("""
            CREATE STREAM s (ts TIMESTAMP, kw BIGINT, WATERMARK FOR ts AS ts);
            CREATE QUERY pairs AS SELECT * FROM s MATCH_RECOGNIZE (ORDER BY ts MEASURES B.ts - A.ts AS ms PATTERN (A B));
            CREATE QUERY above AS SELECT MAX(ms) FROM TUMBLE(pairs, window_end, INTERVAL '1 s') GROUP BY window_end;
            CREATE QUERY counts AS SELECT COUNT(*) AS n FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end;
            CREATE QUERY of_counts AS SELECT * FROM counts MATCH_RECOGNIZE (ORDER BY window_end MEASURES B.n AS n PATTERN (A B));
            CREATE QUERY arrivals AS SELECT COUNT(*) FROM TUMBLE(s, accepted_at, INTERVAL '1 s') GROUP BY window_end;
            CREATE QUERY on_arrival AS SELECT * FROM s MATCH_RECOGNIZE (ORDER BY accepted_at MEASURES B.kw AS kw PATTERN (A B))""");

    @Test
    void aLateNoticeSaysSoIfItsQueryRestsOnAPattern() {
        pairTheWrongRows();

        for (String query : List.of("pairs", "above", "of_counts")) {
            assertThat(desk.notices(query)).singleElement().matches(Notice::onward, query);
        }
        assertThat(desk.notices("counts")).singleElement().matches(notice -> !notice.onward());
    }

    @Test
    void soDoesTheNoticeOfAStall() {
        desk.send(T);
        desk.restartFromCheckpoints();

        List<ResultLine> lines = desk.follow(new Cursor("arrivals", 0L), new Cursor("on_arrival", 0L));
        assertThat(Desk.noticesIn(lines, "on_arrival")).isNotEmpty().allMatch(Notice::onward);
        assertThat(Desk.noticesIn(lines, "arrivals")).isNotEmpty().noneMatch(Notice::onward);
    }

    @KnownBug("M1")
    @Test
    void oneWhoSubscribesLaterIsToldOfTheMatchThatDiffers() {
        pairTheWrongRows();

        assertThat(desk.follow(new Cursor("pairs", T + 8_000)))
                .anyMatch(line -> line instanceof ResultLine.Window window
                        ? window.gap()
                        : line.noticeFor("pairs").isPresent());
    }

    private void pairTheWrongRows() {
        desk.send(T, T + 2_000, T + 3_000);
        desk.send(T + 1_000);
        desk.world.runFor(5_000);
        desk.send(T + 10_000, T + 11_000);
        desk.world.runFor(3_000);
        assertThat(desk.windows("pairs")).flatMap(Desk.Seen::values).containsExactly(2_000L, 7_000L);
    }
}
