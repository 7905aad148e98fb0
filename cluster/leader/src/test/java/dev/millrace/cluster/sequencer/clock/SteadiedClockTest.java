package dev.millrace.cluster.sequencer.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SteadiedClockTest {
    private static final long START_MS = 1_000_000;

    private long elapsedMs;
    private long errorMs;
    private final SteadiedClock clock =
            new SteadiedClock(new HandClock(() -> START_MS + elapsedMs + errorMs, () -> elapsedMs));

    @ParameterizedTest
    @ValueSource(longs = {-300, -101, -100, 40, 100, 101, 300})
    void aStepThatTicksCouldHideIsTakenByOnePercentOfTheTime(long stepMs) {
        long before = clock.read().timeMs();
        errorMs = stepMs;

        while (elapsedMs < SteadiedClock.DOUBT_MS + 31_000) {
            elapsedMs += 100;
            long now = clock.read().timeMs();
            assertThat(now - before).as("after %d ms", elapsedMs).isBetween(99L, 101L);
            before = now;
        }

        assertThat(clock.read()).isEqualTo(new SteadiedClock.Reading(START_MS + elapsedMs + stepMs, 0));
    }

    /** The two clocks' milliseconds begin at different instants, so their difference has two values. */
    @Test
    void itIsNeverAheadOfAWallClockThatIsRight() {
        errorMs = -1;
        assertThat(clock.read().timeMs()).isEqualTo(START_MS - 1);
        errorMs = 0;
        assertThat(clock.read().timeMs()).isEqualTo(START_MS);
    }
}
