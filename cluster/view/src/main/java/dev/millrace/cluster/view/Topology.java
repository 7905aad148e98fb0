package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The jobs and periods that follow from the view alone, so that every node finds the same. */
public final class Topology {

    /** The longest gap between two ticks. It divides 200, so that the long panes close on a tick. */
    public static final long IDLE_TICK_MS = 50;

    /** The periods that the leader chooses from, the shortest first. Each divides the idle one. */
    public static final List<Long> TICK_PERIODS_MS = List.of(10L, 25L, IDLE_TICK_MS);

    /** How much later each turn closes an epoch. It is about as long as the first takes to close and deliver it. */
    public static final long TURN_MS = 80;

    /** How many members are the first homes of every tag. */
    public static final int FIRST_POOL = 24;

    private static final long SPARES_SPREAD_MS = 60;

    /** A fork is cut to a size that takes longer, and its standbys must leave the cores and links to the primaries. */
    private static final long FORKS_TURN_MS = 250;

    private static final long USUAL_REPORT_PERIOD_MS = 250;
    private static final long LONGEST_REPORT_PERIOD_MS = 1000;
    private static final long MOST_REPORTS_A_SECOND = 2000;

    private final ClusterView view;
    private final Tree tree;
    private final LayoutCache<List<Member>> active;
    private final LayoutCache<List<Member>> homes;
    private final LayoutCache<Racks> racks;
    private final LayoutCache<Set<Integer>> owners;
    private final LayoutCache<Turns> turns;
    private final LayoutCache<Map<Integer, String>> primaries;

    Topology(ClusterView view) {
        this.view = view;
        tree = new Tree(view);
        active = new LayoutCache<>(
                view, () -> view.members().stream().filter(Member::isActive).toList());
        homes = LayoutCache.ofHomes(view, this::orderHomes);
        racks = new LayoutCache<>(view, () -> new Racks(active()));
        owners = new LayoutCache<>(
                view,
                () -> view.shards().stream()
                        .flatMap(shard -> view.replicas(shard.partition()).stream())
                        .collect(Collectors.toSet()));
        primaries = new LayoutCache<>(view, HashMap::new);
        turns = new LayoutCache<>(view, () -> Turns.shareOut(view, relays()));
    }

    /** In order of id. */
    public List<Member> active() {
        return active.get();
    }

    /** The active members in the order in which they are given producers. Those with no other duty come first, and robbed ones last. */
    public List<Member> homes() {
        return homes.get();
    }

    /** Forks are no duty here, since they come and go, and go to the very members that have none. */
    private List<Member> orderHomes() {
        int[] duties = new int[view.members().size()];
        ShardId.allOf(Lane.WHOLE_SECONDS)
                .forEach(shard -> view.replicas(shard.partition()).forEach(id -> duties[id]++));
        relays().forEach(relay -> duties[relay.id()]++);
        return active().stream()
                .sorted(Comparator.comparing(view::isRobbed)
                        .thenComparing(member -> view.voters().contains(member.address()))
                        .thenComparingInt(member -> duties[member.id()])
                        .thenComparingInt(member -> HashCommon.murmurHash3(member.id() + 1)))
                .toList();
    }

    public Racks racks() {
        return racks.get();
    }

    public Tree tree() {
        return tree;
    }

    /** Those that pass ticks down and reports up. */
    public List<Member> relays() {
        return tree.relays();
    }

    public boolean isRelay(Member member) {
        return relays().stream().anyMatch(relay -> relay.id() == member.id());
    }

    /** The replica that subscribers should follow first, and that is sent partials first. Empty while there is none. */
    public String primaryOf(ShardId shard) {
        return primaries.get().computeIfAbsent(shard.partition(), this::choosePrimary);
    }

    private String choosePrimary(int partition) {
        return view.replicaMembers(partition).stream()
                .min(Comparator.comparing((Member member) -> !member.up())
                        .thenComparing(member -> turnOf(member.address(), new ShardId(Lane.WHOLE_SECONDS, partition)))
                        .thenComparing(view::isDegraded))
                .map(Member::address)
                .orElse("");
    }

    /** Whether there are nodes enough that none has more than two founding replicas. With more, closing them at once would hold up its primaries. */
    public boolean isSpacious() {
        return 2 * active().size() >= ClusterView.PARTITIONS * ClusterView.COPIES;
    }

    /** Whether it is a replica of any shard. */
    public boolean isOwner(Member member) {
        return owners.get().contains(member.id());
    }

    /** How many replicas close an epoch before this one does. Only whole seconds are taken in {@link Turns}. */
    public int turnOf(String address, ShardId shard) {
        return shard.lane().hasSeconds() ? turns.get().of(address, shard.partition()) : 0;
    }

    /** How long after an epoch's end this replica's turn comes. */
    public long turnDelayMs(String address, ShardId shard) {
        return turnOf(address, shard) * (shard.isForked() ? FORKS_TURN_MS : TURN_MS);
    }

    /**
     * When the replica closes the epoch. A node's spares are spread around their turn, since together they would take every core, and records
     * and alerts would wait for them.
     */
    public long closingDelayMs(String address, ShardId shard) {
        long delayMs = turnDelayMs(address, shard);
        return delayMs == 0 || shard.isForked()
                ? delayMs
                : delayMs + Math.round((turns.get().placeInTurn(address, shard.partition()) - 0.5) * SPARES_SPREAD_MS);
    }

    /** There is at most one tick in each such period. With no submission waiting, ticks are {@link #IDLE_TICK_MS} apart. */
    public long tickPeriodMs() {
        return view.tickPeriodMs();
    }

    public long reportPeriodMs() {
        long affordableMs = active().size() * 1000L / MOST_REPORTS_A_SECOND;
        long wantedMs = Math.min(USUAL_REPORT_PERIOD_MS, Patience.leastIn(view.catalog()));
        return Math.min(LONGEST_REPORT_PERIOD_MS, Math.max(wantedMs, affordableMs));
    }

    /** What a member's health is judged by, however often it is asked to report. */
    public long usualReportPeriodMs() {
        return Math.max(USUAL_REPORT_PERIOD_MS, reportPeriodMs());
    }
}
