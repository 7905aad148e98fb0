package dev.millrace.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HousekeepingTest {
    private static final long NOW = 100_000;
    private static final long CUT = 70_000;

    @Test
    void theCutWaitsForAThirdReplicaThatIsWorking() {
        assertThat(withThirdAt(91_000, CUT)).isEqualTo(91_000);
    }

    @Test
    void itDoesNotWaitForOneThatIsStuckOrAlreadyPassed() {
        assertThat(withThirdAt(75_000, CUT)).isEqualTo(95_000);
        assertThat(withThirdAt(91_000, 92_000)).isEqualTo(95_000);
        assertThat(withThirdAt(0, 0)).isEqualTo(95_000);
    }

    @Test
    void oneThatIsDownAndNoLongerAwaitedDoesNotCount() {
        assertThat(Housekeeping.safeThrough(
                        2, LongStream.of(96_000, 95_000, 91_000), LongStream.of(96_000, 95_000), CUT, 0))
                .isEqualTo(95_000);
    }

    private static long withThirdAt(long third, long cutTime) {
        long[] saved = {96_000, 95_000, third};
        return Housekeeping.safeThrough(
                2, LongStream.of(saved), LongStream.of(saved), cutTime, NOW - Housekeeping.PRESSED_PATIENCE_MS);
    }
}
