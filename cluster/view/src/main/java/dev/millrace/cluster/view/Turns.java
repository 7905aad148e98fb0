package dev.millrace.cluster.view;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The order in which each partition's replicas close its whole seconds. The first is the <em>primary</em>, which
 * closes at once and serves subscribers. A node with many partitions would otherwise close them all at the same instant.
 */
record Turns(Map<Integer, List<String>> byPartition) {
    private static final int PRIMARY_WEIGHT = 4;
    private static final int VOTER_WEIGHT = 2;
    private static final int RELAY_WEIGHT = 1;

    /** The least busy go first. A replica that is down, degraded or added in another's place goes last. */
    static Turns shareOut(ClusterView view, List<Member> relays) {
        Map<String, Integer> weights = new HashMap<>();
        relays.forEach(relay -> weights.put(relay.address(), RELAY_WEIGHT));
        view.voters().forEach(voter -> weights.put(voter, VOTER_WEIGHT));
        Map<Integer, List<String>> byPartition = new HashMap<>();
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            byPartition.put(partition, order(view, partition, weights, PRIMARY_WEIGHT));
        }
        for (Fork fork : view.shardMap().forks()) {
            int partition = fork.shard().partition();
            boolean hasSplit = !view.shardMap().childrenOf(fork.shard()).isEmpty();
            byPartition.put(partition, order(view, partition, weights, hasSplit ? 0 : PRIMARY_WEIGHT));
        }
        return new Turns(byPartition);
    }

    /** 0 for the primary, and for a node that is no replica. */
    int of(String address, int partition) {
        return Math.max(0, byPartition.getOrDefault(partition, List.of()).indexOf(address));
    }

    /** Between 0 and 1: where the partition comes among those in which the node has the same turn. One that is alone comes in the middle. */
    double placeInTurn(String address, int foundingPartition) {
        int turn = of(address, foundingPartition);
        int before = 0;
        int all = 0;
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            if (of(address, partition) == turn) {
                all++;
                before += partition < foundingPartition ? 1 : 0;
            }
        }
        return (before + 0.5) / all;
    }

    /** Adds the weight to the one that it puts first. */
    private static List<String> order(ClusterView view, int partition, Map<String, Integer> weights, int weight) {
        List<Member> replicas = view.replicaMembers(partition);
        List<String> ordered = replicas.stream()
                .sorted(Comparator.comparing((Member member) -> !member.up())
                        .thenComparing(member -> replicas.indexOf(member) >= ClusterView.COPIES)
                        .thenComparing(view::isDegraded)
                        .thenComparing(member -> weights.getOrDefault(member.address(), 0)))
                .map(Member::address)
                .toList();
        ordered.stream().limit(1).forEach(primary -> weights.merge(primary, weight, Integer::sum));
        return ordered;
    }
}
