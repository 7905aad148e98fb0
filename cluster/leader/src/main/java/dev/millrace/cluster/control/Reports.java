package dev.millrace.cluster.control;

import dev.millrace.cluster.placement.Evidence;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.ticks.Accounts;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClockDoubt;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The newest report from each node, as the leader has them. */
public final class Reports implements Evidence {
    /** The map is never iterated. */
    private record Received(NodeReport report, long atMs, Map<ShardId, NodeReport.ShardProgress> shards) {}

    private record Hunger(long fedPercent, long untilMs) {}

    private final Clock clock;
    private final ClusterView view;
    private final Map<String, Received> byAddress = new HashMap<>();
    private final Map<String, Hunger> hungers = new HashMap<>();
    private final Map<String, Long> stolenPercents = new HashMap<>();
    private long listeningSinceMs;

    Reports(Clock clock, ClusterView view) {
        this.clock = clock;
        this.view = view;
    }

    /** A new leader has heard nothing yet, and must not take that for silence. */
    void startListening() {
        listeningSinceMs = clock.steadyMs();
        stolenPercents.clear();
    }

    void add(NodeReport report) {
        Map<ShardId, NodeReport.ShardProgress> shards = new HashMap<>();
        report.health().shards().forEach(progress -> shards.put(progress.shard(), progress));
        Received before = byAddress.put(report.address(), new Received(report, clock.steadyMs(), shards));
        if (before != null && before.report().startId() != report.startId()) {
            stolenPercents.remove(report.address());
        }
    }

    /** It holds until the node's next word is overdue. */
    void add(String address, Starvation.ForksStarved starved) {
        hungers.put(address, new Hunger(starved.fedPercent(), clock.steadyMs() + 3 * Starvation.SPAN_MS));
    }

    void add(String address, StolenTime.TimeStolen stolen) {
        stolenPercents.put(address, stolen.percent());
    }

    /** Each also adds about a millisecond to the slowest of a second's tasks there. */
    long stolenPercent(Member member) {
        return stolenPercents.getOrDefault(member.address(), 0L);
    }

    @Override
    public long forksFedPercent() {
        hungers.values().removeIf(hunger -> hunger.untilMs() < clock.steadyMs());
        return hungers.values().stream().mapToLong(Hunger::fedPercent).reduce(100, Math::min);
    }

    @Override
    public long silenceMs(String address) {
        Received received = byAddress.get(address);
        return clock.steadyMs() - Math.max(listeningSinceMs, received == null ? Long.MIN_VALUE : received.atMs());
    }

    /** Null unless it is from the member's current start, and came while this node was leading. */
    public @Nullable NodeReport of(Member member) {
        Received received = byAddress.get(member.address());
        if (received == null || received.atMs() < listeningSinceMs) {
            return null;
        }
        return received.report().startId() == member.startId() ? received.report() : null;
    }

    @Override
    public NodeReport.@Nullable ShardProgress progressOf(Member member, ShardId shard) {
        return of(member) == null
                ? null
                : Objects.requireNonNull(byAddress.get(member.address()))
                        .shards()
                        .get(shard);
    }

    @Override
    public Accounts accountsOf(Member member) {
        NodeReport report = of(member);
        return report == null ? Accounts.UNKNOWN : report.health().accounts();
    }

    @Override
    public int coresOf(Member member) {
        NodeReport report = of(member);
        return report == null ? 0 : report.cores();
    }

    @Override
    public long expectedDelayMs(Member member) {
        long ownMs = ownDelayMs(member);
        NodeReport report = of(member);
        return ownMs == COLD_MS || report == null
                ? ownMs
                : Math.min(COLD_MS - 1, ownMs + report.health().backlogMs() + stolenPercent(member));
    }

    /** The part of the expected delay that would stay if its records went elsewhere: its slowness, and the time by which its report is overdue. */
    long ownDelayMs(Member member) {
        NodeReport report = of(member);
        if (!member.up()
                || view.returning().contains(member.id())
                || (report != null && !report.health().ready())) {
            return COLD_MS;
        }
        long overdueMs = silenceMs(member.address()) - 2 * view.topology().usualReportPeriodMs();
        return Math.min(COLD_MS - 1, (report == null ? 0 : report.health().slownessMs()) + Math.max(0, overdueMs));
    }

    /** The newest from the member's current start, even if it came before this node was leading. */
    @Nullable
    NodeReport lastOf(Member member) {
        Received received = byAddress.get(member.address());
        return received != null && received.report().startId() == member.startId() ? received.report() : null;
    }

    /** Of the active members that are up and have reported, the lower of the middle two if there are two. 0 if there are none. */
    long median(ClusterView view, ToLongFunction<NodeReport> figure) {
        return median(view.topology().active(), figure);
    }

    long median(List<Member> members, ToLongFunction<NodeReport> figure) {
        long[] sorted = members.stream()
                .filter(Member::up)
                .map(this::of)
                .filter(Objects::nonNull)
                .mapToLong(figure)
                .sorted()
                .toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }

    /** Over all nodes, for each stream whose clocks are in doubt. */
    Collection<NodeReport.Tally> tallies(ClusterView view) {
        ClockDoubt doubt = new ClockDoubt(view);
        return view.members().stream()
                .filter(Member::up)
                .map(this::of)
                .filter(Objects::nonNull)
                .map(NodeReport::testimony)
                .filter(testimony -> testimony.asOf() >= doubt.lastJumpedTo())
                .flatMap(testimony -> testimony.tallies().stream())
                .filter(tally -> tally.streamId() < view.catalog().nextStreamId() && doubt.isOpen(tally.streamId()))
                .collect(Collectors.toMap(
                        NodeReport.Tally::streamId, tally -> tally, NodeReport.Tally::plus, TreeMap::new))
                .values();
    }

    /** What the shard's replicas last said of it. Some may have said nothing. */
    public List<NodeReport.ShardProgress> of(ShardId shard, List<Member> replicas) {
        return replicas.stream()
                .map(member -> progressOf(member, shard))
                .filter(Objects::nonNull)
                .toList();
    }

    /** The lag of the replica that is up and furthest on. */
    public OptionalLong lagMs(ShardId shard, ClusterView view) {
        return furthest(shard, view).stream()
                .mapToLong(NodeReport.ShardProgress::lagMs)
                .min();
    }

    /** What the replica that is up and furthest on last said. */
    public Optional<NodeReport.ShardProgress> furthest(ShardId shard, ClusterView view) {
        return standings(shard, view).stream().findFirst();
    }
}
