package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_DATA;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Numbers that a spreadsheet writes for times. */
final class DayNumbersTest {
    @Test
    void aSpreadsheetsDayNumberIsNotTakenFor1970() {
        Desk desk = new Desk(ON_DATA);

        assertThatThrownBy(() -> desk.send(46_389)).hasMessageContaining("ts");
    }
}
