package dev.millrace.cluster.shards;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Lane;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InboxTest {
    private static final int PARTIAL_BYTES = 100;

    /** The inboxes have 1,000 bytes. */
    private final MemoryAccount memory = new MemoryAccount(25_000);

    private final ClusterView view = new ClusterView();
    private final ByteQuota pulls = new ByteQuota(() -> 1, view::time);
    private final Inbox inbox = inboxOf(0);

    @Test
    void laterEpochsLeaveRoomForEarlierOnesAndTheFirstIsAlwaysOpen() {
        LongStream.rangeClosed(1, 9).forEach(step -> offer(inbox, 0, step * 10_000, 0));
        assertThat(inbox.epochs()).hasSize(5);
        LongStream.rangeClosed(1, 9).forEach(end -> offer(inbox, 0, 10_000 + end, 0));
        assertThat(inbox.epochs()).hasSize(7);
        offer(inbox, 0, 5, 0);
        assertThat(inbox.epochs()).hasSize(8);
        assertThat(usedBytes()).isEqualTo(8 * PARTIAL_BYTES);

        inbox.closeThrough(40_000);

        assertThat(usedBytes()).isEqualTo(PARTIAL_BYTES);
        inbox.discard();
        assertThat(usedBytes()).isZero();
    }

    @Test
    void aPartialWaitsUntilTheViewKnowsWhatItsFolderKnew() {
        offer(inbox, 0, 5, 20);
        inbox.onTick();
        assertThat(inbox.epochs()).isEmpty();

        view.apply(new Tick(1, 20, List.of(), List.of(), List.of()));
        inbox.onTick();

        assertThat(inbox.epochs()).containsOnlyKeys(5L);
        assertThat(usedBytes()).isEqualTo(PARTIAL_BYTES);
    }

    @Test
    void aForkAsksOnlyOnceTheOneBeforeItHasGivenItsResults() {
        Inbox first = inboxOf(8);
        Inbox second = inboxOf(9);
        offer(first, 8, 5, 0);
        offer(second, 9, 5, 0);
        assertThat(first.takes(5)).isTrue();
        first.closeThrough(5);
        assertThat(second.takes(5)).isFalse();
        assertThat(inbox.takes(5)).isTrue();

        first.onResultsThrough(5);

        assertThat(second.takes(5)).isTrue();
    }

    @Test
    void forksGetTheirTurnsInTheOrderInWhichTheyAsked() {
        List<Inbox> forks = List.of(inboxOf(8), inboxOf(9), inboxOf(10));
        for (int fork = 0; fork < forks.size(); fork++) {
            offer(forks.get(fork), 8 + fork, 5, 0);
            assertThat(forks.get(fork).takes(5)).isEqualTo(fork == 0);
        }
        forks.get(0).onResultsThrough(5);

        assertThat(forks.get(0).takes(5)).isFalse();
        assertThat(forks.get(2).takes(5)).isFalse();
        assertThat(forks.get(1).takes(5)).isTrue();
    }

    private Inbox inboxOf(int partition) {
        return new Inbox(new ShardId(Lane.ALERTS, partition), view, memory, pulls);
    }

    private long usedBytes() {
        return memory.share(MemoryUse.INBOXES).usedBytes();
    }

    private static void offer(Inbox to, int partition, long epochEnd, long mapChangedAt) {
        LanePartial.Piece piece = new LanePartial.Piece(partition, Bytes.of(new byte[PARTIAL_BYTES]));
        to.offer(new LanePartial(
                Lane.ALERTS, epochEnd, new long[] {epochEnd}, new long[0], false, mapChangedAt, List.of(piece)));
    }
}
