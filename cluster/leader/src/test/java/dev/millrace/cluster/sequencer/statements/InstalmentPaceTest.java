package dev.millrace.cluster.sequencer.statements;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.sequencer.commands.Decision;
import org.junit.jupiter.api.Test;

class InstalmentPaceTest {
    private static final long START = 1_000_200;

    @Test
    void besideRecordsAWorkerLearnsForAQuarterOfItsTime() {
        assertThat(msFor(20, 100, true, roomy(75_000))).isBetween(550L, 650L);
        assertThat(msFor(20, 100, false, roomy(75_000))).isBetween(120L, 180L);
    }

    @Test
    void theCheapestQueriesStillLeaveTheLoopsTime() {
        assertThat(msFor(100, 100, false, roomy(1))).isBetween(350L, 450L);
    }

    @Test
    void noCostOutlastsAClientsPatience() {
        assertThat(msFor(400, 500, true, roomy(5_000_000))).isBetween(30_000L, 40_000L);
    }

    @Test
    void nothingGoesWhileASecondsWindowsClose() {
        assertThat(new InstalmentPace(1_000_100, true, roomy(1)).letsCreate(0, false))
                .isFalse();
        assertThat(new InstalmentPace(1_000_100, false, roomy(1)).letsCreate(0, false))
                .isTrue();
        assertThat(new InstalmentPace(1_000_700, true, roomy(1)).letsCreate(0, false))
                .isTrue();
        assertThat(new InstalmentPace(1_000_700, true, roomy(1)).letsCreate(0, true))
                .isFalse();
    }

    @Test
    void itGivesWayToRecordsAsTheCoresFill() {
        Decision.Learning full = new Decision.Learning(20_000, 0);
        assertThat(msFor(10, 100, true, roomy(20_000))).isLessThan(100);
        assertThat(msFor(10, 100, true, full)).isBetween(400L, 550L);
        assertThat(msFor(10, 100, false, full)).isLessThan(100);
    }

    @Test
    void aRequestThatCannotBeSoonOverIsNotHurried() {
        assertThat(msFor(100, 100, true, roomy(20_000))).isGreaterThan(7500);
    }

    private static Decision.Learning roomy(long nanosEach) {
        return new Decision.Learning(nanosEach, 100);
    }

    /** With a tick every 10 ms. */
    private static long msFor(int instalments, int statements, boolean isBesideRecords, Decision.Learning learning) {
        long learntBy = 0;
        int applied = 0;
        long time = START;
        for (; applied < instalments; time += 10) {
            InstalmentPace pace = new InstalmentPace(time, isBesideRecords, learning);
            for (; applied < instalments && pace.letsCreate(learntBy, applied == 0); applied++) {
                learntBy = pace.learntBy(learntBy, statements, 200 * statements, instalments);
            }
        }
        return time - START;
    }
}
