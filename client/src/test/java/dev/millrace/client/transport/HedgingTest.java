package dev.millrace.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HedgingTest {
    private static final long SENT_AT_MS = 1000;
    private static final long NOW_MS = 1500;
    private static final int OVERDUE = 500;
    private static final int BYTES = 2_952;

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

    @Test
    void moreThatWerePassedOverAreCopiedUpToAFiftiethOfWhatWasServed() {
        IntStream.range(0, 1000).forEach(reply -> hedging.onReply(100, BYTES));
        own.onServed(NOW_MS - 10, NOW_MS);

        assertThat(copies()).as("with the scout").isEqualTo(1000 / 50 + 1);
    }

    @Test
    void allThatWerePassedOverAreCopiedJustAfterANodeIsLost() {
        own.onServed(NOW_MS - 10, NOW_MS);
        hedging.onNodeLost(NOW_MS - 1000);
        assertThat(copies()).isOne();

        hedging.onNodeLost(NOW_MS - 100);
        assertThat(copies()).isEqualTo(OVERDUE);
    }

    @Test
    void theLateRepliesOfOneStallDoNotPutOffTheNextProbe() {
        IntStream.range(0, 10_000).forEach(reply -> hedging.onReply(30, BYTES));
        IntStream.range(0, 300).forEach(reply -> hedging.onReply(200, BYTES));

        assertThat(hedging.delayMs()).isGreaterThan(200);
        assertThat(hedging.doubtMs()).isBetween(30L, 40L);
    }

    private long copies() {
        return IntStream.range(0, OVERDUE)
                .filter(request -> hedging.mayCopy(SENT_AT_MS, BYTES, own, other, NOW_MS))
                .count();
    }
}
