package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.status.ClusterStatus;
import org.junit.jupiter.api.Test;

/** Arithmetic that fails in the key of a join. */
final class JoinFaultsTest {
    @Test
    void aFaultInAJoinKeyIsCounted() {
        Desk desk = new Desk(ON_DATA + "CREATE TABLE t (id BIGINT PRIMARY KEY, name VARCHAR);"
                + "CREATE QUERY q AS SELECT kw, name FROM s LEFT JOIN t ON t.id = 10 / (kw - 1)");
        desk.send(HISTORY);

        assertThat(desk.status().arithmeticFaults()).containsExactly(new ClusterStatus.QueryFaults("q", 1));
    }

    /** A query on measured time reads a late row too, to tell of it if it matches. */
    @Test
    void eachQueryThatSharesTheJoinCountsItForTheRowsThatItReads() {
        String joined = " JOIN t ON t.id = 10 / (kw - 1)";
        String windows = " FROM TUMBLE(s, ts, INTERVAL '1' SECOND)" + joined + " GROUP BY window_end;";
        Desk desk = new Desk(ON_DATA + "CREATE TABLE t (id BIGINT PRIMARY KEY, name VARCHAR);"
                + ("CREATE QUERY every_row AS SELECT name FROM s" + joined + ";")
                + ("CREATE QUERY above_5 AS SELECT COUNT(*) FILTER (WHERE kw > 5)" + windows)
                + ("CREATE QUERY above_6 AS SELECT COUNT(*) FILTER (WHERE kw > 6)" + windows)
                + ("CREATE QUERY only_late AS SELECT name FROM s_late" + joined + ";")
                + "CREATE QUERY sound AS SELECT name FROM s JOIN t ON t.id = kw");
        desk.send(HISTORY, HISTORY + 1);
        desk.send(HISTORY + 10_000);
        desk.send(HISTORY);

        assertThat(desk.status().arithmeticFaults())
                .containsExactlyInAnyOrder(
                        new ClusterStatus.QueryFaults("every_row", 4),
                        new ClusterStatus.QueryFaults("above_5", 4),
                        new ClusterStatus.QueryFaults("above_6", 4),
                        new ClusterStatus.QueryFaults("only_late", 1));
    }
}
