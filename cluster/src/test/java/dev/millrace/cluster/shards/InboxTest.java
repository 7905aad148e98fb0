package dev.millrace.cluster.shards;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InboxTest {
    private static final int PARTIAL_BYTES = 10;

    private final Inbox inbox = new Inbox(0, 5 * PARTIAL_BYTES);

    @Test
    void itFillsToItsBudgetAndHasRoomAgainOnceEpochsClose() {
        LongStream.rangeClosed(11, 20).forEach(this::offer);
        assertThat(inbox.epochs()).containsOnlyKeys(11L, 12L, 13L, 14L, 15L);
        assertThat(inbox.reopenedAfter(0).takes(16)).isFalse();
        assertThat(inbox.reopenedAfter(11).takes(16)).isTrue();

        inbox.closeThrough(11);

        assertThat(inbox.takes(16)).isTrue();
    }

    @Test
    void earlierEpochsHaveASecondBudgetAndTheFirstTwoAreAlwaysOpen() {
        LongStream.rangeClosed(11, 15).forEach(this::offer);
        LongStream.rangeClosed(3, 10).forEach(this::offer);
        assertThat(inbox.epochs().headMap(11L)).containsOnlyKeys(3L, 4L, 5L, 6L, 7L);
        assertThat(inbox.takes(4)).isTrue();
        assertThat(inbox.takes(5)).isFalse();
    }

    private void offer(long epochEnd) {
        List<Bytes> pieces = List.of(Bytes.of(new byte[PARTIAL_BYTES]));
        inbox.offer(new LanePartial(
                Lane.ALERTS,
                epochEnd,
                new long[] {epochEnd},
                new long[0],
                false,
                0,
                List.of(new LanePartial.Piece(0, pieces.get(0)))));
    }
}
