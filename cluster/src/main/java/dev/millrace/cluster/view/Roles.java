package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The jobs that follow from the view alone, so every node finds the same nodes for them. They go by standing, not by
 * who is up, so that a flapping node does not reshuffle the others.
 */
public final class Roles {
    /** How often a reserve reports. */
    public static final long CHECK_IN_PERIOD_MS = 1000;

    /** The longest gap between two ticks. It divides 200, so that the long panes close on a tick. */
    public static final long IDLE_TICK_MS = 50;

    /** The periods that the leader chooses from, the shortest first. Each divides the idle one. */
    public static final List<Long> TICK_PERIODS_MS = List.of(5L, 10L, 25L, IDLE_TICK_MS);

    private static final long SHORTEST_REPORT_PERIOD_MS = 250;
    private static final long MOST_REPORTS_A_SECOND = 2000;

    private static final int MOST_OWNERS_TAKING_TURNS = 12;
    private static final int LARGE_NODES = 64;

    private final ClusterView view;
    private final Tree tree;
    private long version = -1;
    private List<Member> active = List.of();
    private Set<Integer> owners = Set.of();
    private final Set<Integer> forkOwners = new HashSet<>();
    private List<List<String>> turns = List.of();
    private Duties duties = Duties.NONE;

    Roles(ClusterView view) {
        this.view = view;
        tree = new Tree(view);
    }

    /** In order of id. */
    public List<Member> active() {
        refresh();
        return active;
    }

    public Tree tree() {
        return tree;
    }

    /** Those that pass ticks down and reports up. */
    public List<Member> relays() {
        return tree.relays();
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

    /** A submission waits for the next multiple of this. With none waiting, ticks are {@link #IDLE_TICK_MS} apart. */
    public long tickPeriodMs() {
        return view.tickPeriodMs();
    }

    public long reportPeriodMs() {
        long affordableMs = active().size() * 1000L / MOST_REPORTS_A_SECOND;
        return Math.min(CHECK_IN_PERIOD_MS, Math.max(SHORTEST_REPORT_PERIOD_MS, affordableMs));
    }

    /** A reserve may be dozing. */
    public long reportPeriodMs(Member member) {
        return member.isReserve() ? CHECK_IN_PERIOD_MS : reportPeriodMs();
    }

    /** First turns are shared out evenly. A replica that is down, degraded or added in another's place goes last. */
    private List<List<String>> shareOutTurns() {
        List<List<String>> byPartition = new ArrayList<>();
        Map<Integer, Integer> firstTurns = new HashMap<>();
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            List<Member> replicas = view.replicaMembers(partition);
            List<Member> ordered = new ArrayList<>(replicas);
            ordered.sort(Comparator.comparing(
                            (Member member) -> !member.up() || replicas.indexOf(member) >= ClusterView.COPIES)
                    .thenComparing(view::isDegraded)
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
        duties = hasFronts ? Duties.shareOut(view, active, relays()) : Duties.NONE;
    }
}
