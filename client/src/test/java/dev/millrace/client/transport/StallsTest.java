package dev.millrace.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StallsTest {
    private final Stalls stalls = new Stalls();
    private long nowMs;

    @Test
    void aNodeIsAvoidedWhileItStandsStillAndOnePauseIsForgiven() {
        probe(0);
        nowMs += Stalls.PROBE_GAP_MS;
        assertThat(stalls.claimProbe(nowMs)).isTrue();
        assertThat(stalls.claimProbe(nowMs + 100)).as("one at a time").isFalse();
        stalls.onOverdue(nowMs + stalls.stepMs());
        assertThat(stalls.isAvoided()).isTrue();

        stalls.onOverdue(nowMs + 2 * stalls.stepMs());
        stalls.onProbed(nowMs + 300);
        assertThat(stalls.isAvoided()).isFalse();
        assertThat(stalls.isWatched()).isTrue();
    }

    @Test
    void oneThatStallsAgainIsLeftUntilItHasBeenSteadyForAWhile() {
        probe(0);
        for (int slice = 0; slice < 10; slice++) {
            probe(60);
            probeFor(100);
        }
        assertThat(stalls.isAvoided()).isTrue();

        probeFor(Stalls.STEADY_AFTER_MS);
        assertThat(stalls.isAvoided()).isFalse();
        assertThat(stalls.isWatched()).isFalse();
    }

    /** A busy core has many of these, and leaving for each would keep every producer on the move. */
    @Test
    void shortHiccupsNeverAddUp() {
        probe(0);
        for (int hiccup = 0; hiccup < 50; hiccup++) {
            probe(25);
        }
        assertThat(stalls.isAvoided()).isFalse();
    }

    @Test
    void aFarNodeIsNotTakenForOneThatStalls() {
        for (int probes = 0; probes < 10; probes++) {
            probe(150);
        }
        assertThat(stalls.isAvoided()).isFalse();
        assertThat(stalls.stepMs()).isGreaterThan(150);
    }

    private void probeFor(long spanMs) {
        for (long untilMs = nowMs + spanMs; nowMs < untilMs; ) {
            probe(0);
        }
    }

    private void probe(long tookMs) {
        nowMs += Stalls.PROBE_GAP_MS;
        assertThat(stalls.claimProbe(nowMs)).isTrue();
        long waitedMs = stalls.stepMs();
        while (waitedMs <= tookMs && stalls.onOverdue(nowMs + waitedMs)) {
            waitedMs += stalls.stepMs();
        }
        nowMs += tookMs;
        stalls.onProbed(nowMs);
    }
}
