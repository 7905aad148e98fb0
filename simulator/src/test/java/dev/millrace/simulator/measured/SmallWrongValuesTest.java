package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.testkit.KnownBug;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Corners in which a value is slightly wrong. */
final class SmallWrongValuesTest {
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

    @Test
    void statusTellsOfTheQueriesThatItLeavesOut() {
        Desk desk = new Desk(ON_DATA
                + IntStream.range(0, 101)
                        .mapToObj(i -> "CREATE QUERY q%d AS SELECT %d / (kw - 1) FROM s;".formatted(i, i))
                        .collect(Collectors.joining()));
        desk.send(HISTORY);

        ClusterStatus status = desk.status();
        assertThat(status.arithmeticFaults()).hasSize(100);
        assertThat(status.leftOut()).isEqualTo(new ClusterStatus.LeftOut(0, 1, 0));
    }
}
