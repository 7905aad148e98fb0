package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The jobs that follow from the view alone, so every node finds the same nodes for them. They go by standing, not by
 * who is up, so that a flapping node does not reshuffle the others.
 */
public final class Roles {
    /** How often a reserve reports. */
    public static final long CHECK_IN_PERIOD_MS = 1000;

    /** Up to this many nodes, every node talks to the leader itself. */
    private static final int FLAT_TREE_NODES = 16;

    /** Up to this many nodes, a partial has so few places to go that combining would not pay. */
    private static final int DIRECT_PARTIAL_NODES = 8;

    private static final int MOST_OWNERS_TAKING_TURNS = 12;
    private static final int LARGE_NODES = 64;
    private static final long LARGE_PATIENCE_MS = 60;
    private static final int QUICK_TICK_NODES = 5;

    private static final long SHORTEST_TICK_MS = 20;

    private final ClusterView view;
    private long version = -1;
    private List<Member> active = List.of();
    private List<Member> relays = List.of();
    private List<Member> combiners = List.of();
    private Set<Integer> owners = Set.of();
    private final Set<Integer> forkOwners = new HashSet<>();
    private List<List<String>> turns = List.of();
    private Duties duties = Duties.NONE;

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

    /** Whether so many nodes work that each sees only a few requests in a tick. */
    public boolean isLarge() {
        return active().size() > LARGE_NODES;
    }

    public Duties duties() {
        refresh();
        return duties;
    }

    public boolean isRelay(Member member) {
        return relays().stream().anyMatch(relay -> relay.id() == member.id());
    }

    /** The replica that subscribers should follow first, and that is sent partials first. Empty while there is none. */
    public String primaryOf(ShardId shard) {
        return view.replicaMembers(shard.partition()).stream()
                .min(Comparator.comparing((Member member) -> !member.up())
                        .thenComparing(
                                member -> turnOf(member.address(), new ShardId(Lane.WHOLE_SECONDS, shard.partition()))))
                .map(Member::address)
                .orElse("");
    }

    /** Whether it is a replica of any shard. */
    public boolean isOwner(Member member) {
        refresh();
        return owners.contains(member.id()) || forkOwners.contains(member.id());
    }

    /**
     * A node with many partitions would close them all at the same instant. So the replicas take turns: the one whose
     * turn is 0 closes a partition's whole seconds at once and serves subscribers, and the others follow a little later.
     * In a large cluster the first turn is the {@linkplain Duties front's}, in every ordinary lane.
     */
    public int turnOf(String address, ShardId shard) {
        refresh();
        if (duties.areSharedOut()) {
            return duties.isBack(address, shard) ? 1 : 0;
        }
        if (shard.lane() != Lane.WHOLE_SECONDS || shard.isForked()) {
            return 0;
        }
        return Math.max(0, turns.get(shard.partition()).indexOf(address));
    }

    /** Each divides 200, so that the long panes close on a tick. Large clusters trade delay for fewer messages. */
    public long tickPeriodMs() {
        int nodes = active().size();
        return nodes <= FLAT_TREE_NODES ? SHORTEST_TICK_MS : nodes <= 400 ? 25 : 50;
    }

    /** While records keep coming. Each waits for a tick, and between a few nodes ticks cost little. */
    public long busyTickPeriodMs() {
        return active().size() <= QUICK_TICK_NODES ? tickPeriodMs() / 2 : tickPeriodMs();
    }

    /**
     * How much longer than in a small cluster to wait before doing work again. Partials take more hops here, and when
     * hundreds of nodes lose patience together, their repeats cost more than the wait.
     */
    public long extraPatienceMs() {
        return 4 * (tickPeriodMs() - SHORTEST_TICK_MS) + (isLarge() ? LARGE_PATIENCE_MS : 0);
    }

    /** How long a relay gathers submissions. It holds what the leader gets from all relays to about 4,000 messages a second. */
    public long relayWaitMs() {
        return Math.max(3, relays().size() / 4);
    }

    public long reportPeriodMs() {
        return isLarge() ? 500 : 250;
    }

    /** A reserve may be dozing. */
    public long reportPeriodMs(Member member) {
        return member.isReserve() ? CHECK_IN_PERIOD_MS : reportPeriodMs();
    }

    /** First turns are shared out evenly. A replica that is down, warming up or added in another's place goes last. */
    private List<List<String>> shareOutTurns() {
        List<List<String>> byPartition = new ArrayList<>();
        Map<Integer, Integer> firstTurns = new HashMap<>();
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            List<Member> replicas = view.replicaMembers(partition);
            List<Member> ordered = new ArrayList<>(replicas);
            ordered.sort(Comparator.comparing(
                            (Member member) -> !member.up() || replicas.indexOf(member) >= ClusterView.COPIES)
                    .thenComparing(member -> view.warming().contains(member.id()))
                    .thenComparing(member -> firstTurns.getOrDefault(member.id(), 0)));
            ordered.stream().limit(1).forEach(first -> firstTurns.merge(first.id(), 1, Integer::sum));
            byPartition.add(ordered.stream().map(Member::address).toList());
        }
        return byPartition;
    }

    private void refresh() {
        if (version == view.layoutVersion()) {
            return;
        }
        version = view.layoutVersion();
        active = view.members().stream().filter(Member::isActive).toList();
        owners = new HashSet<>();
        forkOwners.clear();
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            owners.addAll(view.replicas(partition));
        }
        boolean hasFronts = owners.size() > MOST_OWNERS_TAKING_TURNS;
        view.shardMap()
                .forks()
                .forEach(fork -> forkOwners.addAll(view.replicas(fork.shard().partition())));
        turns = shareOutTurns();
        // Until there are nodes to spare, one without a shard has only just joined, and its code is not yet compiled.
        boolean roomy = active.size() > ClusterView.PARTITIONS * ClusterView.COPIES;
        List<Member> leastBusyFirst = active.stream()
                .filter(member -> !view.voters().contains(member.address()))
                .sorted(Comparator.comparing(view::isStraggler)
                        .thenComparing(member -> roomy && owners.contains(member.id())))
                .toList();
        int width = (int) Math.min(Math.sqrt(active.size()), leastBusyFirst.size() / 2.0);
        relays = active.size() > FLAT_TREE_NODES ? leastBusyFirst.subList(0, width) : List.of();
        combiners = active.size() > DIRECT_PARTIAL_NODES ? leastBusyFirst.subList(width, 2 * width) : List.of();
        List<Member> messengers =
                Stream.concat(relays.stream(), combiners.stream().limit(1)).toList();
        duties = hasFronts ? Duties.shareOut(view, active, messengers) : Duties.NONE;
    }
}
