package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.testkit.KnownBug;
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
    @KnownBug("E35")
    void norIsOneThatIsAWholeNumberOfSeconds() {
        Desk desk = new Desk(ON_DATA);

        assertThatThrownBy(() -> desk.send(47_000)).hasMessageContaining("ts");
    }
}
