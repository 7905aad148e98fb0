package dev.millrace.cluster.reduce;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CollectingTest {
    private static final Lane LANE = Lane.WHOLE_SECONDS;
    private static final long END = 1000;
    private static final Hand FIRST = new Hand(LANE, END, 0b111000, 0, 2);
    private static final long FIRST_RUN = 11;
    private static final long RERUN = 22;

    private final Collecting epoch = new Collecting(FIRST);

    @Test
    void theFirstCopyOfEachHandIsJoinedWhicheverRunItIsFrom() {
        assertThat(add(0, FIRST_RUN, true, 3)).isNull();
        assertThat(add(0, RERUN, true, 3)).isNull();
        assertThat(epoch.resume()).isTrue();

        LanePartial whole = add(1, RERUN, true, 3);
        assertThat(whole.covered()).containsExactly(7);
        assertThat(whole.pieceOf(3).toArray()).containsExactly(0, (int) FIRST_RUN, 1, (int) RERUN);
        assertThat(epoch.heldBytes()).isZero();
    }

    @Test
    void aSecondCopyOfAHandStandsInForNoOther() {
        assertThat(add(0, FIRST_RUN, true, 3)).isNull();
        assertThat(add(0, FIRST_RUN, true, 3)).isNull();
        assertThat(epoch.awaited()).containsExactly(FIRST.withIndex(1));
    }

    @Test
    void itSpeaksOnlyForThePartitionsThatEveryHandHas() {
        add(0, FIRST_RUN, true, 3, 4);
        assertThat(add(1, FIRST_RUN, true, 4, 5).shards()).containsExactly(new ShardId(LANE, 4));
    }

    @Test
    void withNoRoomItHoldsNothingAndIsNotWaitedFor() {
        assertThat(add(0, FIRST_RUN, false, 3)).isNull();
        assertThat(epoch.heldBytes()).isZero();
        assertThat(epoch.resume()).isFalse();
    }

    private @Nullable LanePartial add(int index, long run, boolean hasRoom, int... partitions) {
        List<LanePartial.Piece> pieces = Arrays.stream(partitions)
                .mapToObj(partition ->
                        new LanePartial.Piece(partition, Bytes.of(new byte[] {(byte) index, (byte) run})))
                .toList();
        long[] covered = index == 0 ? new long[] {7} : new long[0];
        LanePartial partial = new LanePartial(LANE, END, covered, new long[0], false, 0, pieces);
        return epoch.add(new Hand.HandReduced(FIRST.withIndex(index), partial), hasRoom, 0);
    }
}
