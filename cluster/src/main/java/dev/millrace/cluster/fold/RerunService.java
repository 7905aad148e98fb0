package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.Rerun;
import dev.millrace.cluster.log.BatchSource;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Runs batches again for shards that lack them. Each heavy shard's reruns wait apart, where they hold up no others. */
public final class RerunService {
    private static final int MOST_RUNNING = 4;
    private static final int MOST_RUNNING_FOR_HEAVY_SHARD = 1;

    private final RerunQueue ordinary;
    private final Map<ShardId, RerunQueue> heavy = new HashMap<>();
    private final Function<ShardId, RerunQueue> newHeavyQueue;

    public RerunService(
            Loop loop,
            Messenger messenger,
            TickLink ticks,
            BatchSource source,
            FoldStage stage,
            HeavyFolds heavyFolds,
            BiPredicate<BatchRef, Lane> isBeingRouted,
            long memoryBytes) {
        ordinary = new RerunQueue(loop, messenger, ticks, source, stage, isBeingRouted, MOST_RUNNING, memoryBytes / 16);
        newHeavyQueue = shard -> new RerunQueue(
                loop,
                messenger,
                ticks,
                source,
                heavyFolds.stageOf(shard),
                isBeingRouted,
                MOST_RUNNING_FOR_HEAVY_SHARD,
                memoryBytes / 256);
        messenger.answer(Rerun.RerunRequest.class, Rerun.RerunReply.class, this::onRequest);
    }

    public long rowsRun() {
        return ordinary.rowsRun()
                + heavy.values().stream().mapToLong(RerunQueue::rowsRun).sum();
    }

    private void onRequest(String asker, Rerun.RerunRequest request, Consumer<Rerun.RerunReply> reply) {
        Set<RerunQueue> asked = new LinkedHashSet<>();
        LongStream.Builder gone = LongStream.builder();
        for (Rerun rerun : request.reruns()) {
            split(rerun, (queue, part) -> {
                queue.take(asker, part);
                asked.add(queue);
                part.batches().stream()
                        .mapToLong(BatchRef::key)
                        .filter(queue::isGone)
                        .forEach(gone);
            });
        }
        reply.accept(new Rerun.RerunReply(gone.build().toArray()));
        asked.forEach(RerunQueue::startRuns);
    }

    private void split(Rerun rerun, BiConsumer<RerunQueue, Rerun> action) {
        if (!rerun.lane().isHeavy()) {
            action.accept(ordinary, rerun);
            return;
        }
        ShardId.allOf(rerun.lane())
                .filter(shard -> (rerun.partitionMask() & 1 << shard.partition()) != 0)
                .forEach(shard -> action.accept(
                        heavy.computeIfAbsent(shard, newHeavyQueue),
                        new Rerun(rerun.lane(), 1 << shard.partition(), rerun.batches())));
    }
}
