package dev.millrace.cluster.sequencer.statements;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InstalmentPaceTest {
    private static final long START = 1_000_200;

    @Test
    void besideRecordsAWorkerLearnsForAQuarterOfItsTime() {
        assertThat(msFor(20, 100, true, 75_000)).isBetween(550L, 650L);
        assertThat(msFor(20, 100, false, 75_000)).isBetween(120L, 180L);
    }

    @Test
    void theCheapestQueriesStillLeaveTheLoopsTime() {
        assertThat(msFor(100, 100, false, 1)).isBetween(350L, 450L);
    }

    @Test
    void noCostOutlastsAClientsPatience() {
        assertThat(msFor(400, 500, true, 5_000_000)).isBetween(30_000L, 40_000L);
    }

    @Test
    void nothingGoesWhileASecondsWindowsClose() {
        assertThat(new InstalmentPace(1_000_100, true, 1).letsCreate(0, false)).isFalse();
        assertThat(new InstalmentPace(1_000_100, false, 1).letsCreate(0, false)).isTrue();
        assertThat(new InstalmentPace(1_000_700, true, 1).letsCreate(0, false)).isTrue();
        assertThat(new InstalmentPace(1_000_700, true, 1).letsCreate(0, true)).isFalse();
    }

    /** With a tick every 10 ms. */
    private static long msFor(int instalments, int statements, boolean isBesideRecords, long learningNanos) {
        long learntBy = 0;
        int applied = 0;
        long time = START;
        for (; applied < instalments; time += 10) {
            InstalmentPace pace = new InstalmentPace(time, isBesideRecords, learningNanos);
            for (; applied < instalments && pace.letsCreate(learntBy, applied == 0); applied++) {
                learntBy = pace.learntBy(learntBy, statements, 200 * statements, instalments);
            }
        }
        return time - START;
    }
}
