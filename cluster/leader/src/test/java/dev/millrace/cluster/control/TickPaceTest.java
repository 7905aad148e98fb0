package dev.millrace.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickPaceTest {
    @ParameterizedTest
    @CsvSource({
        "3, 4, 2, 10",
        "120, 4, 2, 10",
        "121, 4, 2, 25",
        "300, 4, 2, 25",
        "1000, 4, 2, 50",
        "3, 2, 2, 10",
        "17, 2, 2, 25",
        "24, 1, 2, 25",
        "3, 1, 2, 25",
        "3, 4, 20, 25",
        "3, 4, 200, 25"
    })
    void thePeriodIsTheShortestThatAllCanAfford(int senders, int cores, long slownessMs, long periodMs) {
        assertThat(TickPace.periodFor(senders, cores, slownessMs, 0)).isEqualTo(periodMs);
    }
}
