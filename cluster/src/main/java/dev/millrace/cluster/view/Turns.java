package dev.millrace.cluster.view;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The order in which each founding partition's replicas close its whole seconds. The first is the <em>primary</em>, which
 * closes at once and serves subscribers. A node with many partitions would otherwise close them all at the same instant.
 */
record Turns(List<List<String>> byPartition) {
    private static final int PRIMARY_WEIGHT = 4;
    private static final int VOTER_WEIGHT = 2;
    private static final int RELAY_WEIGHT = 1;

    /** The least busy go first. A replica that is down, degraded or added in another's place goes last. */
    static Turns shareOut(ClusterView view, List<Member> relays) {
        Map<String, Integer> weights = new HashMap<>();
        relays.forEach(relay -> weights.put(relay.address(), RELAY_WEIGHT));
        view.voters().forEach(voter -> weights.put(voter, VOTER_WEIGHT));
        List<List<String>> byPartition = new ArrayList<>();
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            List<Member> replicas = view.replicaMembers(partition);
            List<String> ordered = replicas.stream()
                    .sorted(Comparator.comparing((Member member) -> !member.up())
                            .thenComparing(member -> replicas.indexOf(member) >= ClusterView.COPIES)
                            .thenComparing(view::isDegraded)
                            .thenComparing(member -> weights.getOrDefault(member.address(), 0)))
                    .map(Member::address)
                    .toList();
            ordered.stream().limit(1).forEach(primary -> weights.merge(primary, PRIMARY_WEIGHT, Integer::sum));
            byPartition.add(ordered);
        }
        return new Turns(byPartition);
    }
}
