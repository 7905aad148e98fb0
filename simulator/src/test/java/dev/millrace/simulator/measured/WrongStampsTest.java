package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.countPer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Notice;
import dev.millrace.simulator.fleet.Host;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One row has a stamp that is far ahead of all the others. */
final class WrongStampsTest {
    /** It cannot be told from the row that ends a replay, so it is believed. */
    @Test
    void theRowsThatAWrongStampMakesLateAfterAPauseAreTold() {
        Desk desk = new Desk(ON_DATA + countPer("1 s"));
        desk.send(LongStream.range(HISTORY, HISTORY + 100).toArray());
        desk.send(HISTORY + 20 * ReportedTimeFaultsTest.HOUR);
        desk.world.runFor(5_000);

        List<ResultLine> live = desk.follow(new Cursor("q", 0L));
        desk.send(HISTORY + 100, HISTORY + 5_000);
        desk.world.runFor(2_000);

        assertThat(Desk.windowsIn(live)).containsExactly(ReportedTimeFaultsTest.seen(HISTORY, HISTORY + 1_000, 100));
        assertThat(Desk.noticesIn(live, "q"))
                .singleElement()
                .extracting(Notice::cause, Notice::from, Notice::to, Notice::count)
                .containsExactly(Notice.Cause.LATE, HISTORY + 100, HISTORY + 5_001, 2L);
        assertThat(desk.notices("q")).isEqualTo(Desk.noticesIn(live, "q"));
    }

    @Test
    void aHoldThatAWrongStampBeginsEndsWithNoFurtherReading() {
        Desk desk = new Desk(ON_DATA + "CREATE ALARM a ON s PER kw RAISE WHEN kw > 1 FOR 5 SECONDS");
        desk.send(HISTORY);
        desk.send(null, "{\"ts\":" + (HISTORY + 365 * ReportedTimeFaultsTest.DAY) + ",\"kw\":2}");
        desk.send(HISTORY + 30_000);

        assertThat(desk.raised("a").get(0).keys().rowCount()).isEqualTo(1);
    }

    @Test
    void aRestartDoesNotLengthenThePauseThatEndsAReplay() {
        long history = ReportedTimeFaultsTest.HISTORY;
        Desk desk = new Desk(ReportedTimeFaultsTest.ON_DATA + ReportedTimeFaultsTest.countPer("60 s"));
        for (int row = 0; row < 30; row++) {
            desk.send(history + row);
        }
        desk.fleet.hosts().forEach(Host::hold);
        desk.fleet.hosts().forEach(host -> host.machine().kill());
        desk.world.runFor(30_000);
        desk.fleet.hosts().forEach(Host::release);
        desk.world.runFor(15_000);
        desk.send(history + 30);
        desk.world.runFor(8_000);
        desk.send(history + 3_600_000);
        desk.world.runFor(2_500);

        assertThat(desk.windows("q")).hasSize(1);
    }
}
