package dev.millrace.cluster.fold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FoldQueueTest {
    private static final int ROWS = 100_000;

    private boolean splitIsAwaited;
    private final FoldQueue queue = new FoldQueue(
            new Clock() {
                @Override
                public long wallMs() {
                    return 0;
                }

                @Override
                public long steadyNanos() {
                    return 0;
                }
            },
            new ClusterView(),
            new TableSource() {
                @Override
                public Tables joinedTo(BatchRef batch, Backfill backfill) {
                    return Tables.NONE;
                }

                @Override
                public Tables joinedTo(BatchRef batch, Predicate<ShardId> shards) {
                    return Tables.NONE;
                }

                @Override
                public boolean isStuckFor(BatchRef batch, Predicate<ShardId> shards) {
                    return false;
                }

                @Override
                public void onProgress(Runnable listener) {}
            },
            () -> splitIsAwaited);

    @Test
    void aBurstOfRerunsGoesFirstButAFloodGetsAThirdOfTheWork() {
        for (int i = 0; i < 400; i++) {
            queue.add(job(false));
            queue.add(job(true));
        }
        assertThat(sparesAmongNext(10)).isEqualTo(10);
        assertThat(sparesAmongNext(300)).isBetween(99L, 101L);
    }

    @Test
    void rerunsTakeAllThatLiveJobsLeaveUnlessASplitIsAwaited() {
        IntStream.range(0, 50).forEach(i -> queue.add(job(true)));
        assertThat(sparesAmongNext(40)).isEqualTo(40);
        splitIsAwaited = true;
        assertThat(queue.takeNext(true)).isNull();
        queue.add(job(false));
        assertThat(queue.takeAhead()).returns(false, FoldJob::spare);
    }

    private long sparesAmongNext(int count) {
        return Stream.generate(() -> queue.takeNext(true))
                .limit(count)
                .filter(FoldJob::spare)
                .count();
    }

    private static FoldJob job(boolean spare) {
        TickBatch batch = new TickBatch(new BatchId(0, 0), 0, new int[1], 0, ROWS, new int[0], 1);
        List<LoadedBatch> batches = List.of(new LoadedBatch(new BatchRef(1, 0, 1, batch), Bytes.EMPTY));
        return new FoldJob(batches, Scope.FOUNDING, spare, 0, partial -> {}, () -> {});
    }
}
