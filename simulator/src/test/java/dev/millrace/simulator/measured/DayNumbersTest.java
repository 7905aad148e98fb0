package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Numbers that a spreadsheet writes for times. */
final class DayNumbersTest {
    @Test
    void aSpreadsheetsDayNumberIsNotTakenFor1970() {
        Desk desk = new Desk(ON_DATA);

        assertThatThrownBy(() -> desk.send(46_389)).hasMessageContaining("ts");
    }

    /** It is 4 September 2028, and also what a program sends that counts whole seconds from 0. */
    @Test
    void norIsOneThatIsAWholeNumberOfSeconds() {
        Desk desk = new Desk(ON_DATA);

        assertThatThrownBy(() -> desk.send(47_000)).hasMessageContaining("ts");
        desk.send(1_800_000_000_000L);
        assertThatThrownBy(() -> desk.send(47_000, 47_000)).hasMessageContaining("2028-09-04");
    }

    @Test
    void aProgramMayCountFromZeroThroughAnyNode() {
        Desk desk = new Desk(ON_DATA);

        for (long ts = 32_000; ts < 36_000; ts += 1000) {
            assertThat(desk.send(ts).accepted()).isOne();
        }
    }

    @Test
    void anotherTimeInItsBodyOrItsSpellingShowsThatItIsMeant() {
        assertThat(new Desk(ON_DATA).send(47_000, 48_000).accepted()).isEqualTo(2);
        assertThat(new Desk(ON_DATA)
                        .send(null, "{\"ts\":\"1970-01-01T00:00:47Z\"}")
                        .accepted())
                .isOne();
    }

    @Test
    void aStatementIsJudgedByItsOwnValues() {
        Desk desk = new Desk(ON_DATA);
        desk.sql("CREATE TABLE t (k INT PRIMARY KEY, since TIMESTAMP)");

        assertThatThrownBy(() -> desk.sql("INSERT INTO t VALUES (1, 47000)")).hasMessageContaining("2028-09-04");
        desk.sql("INSERT INTO t VALUES (1, 47000), (2, 0)");
    }
}
