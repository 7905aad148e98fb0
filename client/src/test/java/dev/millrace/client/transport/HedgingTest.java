package dev.millrace.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HedgingTest {
    private static final long SENT_AT_MS = 1000;
    private static final long NOW_MS = 1500;
    private static final int OVERDUE = 500;

    private final Hedging hedging = new Hedging();
    private final Service own = new Service();
    private final Service other = new Service();

    @Test
    void nothingIsCopiedFromANodeThatWorksThroughItsLine() {
        own.onServed(SENT_AT_MS - 10, NOW_MS);
        other.onServed(NOW_MS - 10, NOW_MS);
        assertThat(copies()).isZero();
    }

    @Test
    void oneCopyScoutsWhileNoNodeServesAndAllFollowIfItIsServed() {
        assertThat(copies()).isOne();
        other.onServed(NOW_MS, NOW_MS);
        assertThat(copies()).isEqualTo(OVERDUE);
    }

    @Test
    void aRequestThatItsOwnNodeHasPassedOverIsCopiedToo() {
        own.onServed(NOW_MS - 10, NOW_MS);
        assertThat(copies()).isOne();
    }

    private long copies() {
        return IntStream.range(0, OVERDUE)
                .filter(request -> hedging.mayCopy(SENT_AT_MS, own, other, NOW_MS))
                .count();
    }
}
