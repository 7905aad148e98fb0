package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ReducerPlan;
import dev.millrace.engine.Engine;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A folder's part: it deals a partial into its epoch's hands, and sends each to its reducers. Nothing is acknowledged. */
public final class Dealing {
    private final Messenger messenger;
    private final ClusterView view;
    private final Clock clock;
    private final MemoryAccount.Share memory;
    private final List<WorkQueue> queues;
    private final EpochSizes sizes = new EpochSizes();
    private long batchesDealt;

    public Dealing(Environment environment, Messenger messenger, ClusterView view) {
        this.messenger = messenger;
        this.view = view;
        clock = environment.clock();
        memory = environment.memory().share(MemoryUse.FOLDS);
        queues = Stream.generate(environment::newCpuQueue)
                .limit(environment.cpuCount())
                .toList();
    }

    /** Reducers take only partials that speak for all of a lane's founding shards. */
    public boolean takes(LanePartial partial) {
        return planOf(partial).handsOf(partial.lane()) > 0
                && !partial.isForForks()
                && partial.pieces().size() == ClusterView.PARTITIONS;
    }

    /** The origin is the same whenever this partial is sent, and is that of no other. */
    public void send(LanePartial partial, long origin, Runnable sent) {
        ReducerPlan plan = planOf(partial);
        long bytes = partial.byteCount();
        memory.take(bytes);
        batchesDealt += partial.covered().length;
        Collections.min(queues, Comparator.comparingInt(WorkQueue::size))
                .submit(() -> deal(partial, origin, plan.handsOf(partial.lane())), hands -> {
                    memory.giveBack(bytes);
                    hands.forEach(dealt ->
                            messenger.sendAll(plan.addressesOf(dealt.hand().index(), view), dealt));
                    sent.run();
                });
    }

    public EpochSizes sizes() {
        return sizes;
    }

    public long batchesDealt() {
        return batchesDealt;
    }

    private ReducerPlan planOf(LanePartial partial) {
        return view.reducers().of(partial.lane(), partial.epochEnd());
    }

    private List<Hand.DealtHand> deal(LanePartial partial, long origin, int count) {
        List<List<Bytes>> byPartition = IntStream.range(0, ClusterView.PARTITIONS)
                .mapToObj(partition -> Engine.deal(partial.lane(), partial.pieceOf(partition), count))
                .toList();
        clock.count(Work.DEALT_BYTE, partial.byteCount());
        return IntStream.range(0, count)
                .mapToObj(index -> {
                    Hand.Contents contents = new Hand.Contents(
                            new long[] {origin},
                            byPartition.stream().map(hands -> hands.get(index)).toList());
                    LanePartial.Piece piece = new LanePartial.Piece(
                            index, Codec.of(Hand.Contents.class).encode(contents));
                    return new Hand.DealtHand(
                            new Hand(partial.lane(), partial.epochEnd(), index, count), partial.with(List.of(piece)));
                })
                .toList();
    }
}
