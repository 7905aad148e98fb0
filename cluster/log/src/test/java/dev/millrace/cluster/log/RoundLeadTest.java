package dev.millrace.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.ticks.Muster;
import org.junit.jupiter.api.Test;

class RoundLeadTest {
    private static final long PERIOD_MS = 25;

    private final RoundLead lead = new RoundLead();
    private long roundMs;

    @Test
    void itGrowsUntilNearlyEveryRoundMakesItsTickAndShrinksAgain() {
        missesIn(20, 8);
        assertThat(missesIn(1000, 8)).isLessThan(70);
        assertThat(lead.ms(PERIOD_MS)).isBetween(7L, 8L);

        missesIn(200, 1);
        assertThat(lead.ms(PERIOD_MS)).isEqualTo(Muster.LEAD_MS);
    }

    @Test
    void aRoundNeverLeavesInTheOneBefore() {
        missesIn(100, 20);
        assertThat(lead.ms(PERIOD_MS)).isLessThan(PERIOD_MS / 2);
        assertThat(lead.ms(10)).isLessThan(5);
    }

    @Test
    void stallsDoNotMoveIt() {
        missesIn(100, 90);
        assertThat(lead.ms(PERIOD_MS)).isEqualTo(Muster.LEAD_MS);
    }

    private int missesIn(int rounds, long wayMs) {
        int misses = 0;
        for (int round = 0; round < rounds; round++) {
            roundMs += PERIOD_MS;
            long arrivalMs = roundMs - lead.ms(PERIOD_MS) + wayMs;
            long tickMs = -Math.floorDiv(-arrivalMs, PERIOD_MS) * PERIOD_MS;
            lead.onLogged(roundMs, tickMs, PERIOD_MS);
            misses += tickMs > roundMs ? 1 : 0;
        }
        return misses;
    }
}
