package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.simulator.measured.Desk.Seen;
import org.junit.jupiter.api.Test;

/** Dates, local times and intervals that one query reads in another's results. */
final class KindsInResultsTest {
    @Test
    void aLocalTimeStaysOneThroughAnotherQuerysColumn() {
        Desk desk = new Desk(ON_DATA + "CREATE QUERY paris AS SELECT ts AT TIME ZONE 'Europe/Paris' AS wall FROM s;"
                + "CREATE QUERY q AS SELECT wall AT TIME ZONE 'Europe/Paris' FROM paris");
        desk.send(HISTORY);
        desk.world.runFor(2_000);

        assertThat(desk.windows("q")).flatMap(Seen::values).containsExactly(HISTORY);
    }
}
