package dev.millrace.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EngineDrillTest {
    /** So many seconds hold a life of each length, and the start of the next. */
    private static final int SECONDS = 48;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everySecondGivesResults(boolean isBroad) {
        EngineDrill drill = isBroad ? EngineDrill.broad() : EngineDrill.usual();
        for (int second = 0; second < SECONDS; second++) {
            assertThat(drill.runASecond()).as("rows of second %d", second).isGreaterThan(100);
        }
    }
}
