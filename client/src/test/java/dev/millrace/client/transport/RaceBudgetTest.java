package dev.millrace.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RaceBudgetTest {
    private static final int BYTES = 5000;

    private final RaceBudget budget = new RaceBudget();

    @Test
    void afterAFewAtFirstCopiesAreAtMostATenthOfWhatIsServed() {
        assertThat(copies()).isBetween(50L, 100L);
        assertThat(copies()).isZero();
        serve(1000);
        assertThat(copies()).isBetween(90L, 100L);
    }

    @Test
    void aLongCalmSavesUpNoFlood() {
        serve(1_000_000);
        assertThat(copies()).isLessThan(1000);
    }

    @Test
    void busyNodesEarnNothingAndSoonTakeAwayWhatWasSaved() {
        serve(100_000);
        IntStream.range(0, 10_000).forEach(request -> budget.onServed(BYTES, 100));
        assertThat(copies()).isZero();
    }

    private void serve(int requests) {
        IntStream.range(0, requests).forEach(request -> budget.onServed(BYTES, 0));
    }

    private long copies() {
        return IntStream.range(0, 10_000)
                .filter(request -> budget.tryToSpend(1, BYTES))
                .count();
    }
}
