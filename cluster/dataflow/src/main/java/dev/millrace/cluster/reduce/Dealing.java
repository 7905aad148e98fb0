package dev.millrace.cluster.reduce;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.fold.ShardMail;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.RoutePlan;
import dev.millrace.cluster.view.RoutePlan.Way;
import dev.millrace.engine.Engine;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A folder's part: it sends each piece of a partial the way that its epoch's plan says. Nothing is acknowledged. */
public final class Dealing {
    private final Messenger messenger;
    private final ClusterView view;
    private final ShardMail mail;
    private final Clock clock;
    private final MemoryAccount.Share memory;
    private final Benches benches;
    private final EpochSizes sizes;
    private long batchesSentDirect;
    private long batchesDealt;

    public Dealing(Environment environment, Messenger messenger, TickLink ticks, ShardMail mail) {
        this.messenger = messenger;
        this.mail = mail;
        view = ticks.view();
        clock = environment.clock();
        memory = environment.memory().share(MemoryUse.FOLDS);
        benches = new Benches(environment);
        sizes = new EpochSizes(messenger, ticks);
    }

    /** Counts a first run among those that the leader chooses the ways by. */
    public void measure(LanePartial partial) {
        if (!partial.isForForks()) {
            sizes.add(partial);
        }
    }

    public boolean hasReducersFor(LanePartial partial) {
        return !waysOf(partial).isEmpty();
    }

    /** The small pieces go first, and wait for no large one to be dealt. {@code sent} runs after the last. */
    public void send(LanePartial partial, Runnable sent) {
        List<Way> ways = waysOf(partial);
        if (ways.isEmpty()) {
            batchesSentDirect += partial.covered().length;
            mail.send(partial);
            sent.run();
            return;
        }
        batchesDealt += partial.covered().length;
        LanePartial direct = partial.only(
                partition -> ways.stream().noneMatch(way -> way.partitions().contains(partition)));
        if (!direct.pieces().isEmpty()) {
            mail.send(direct);
        }
        RoutePlan plan = planOf(partial);
        int[] left = {ways.size()};
        ways.stream()
                .sorted(Comparator.comparingLong(way -> bytesFor(way, partial)))
                .forEach(way -> sendThrough(plan, way, partial, () -> {
                    if (--left[0] == 0) {
                        sent.run();
                    }
                }));
    }

    public long batchesSentDirect() {
        return batchesSentDirect;
    }

    public long batchesDealt() {
        return batchesDealt;
    }

    private void sendThrough(RoutePlan plan, Way way, LanePartial partial, Runnable sent) {
        long bytes = bytesFor(way, partial);
        memory.take(bytes);
        benches.run(way.hands() == 1 ? 0 : bytes, () -> deal(partial, way), hands -> {
            memory.giveBack(bytes);
            hands.forEach(dealt ->
                    messenger.sendAll(plan.addressesOf(way, dealt.hand().index(), view), dealt));
            sent.run();
        });
    }

    /** Reducers take only partials that speak for all of a lane's founding shards. */
    private List<Way> waysOf(LanePartial partial) {
        return partial.isForForks() || partial.pieces().size() < ClusterView.PARTITIONS
                ? List.of()
                : planOf(partial).waysOf(partial.lane());
    }

    private RoutePlan planOf(LanePartial partial) {
        return view.routes().of(partial.lane(), partial.epochEnd());
    }

    private static long bytesFor(Way way, LanePartial partial) {
        return way.partitions().stream()
                .mapToLong(partition -> partial.pieceOf(partition).length())
                .sum();
    }

    private List<Hand.HandToReduce> deal(LanePartial partial, Way way) {
        Hand first = Hand.of(way, partial.epochEnd(), 0);
        List<List<Bytes>> byPartition = IntStream.of(first.partitions())
                .mapToObj(partition -> deal(partial, partition, way.hands()))
                .toList();
        clock.count(Work.DEALT_BYTE, way.hands() == 1 ? 0 : bytesFor(way, partial));
        return IntStream.range(0, way.hands())
                .mapToObj(index -> {
                    Hand.Contents contents = new Hand.Contents(
                            byPartition.stream().map(hands -> hands.get(index)).toList());
                    LanePartial.Piece piece = new LanePartial.Piece(
                            index, Codec.of(Hand.Contents.class).encode(contents));
                    return new Hand.HandToReduce(first.withIndex(index), partial.with(List.of(piece)));
                })
                .toList();
    }

    /** All that has no key is in the engine's first hand, so each shard begins at another. */
    private static List<Bytes> deal(LanePartial partial, int partition, int count) {
        List<Bytes> hands = new ArrayList<>(Engine.deal(partial.lane(), partial.pieceOf(partition), count));
        Collections.rotate(hands, partition * count / ClusterView.PARTITIONS);
        return hands;
    }
}
