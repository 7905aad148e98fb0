package dev.millrace.cluster.view;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The jobs that follow from the view alone, so every node finds the same nodes for them. They go by standing, not by
 * who is up, so that a flapping node does not reshuffle the others.
 */
public final class Roles {
    /** Up to this many nodes, every node talks to the leader itself. */
    private static final int FLAT_TREE_NODES = 16;

    /** Up to this many nodes, a partial has so few places to go that combining would not pay. */
    private static final int DIRECT_PARTIAL_NODES = 8;

    private final ClusterView view;
    private long version = -1;
    private List<Member> active = List.of();
    private List<Member> relays = List.of();
    private List<Member> combiners = List.of();
    private Set<Integer> owners = Set.of();

    Roles(ClusterView view) {
        this.view = view;
    }

    /** In order of id. */
    public List<Member> active() {
        refresh();
        return active;
    }

    /** Those that pass ticks down and reports up. None in a small cluster. */
    public List<Member> relays() {
        refresh();
        return relays;
    }

    /** Those that merge partials on their way to the shards. None in a small cluster. */
    public List<Member> combiners() {
        refresh();
        return combiners;
    }

    public boolean isRelay(Member member) {
        return relays().stream().anyMatch(relay -> relay.id() == member.id());
    }

    /** Whether it is a replica of any shard. */
    public boolean isOwner(Member member) {
        refresh();
        return owners.contains(member.id());
    }

    /** Each divides 200, so that the long panes close on a tick. Large clusters trade delay for fewer messages. */
    public long tickPeriodMs() {
        int nodes = active().size();
        return nodes <= FLAT_TREE_NODES ? 20 : nodes <= 64 ? 25 : nodes <= 400 ? 40 : 50;
    }

    public long reportPeriodMs() {
        return active().size() <= 64 ? 250 : 500;
    }

    private void refresh() {
        if (version == view.layoutVersion()) {
            return;
        }
        version = view.layoutVersion();
        active = view.members().stream().filter(Member::isActive).toList();
        owners = new HashSet<>();
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            owners.addAll(view.replicas(partition));
        }
        List<Member> leastBusyFirst = active.stream()
                .filter(member -> !view.voters().contains(member.address()))
                .sorted(Comparator.comparing(member -> owners.contains(member.id())))
                .toList();
        int width = (int) Math.min(Math.sqrt(active.size()), leastBusyFirst.size() / 2.0);
        relays = active.size() > FLAT_TREE_NODES ? leastBusyFirst.subList(0, width) : List.of();
        combiners = active.size() > DIRECT_PARTIAL_NODES ? leastBusyFirst.subList(width, 2 * width) : List.of();
    }
}
