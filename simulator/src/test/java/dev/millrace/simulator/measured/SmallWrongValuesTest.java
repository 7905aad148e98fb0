package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.simulator.measured.Desk.Seen;
import dev.millrace.testkit.KnownBug;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Corners in which a value is slightly wrong. */
final class SmallWrongValuesTest {
    @KnownBug("W13")
    @Test
    void recordsWithOneStampGoByOffsetBesideIncrease() {
        Desk desk = new Desk(
                ON_DATA
                        + "CREATE QUERY q AS SELECT FIRST_VALUE(kw), INCREASE(kw) FROM TUMBLE(s, ts, INTERVAL '1 s') GROUP BY window_end");
        desk.send(null, "{\"ts\":%1$d,\"kw\":9}\n{\"ts\":%1$d,\"kw\":3}".formatted(HISTORY));
        desk.send(HISTORY + 10_000);
        desk.world.runFor(2_000);

        assertThat(desk.windows("q").get(0).values()).startsWith(9L);
    }

    @KnownBug("W13")
    @Test
    void aLocalTimeStaysOneThroughAnotherQuerysColumn() {
        Desk desk = new Desk(ON_DATA + "CREATE QUERY paris AS SELECT ts AT TIME ZONE 'Europe/Paris' AS wall FROM s;"
                + "CREATE QUERY q AS SELECT wall AT TIME ZONE 'Europe/Paris' FROM paris");
        desk.send(HISTORY);
        desk.world.runFor(2_000);

        assertThat(desk.windows("q")).flatMap(Seen::values).containsExactly(HISTORY);
    }

    @KnownBug("W13")
    @Test
    void aSpreadsheetsDayNumberIsNotTakenFor1970() {
        Desk desk = new Desk(ON_DATA);

        assertThatThrownBy(() -> desk.send(46_389)).hasMessageContaining("ts");
    }

    @KnownBug("W13")
    @Test
    void aFaultInAJoinKeyIsCounted() {
        Desk desk = new Desk(ON_DATA + "CREATE TABLE t (id BIGINT PRIMARY KEY, name VARCHAR);"
                + "CREATE QUERY q AS SELECT kw, name FROM s LEFT JOIN t ON t.id = 10 / (kw - 1)");
        desk.send(HISTORY);

        assertThat(desk.status().arithmeticFaults()).containsExactly(new ClusterStatus.QueryFaults("q", 1));
    }

    @KnownBug("W13")
    @Test
    void aCursorThatIsLevelWithTheWatermarkHearsOfTheDrop() {
        Desk desk = new Desk(ON_DATA + countPer("1 s"));
        desk.send(HISTORY + 500, HISTORY + 3_000);
        desk.sql("DROP QUERY q");
        desk.sql(countPer("2 s"));

        assertThat(Desk.only(ResultLine.Ended.class, desk.follow(new Cursor("q", HISTORY + 1_000))))
                .hasSize(1);
    }

    @KnownBug("W13")
    @Test
    void statusTellsOfTheQueriesThatItLeavesOut() {
        Desk desk = new Desk(ON_DATA
                + IntStream.range(0, 101)
                        .mapToObj(i -> "CREATE QUERY q%d AS SELECT %d / (kw - 1) FROM s;".formatted(i, i))
                        .collect(Collectors.joining()));
        desk.send(HISTORY);

        ClusterStatus status = desk.status();
        assertThat(status.arithmeticFaults().size() == 101
                        || status.problems().stream().anyMatch(problem -> problem.contains("101")))
                .isTrue();
    }
}
