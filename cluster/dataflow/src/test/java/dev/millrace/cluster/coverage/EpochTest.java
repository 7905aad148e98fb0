package dev.millrace.cluster.coverage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each batch has a tick of its own, and a partial's bytes are the numbers of the ticks that it covers. */
class EpochTest {
    private final Epoch epoch = new Epoch();

    EpochTest() {
        IntStream.rangeClosed(1, 3).forEach(tick -> epoch.expect(batch(tick)));
    }

    @Test
    void aPartialThatOverlapsIsLeftOutWhole() {
        epoch.offer(partial("12"), 0);
        epoch.offer(partial("12"), 0);
        epoch.offer(partial("23"), 0);

        assertThat(epoch.settle()).extracting(BatchRef::tickIndex).containsExactly(3L);
        assertThat(drain(epoch, 4)).containsExactly("12");
        assertThat(epoch.heldBytes()).isZero();
    }

    @Test
    void aSpareGivesWayToTheFirstRun() {
        epoch.offer(spare(partial("1")), 0);
        assertThat(epoch.settle()).extracting(BatchRef::tickIndex).containsExactly(2L, 3L);
        assertThat(drain(epoch, 4)).isEmpty();

        epoch.offer(partial("123"), 0);

        assertThat(epoch.settle()).isEmpty();
        assertThat(drain(epoch, 4)).containsExactly("123");
        assertThat(epoch.heldBytes()).isZero();
    }

    @Test
    void sparesFillWhatIsMissingAndCountNothingTwice() {
        epoch.offer(partial("1"), 0);
        List.of("2", "23", "23", "12").forEach(ticks -> epoch.offer(spare(partial(ticks)), 0));

        assertThat(epoch.settle()).isEmpty();
        assertThat(drain(epoch, 4)).containsExactly("1", "23");
        assertThat(epoch.heldBytes()).isZero();
    }

    @Test
    void aSpareThatALaterFirstRunOverlapsHidesNothingThatIsLacking() {
        epoch.offer(spare(partial("123")), 0);
        epoch.offer(partial("1"), 0);

        assertThat(epoch.lacking(batch -> true)).extracting(BatchRef::tickIndex).containsExactly(2L, 3L);
    }

    @Test
    void aPartialWaitsUntilItsTicksHaveBeenRead() {
        epoch.offer(partial("12"), 0);

        assertThat(drain(epoch, 2)).isEmpty();
        assertThat(drain(epoch, 3)).containsExactly("12");
        assertThat(drain(epoch, 3)).isEmpty();
    }

    @Test
    void aReopenedEpochNeedsAgainWhatWasHandedOver() {
        epoch.offer(partial("1"), 0);
        epoch.offer(partial("3"), 0);
        drain(epoch, 2);

        Epoch reopened = epoch.reopened();
        IntStream.rangeClosed(1, 3).forEach(tick -> reopened.expect(batch(tick)));

        assertThat(reopened.settle()).extracting(BatchRef::tickIndex).containsExactly(1L, 2L);
        assertThat(drain(reopened, 4)).containsExactly("3");
    }

    private static List<String> drain(Epoch epoch, long nextTickIndex) {
        List<String> merged = new ArrayList<>();
        epoch.drainAccepted(nextTickIndex, bytes -> merged.add(new String(bytes.toArray(), StandardCharsets.UTF_8)));
        return merged;
    }

    private static LanePartial partial(String ticks) {
        long[] covered =
                ticks.chars().mapToLong(digit -> batch(digit - '0').key()).toArray();
        return new LanePartial(
                Lane.ALERTS,
                0,
                covered,
                new long[0],
                false,
                0,
                List.of(new LanePartial.Piece(0, Bytes.of(ticks.getBytes(StandardCharsets.UTF_8)))));
    }

    private static BatchRef batch(int tick) {
        return new BatchRef(tick, 0, 0, new TickBatch(new BatchId(1, tick), 0, new int[] {0}, 0, 1, new int[0], 1));
    }

    private static LanePartial spare(LanePartial first) {
        return new LanePartial(first.lane(), first.epochEnd(), first.covered(), first.lost(), true, 0, first.pieces());
    }
}
