package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The leader's one verdict on a node: it is <em>degraded</em> while it is down, is starting, or is much slower than
 * most. Others then do whatever they can in its place. Nodes are compared with each other, so load alone degrades none.
 */
final class NodeHealth {
    private static final long SLOWER_BY_MS = 20;

    /** A sound node may take this many times as long as most do. */
    private static final int TIMES_USUAL = 3;

    /** Healthy replicas do not all close a window at once, and so may be almost this far apart. */
    private static final long TRAILING_BY_MS = 400;

    private static final long DEGRADED_AFTER_MS = 800;
    private static final long PROBATION_MS = 10_000;

    /** A node is warm when it first says that it is ready, and has only its newest checkpoint to save. */
    private static final long SETTLING_MS = 2000;

    /** Its warm-up fills its cores. It is degraded meanwhile in any case, and to call it slow would move its shards. */
    private static final long WARMING_UP_MS = 30_000;

    /** Moving shards costs far more than moving the other duties, so as a rule it waits until a node has been slow for this long. */
    private static final long LASTING_MS = 4000;

    /** With no shards a node cannot be seen to trail, so it is tried again: each time after twice as long. */
    private static final long FIRST_REST_MS = 60_000;

    private static final long LONGEST_REST_MS = 3_600_000;

    /** The others must have room for what the slow ones leave. */
    private static final int NODES_PER_SLOW_ONE = 3;

    /** A longer gap between two reviews says nothing about the time in it. */
    private static final long LONGEST_STEP_MS = 300;

    private static final class Standing {
        int incarnation;
        long startedAt;
        boolean hasBeenReady;
        long slowMs;
        long slowUntil;
        long returningUntil;
        long restsUntil;
        long nextRestMs = FIRST_REST_MS;
    }

    private final ClusterView view;
    private final Reports reports;

    /** Never iterated. */
    private final Map<Integer, Standing> byMember = new HashMap<>();

    private long reviewedAt;

    NodeHealth(ClusterView view, Reports reports) {
        this.view = view;
        this.reports = reports;
    }

    /** Whether it is degraded, and has been slow for long enough that its shards should move. */
    boolean isLastinglySlow(Member member) {
        Standing standing = byMember.get(member.id());
        return standing != null && view.time() < standing.restsUntil;
    }

    /** A new leader has no suspicions, and starts the probation again for those that the last one named. */
    void forget() {
        byMember.clear();
    }

    /** Call a few times a second. */
    void review(String leader, Consumer<Change> make) {
        long stepMs = Math.min(LONGEST_STEP_MS, view.time() - reviewedAt);
        reviewedAt = view.time();
        List<Member> active = view.topology().active();
        Map<Integer, Long> excessMs = excessOverMostMs();
        Set<Integer> plainlySlow = slowerBy(PeerHealth.STUCK_MS, excessMs);
        long scatterMs = TIMES_USUAL * reports.median(view, NodeHealth::slownessMs);
        view.lanes().stream()
                .flatMap(ShardId::allOf)
                .forEach(shard -> addTrailingReplicas(shard, scatterMs, plainlySlow));
        Set<Integer> slow = slowerBy(SLOWER_BY_MS, excessMs);
        slow.addAll(plainlySlow);
        for (Member member : active) {
            Standing standing = standingOf(member);
            noteReturn(member, standing);
            boolean isWarmingUp = !standing.hasBeenReady && view.time() - standing.startedAt < WARMING_UP_MS;
            boolean isSlow = slow.contains(member.id()) && !isWarmingUp;
            standing.slowMs = Math.max(0, Math.min(LASTING_MS, standing.slowMs + (isSlow ? stepMs : -stepMs)));
            // Less than plain slowness may be a run of hiccups, so it must outlast the samples that first showed it.
            long afterMs = plainlySlow.contains(member.id()) ? DEGRADED_AFTER_MS : 2 * DEGRADED_AFTER_MS;
            if (isSlow
                    && standing.slowMs >= afterMs
                    && (isHeldSlow(member) || makeRoom(member.address().equals(leader)))) {
                holdSlow(standing, leavesAShardNoRace(member));
            }
        }
        List<Integer> heldSlow = idsOf(this::isHeldSlow);
        if (!heldSlow.equals(view.slow())) {
            make.accept(new Change.SlowChanged(heldSlow));
        }
        List<Integer> returning = idsOf(member -> view.time() < standingOf(member).returningUntil);
        if (!returning.equals(view.returning())) {
            make.accept(new Change.ReturningChanged(returning));
        }
    }

    /**
     * Whether one more may be called slow. If need be, it ends the probation of one that has recovered. The leader takes no voter's place,
     * or a lead that slows whoever has it would go back and forth.
     */
    private boolean makeRoom(boolean isForLeader) {
        List<Member> active = view.topology().active();
        List<Member> held = active.stream().filter(this::isHeldSlow).toList();
        int excess = held.size() + 1 - active.size() / NODES_PER_SLOW_ONE;
        List<Standing> recovered = held.stream()
                .filter(member -> !isLastinglySlow(member)
                        && !(isForLeader && view.voters().contains(member.address())))
                .map(this::standingOf)
                .filter(standing -> standing.slowMs == 0)
                .sorted(Comparator.comparingLong(standing -> standing.slowUntil))
                .toList();
        if (recovered.size() < excess) {
            return false;
        }
        recovered.stream().limit(Math.max(0, excess)).forEach(standing -> standing.slowUntil = 0);
        return true;
    }

