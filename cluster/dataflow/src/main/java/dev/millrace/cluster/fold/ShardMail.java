package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Bulk;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.LayoutCache;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** Sends a partial to every replica of its shards, each getting only its own pieces. */
public final class ShardMail {
    /** A fork's partial can be large, and must not hold up the founding shards'. */
    record ForkPartial(LanePartial partial) implements Bulk {}

    /** Nodes that get the same pieces, so long after the partial is ready. */
    private record Round(long delayMs, Set<Integer> partitions, List<String> addresses) {}

    private final Loop loop;
    private final Messenger messenger;
    private final ClusterView view;
    private final LayoutCache<Map<List<ShardId>, List<Round>>> roundsByShards;

    public ShardMail(Loop loop, Messenger messenger, ClusterView view) {
        this.loop = loop;
        this.messenger = messenger;
        this.view = view;
        roundsByShards = new LayoutCache<>(view, HashMap::new);
        messenger.on(ForkPartial.class, (from, fork) -> messenger.send(messenger.address(), fork.partial()));
    }

    /** An empty partial goes too: a shard never takes silence to mean that nothing matched. */
    public void send(LanePartial partial) {
        send(partial, ShardMail::messageOf);
    }

    /** The same, inside a message of the caller's. */
    public void send(LanePartial partial, Function<LanePartial, Record> wrap) {
        for (Round round : roundsByShards.get().computeIfAbsent(partial.shards(), this::roundsFor)) {
            Record theirs = wrap.apply(partial.only(round.partitions()::contains));
            if (round.delayMs() > 0 && partial.isForForks()) {
                // They would not use it before their turn, and the links are at their busiest now.
                loop.schedule(round.delayMs(), () -> messenger.sendAll(round.addresses(), theirs));
            } else {
                messenger.sendAll(round.addresses(), theirs);
            }
        }
    }

    public void sendTo(List<String> addresses, LanePartial partial) {
        messenger.sendAll(addresses, messageOf(partial));
    }

    private static Record messageOf(LanePartial partial) {
        return partial.isForForks() ? new ForkPartial(partial) : partial;
    }

    /** A long epoch's pieces are large, so those that subscribers wait for go ahead of the rest. */
    private List<Round> roundsFor(List<ShardId> shards) {
        Map<Long, Map<String, Set<Integer>>> byDelay = new TreeMap<>();
        for (ShardId shard : shards) {
            for (Member replica : view.replicaMembers(shard.partition())) {
                if (replica.up()) {
                    byDelay.computeIfAbsent(
                                    view.topology().turnDelayMs(replica.address(), shard), absent -> new TreeMap<>())
                            .computeIfAbsent(replica.address(), absent -> new TreeSet<>())
                            .add(shard.partition());
                }
            }
        }
        return byDelay.entrySet().stream()
                .flatMap(turn -> roundsOf(turn.getKey(), turn.getValue()))
                .toList();
    }

    private static Stream<Round> roundsOf(long delayMs, Map<String, Set<Integer>> partitionsByAddress) {
        Map<Set<Integer>, Round> rounds = new LinkedHashMap<>();
        partitionsByAddress.forEach((address, partitions) -> rounds.computeIfAbsent(
                        partitions, absent -> new Round(delayMs, partitions, new ArrayList<>()))
                .addresses()
                .add(address));
        return rounds.values().stream();
    }
}
