package dev.millrace.cluster.view;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How a large cluster keeps its bursts apart. When an epoch ends, partials are finished and windows are closed one after
 * the other, so a node that did both would add the two delays for everybody.
 *
 * @param fronts by partition, the address of the replica that closes windows at once and serves the subscribers
 * @param folders those to fold on, the least busy first. No front is among them
 * @param freeFolders how many of the first folders have no other duty
 */
public record Duties(List<String> fronts, List<Member> folders, int freeFolders) {
    /** How long partials wait before they go to the replicas that are not fronts. */
    public static final long BACK_MAIL_MS = 100;

    /** Those of a cluster so small that every node does everything. */
    static final Duties NONE = new Duties(List.of(), List.of(), 0);

    /** Every node keeps a link to each of them. A load that needs more goes to each node's own neighbours. */
    public static final int MOST_FOLDERS = 32;

    private static final int FRONT_WEIGHT = 4;
    private static final int VOTER_WEIGHT = 2;

    /** {@code messengers} are the nodes that pass on ticks or alerts for others. */
    static Duties shareOut(ClusterView view, List<Member> active, List<Member> messengers) {
        Map<Integer, Integer> weights = new HashMap<>();
        messengers.forEach(member -> weights.put(member.id(), 1));
        active.stream()
                .filter(member -> view.voters().contains(member.address()))
                .forEach(member -> weights.put(member.id(), VOTER_WEIGHT));
        Comparator<Member> byWeight = Comparator.comparing(member -> weights.getOrDefault(member.id(), 0));
        List<String> fronts = new ArrayList<>();
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            List<Member> replicas = view.replicaMembers(partition);
            Optional<Member> front = replicas.stream()
                    .min(Comparator.comparing((Member member) -> !member.up())
                            .thenComparing(member -> replicas.indexOf(member) >= ClusterView.COPIES)
                            .thenComparing(view::isDegraded)
                            .thenComparing(byWeight));
            front.ifPresent(member -> weights.merge(member.id(), FRONT_WEIGHT, Integer::sum));
            fronts.add(front.map(Member::address).orElse(""));
        }
        List<Member> folders = active.stream()
                .filter(member -> member.up() && !view.isStraggler(member) && !fronts.contains(member.address()))
                .sorted(byWeight.thenComparing(view.roles()::isOwner))
                .limit(MOST_FOLDERS)
                .toList();
        long free = folders.stream()
                .filter(member -> !weights.containsKey(member.id()))
                .count();
        return new Duties(fronts, folders, (int) free);
    }

    /** Whether this replica only stands by. A heavy shard has no front, and is read from whichever replica is ahead. */
    public boolean isBack(String address, ShardId shard) {
        return areSharedOut() && !shard.isForked() && !address.equals(fronts.get(shard.partition()));
    }

    public boolean areSharedOut() {
        return !fronts.isEmpty();
    }
}