    private List<Integer> idsOf(Predicate<Member> chosen) {
        return view.topology().active().stream().filter(chosen).map(Member::id).toList();
    }

    private Standing standingOf(Member member) {
        return byMember.computeIfAbsent(member.id(), unused -> {
            Standing standing = new Standing();
            standing.incarnation = member.incarnation();
            standing.startedAt = view.time();
            standing.returningUntil = view.returning().contains(member.id()) ? view.time() + SETTLING_MS : 0;
            standing.slowUntil = view.slow().contains(member.id()) ? view.time() + PROBATION_MS : 0;
            return standing;
        });
    }

    private void noteReturn(Member member, Standing standing) {
        boolean isBack = member.incarnation() != standing.incarnation;
        standing.incarnation = member.incarnation();
        standing.startedAt = isBack ? view.time() : standing.startedAt;
        standing.hasBeenReady = member.up() && !isBack && (standing.hasBeenReady || isReady(member));
        if (!standing.hasBeenReady && (isBack || !member.up() || reports.of(member) != null)) {
            standing.returningUntil = view.time() + SETTLING_MS;
        }
    }

    private boolean isReady(Member member) {
        NodeReport report = reports.of(member);
        return report != null && report.health().ready();
    }

    private boolean isHeldSlow(Member member) {
        return view.time() < standingOf(member).slowUntil;
    }

    /**
     * The quickest replica answers, so one slow one costs nothing. With a second, every pause of the last one's host delays results. Shards that
     * are late in any case have no time to give checkpoints.
     */
    private boolean leavesAShardNoRace(Member slow) {
        return view.topology().isSpacious()
                && view.shardsLateMs() == 0
                && IntStream.range(0, ClusterView.PARTITIONS)
                        .mapToObj(view::replicaMembers)
                        .filter(replicas -> replicas.size() == ClusterView.COPIES && replicas.contains(slow))
                        .flatMap(List::stream)
                        .anyMatch(other -> other.id() != slow.id() && view.isSlow(other));
    }

    private void holdSlow(Standing standing, boolean losesShardsAtOnce) {
        if ((losesShardsAtOnce || standing.slowMs == LASTING_MS) && view.time() >= standing.restsUntil) {
            standing.restsUntil = view.time() + standing.nextRestMs;
            standing.nextRestMs = Math.min(LONGEST_REST_MS, 2 * standing.nextRestMs);
        }
        standing.slowUntil = Math.max(standing.restsUntil, view.time() + PROBATION_MS);
    }

    private static Set<Integer> slowerBy(long leastMs, Map<Integer, Long> excessMs) {
        Set<Integer> slow = new HashSet<>(excessMs.keySet());
        slow.removeIf(id -> excessMs.getOrDefault(id, 0L) <= leastMs);
        return slow;
    }

    private static long slownessMs(NodeReport report) {
        return report.health().slownessMs();
    }

    /** In a large cluster most nodes are idle, so one that has shards must also be slower than most that have them. */
    private Map<Integer, Long> excessOverMostMs() {
        Topology topology = view.topology();
        long usualMs = reports.median(view, NodeHealth::slownessMs);
        long usualForOwnersMs = Math.max(
                usualMs,
                reports.median(
                        topology.active().stream().filter(topology::isOwner).toList(), NodeHealth::slownessMs));
        Map<Integer, Long> excessMs = new HashMap<>();
        for (Member member : topology.active()) {
            long limitMs = TIMES_USUAL * (topology.isOwner(member) ? usualForOwnersMs : usualMs);
            NodeReport report = reports.of(member);
            if (member.up() && report != null) {
                excessMs.put(member.id(), slownessMs(report) - limitMs);
            }
        }
        return excessMs;
    }

    /**
     * Replicas of a shard do the same work, so one that trails the best is short of CPU, whatever the load is.
     *
     * @param scatterMs how far apart their input may reach sound nodes, which is far where all links have queues
     */
    private void addTrailingReplicas(ShardId shard, long scatterMs, Set<Integer> slow) {
        // One that is being added, and so is last, or is still starting, is behind through no fault of its own.
        List<Member> replicas = view.replicaMembers(shard.partition()).stream()
                .limit(ClusterView.COPIES)
                .filter(member ->
                        member.up() && reports.progressOf(member, shard) != null && standingOf(member).hasBeenReady)
                .toList();
        // A shard lags by a whole epoch from the moment that one ends.
        ToLongFunction<Member> overdueMs = member -> Math.max(
                0,
                Objects.requireNonNull(reports.progressOf(member, shard)).lagMs()
                        - shard.lane().epochMs());
        long bestMs = replicas.stream().mapToLong(overdueMs).min().orElse(0);
        replicas.stream()
                .filter(member -> overdueMs.applyAsLong(member) > 2 * bestMs + TRAILING_BY_MS + scatterMs)
                .forEach(member -> slow.add(member.id()));
    }
}
