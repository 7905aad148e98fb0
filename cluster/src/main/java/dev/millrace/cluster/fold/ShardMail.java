package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.runtime.Bulk;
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
import java.util.stream.Stream;

/** Sends a partial to every replica of its shards, each getting only its own pieces. */
public final class ShardMail {
    /** A fork's partial can be large, and must not hold up the founding shards'. */
    record ForkPartial(LanePartial partial) implements Bulk {}

    /** Nodes that get the same pieces. */
    private record Round(Set<Integer> partitions, List<String> addresses) {}

    private final Messenger messenger;
    private final ClusterView view;
    private final LayoutCache<Map<List<ShardId>, List<Round>>> roundsByShards;

    public ShardMail(Messenger messenger, ClusterView view) {
        this.messenger = messenger;
        this.view = view;
        roundsByShards = new LayoutCache<>(view, HashMap::new);
        messenger.on(ForkPartial.class, (from, fork) -> messenger.send(messenger.address(), fork.partial()));
    }

    /** An empty partial goes too: a shard never takes silence to mean that nothing matched. */
    public void send(LanePartial partial) {
        for (Round round : roundsByShards.get().computeIfAbsent(partial.shards(), this::roundsFor)) {
            sendTo(round.addresses(), partial.only(round.partitions()::contains));
        }
    }

    public void sendTo(List<String> addresses, LanePartial partial) {
        messenger.sendAll(addresses, partial.isForForks() ? new ForkPartial(partial) : partial);
    }

    /** A long epoch's pieces are large, so those that subscribers wait for go ahead of the rest. */
    private List<Round> roundsFor(List<ShardId> shards) {
        Map<String, Set<Integer>> first = new TreeMap<>();
        Map<String, Set<Integer>> second = new TreeMap<>();
        for (ShardId shard : shards) {
            String primary = view.topology().primaryOf(shard);
            for (Member replica : view.replicaMembers(shard.partition())) {
                if (replica.up()) {
                    (shard.lane().closesEveryTick() || replica.address().equals(primary) ? first : second)
                            .computeIfAbsent(replica.address(), absent -> new TreeSet<>())
                            .add(shard.partition());
                }
            }
        }
        return Stream.concat(roundsOf(first), roundsOf(second)).toList();
    }

    private static Stream<Round> roundsOf(Map<String, Set<Integer>> partitionsByAddress) {
        Map<Set<Integer>, Round> rounds = new LinkedHashMap<>();
        partitionsByAddress.forEach((address, partitions) -> rounds.computeIfAbsent(
                        partitions, absent -> new Round(partitions, new ArrayList<>()))
                .addresses()
                .add(address));
        return rounds.values().stream();
    }
}
