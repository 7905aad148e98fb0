package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** Arithmetic that fails in the key of a join. */
final class JoinFaultsTest {
    @KnownBug("W13")
    @Test
    void aFaultInAJoinKeyIsCounted() {
        Desk desk = new Desk(ON_DATA + "CREATE TABLE t (id BIGINT PRIMARY KEY, name VARCHAR);"
                + "CREATE QUERY q AS SELECT kw, name FROM s LEFT JOIN t ON t.id = 10 / (kw - 1)");
        desk.send(HISTORY);

        assertThat(desk.status().arithmeticFaults()).containsExactly(new ClusterStatus.QueryFaults("q", 1));
    }
}
