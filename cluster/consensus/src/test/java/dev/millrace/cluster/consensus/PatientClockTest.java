package dev.millrace.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Clock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PatientClockTest {
    private static final long BEAT_MS = 25;

    private long nowMs;

    private final PatientClock clock = new PatientClock(new Clock() {
        @Override
        public long wallMs() {
            return nowMs;
        }

        @Override
        public long steadyNanos() {
            return nowMs * 1_000_000;
        }
    });

    @ParameterizedTest
    @CsvSource({"60, 1000", "150, 500", "280, 500", "3000, 1000"})
    void onlyAStallThatPatienceCouldOutlastSlowsIt(long stallMs, long countedInASecondMs) {
        beatFor(5000);
        nowMs += stallMs;
        clock.advance();
        assertThat(beatFor(1000)).isEqualTo(countedInASecondMs);
    }

    @ParameterizedTest
    @CsvSource({"50, 500", "3000, 1000"})
    void anElectionWasNeedlessOnlyIfTheOldLeaderIsSoonBack(long backAfterMs, long countedInASecondMs) {
        beatFor(5000);
        clock.onElection();
        beatFor(backAfterMs);
        clock.onNeedlessElection();
        assertThat(beatFor(1000)).isEqualTo(countedInASecondMs);
    }

    /** Gives the time that the clock counted. */
    private long beatFor(long spanMs) {
        long beganMs = clock.nowMs();
        for (long passedMs = 0; passedMs < spanMs; passedMs += BEAT_MS) {
            nowMs += BEAT_MS;
            clock.advance();
        }
        return clock.nowMs() - beganMs;
    }
}
