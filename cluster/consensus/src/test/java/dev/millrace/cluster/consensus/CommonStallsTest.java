package dev.millrace.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CommonStallsTest {
    private final CommonStalls stalls = new CommonStalls();

    @Test
    void oneLeadersStallsAreItsOwnSickness() {
        for (long nowMs = 0; nowMs < 20_000; nowMs += 1_000) {
            stalls.addLeaders("a", 300 + nowMs % 7, nowMs);
            assertThat(stalls.patienceMs(nowMs)).isZero();
        }
    }

    @Test
    void thisNodesOwnAreSoonForgotten() {
        stalls.addOwn(600, 0);
        assertThat(stalls.patienceMs(0)).isZero();

        stalls.addOwn(300, 1_000);
        assertThat(stalls.patienceMs(1_000)).isEqualTo(400);
        assertThat(stalls.patienceMs(10_001)).isZero();
    }

    @Test
    void thoseOfTwoLeadersAreRememberedForTenMinutes() {
        stalls.addLeaders("a", 400, 0);
        stalls.addLeaders("b", 500, 60_000);

        assertThat(stalls.patienceMs(590_000)).isEqualTo(800);
        assertThat(stalls.patienceMs(600_001)).isZero();
    }

    @Test
    void failuresTeachNothing() {
        stalls.addLeaders("a", 4_000, 0);
        stalls.addLeaders("b", 4_000, 5_000);
        stalls.addOwn(4_000, 9_000);

        assertThat(stalls.patienceMs(9_000)).isZero();
    }
}
