package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Duties;
import dev.millrace.cluster.view.Member;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the nodes that stay slow while others are not, so that shards can move off them. Replicas of a shard do the same
 * work, so one that trails the best is short of CPU, whatever the load is. A new leader starts with no suspicions.
 */
final class Stragglers {
    /** Healthy replicas take turns, and so may be almost this far apart. */
    private static final long TRAILING_MS = 200;

    private static final long BACKLOGGED_MS = 100;

    private static final long STALL_MS = 8;
    private static final long STALLED_FOR_MS = 600;
    private static final long SPARED_FOR_MS = 10_000;

    /** How much longer a node must have been slow than not. */
    private static final long PATIENCE_MS = 3000;

    /** Here a slow replica is spared the front at once, so a move can wait out a node that is only compiling its code. */
    private static final long PATIENCE_WITH_FRONTS_MS = 10_000;

    /** With no shards a node cannot be seen to trail, so it is tried again: each time after twice as long. */
    private static final long FIRST_SHUN_MS = 60_000;

    private static final long LONGEST_SHUN_MS = 3_600_000;

    /** The others must have room for what the stragglers leave. */
    private static final int NODES_PER_STRAGGLER = 4;

    /** A longer gap between two reviews says nothing about the time in it. */
    private static final long LONGEST_STEP_MS = 400;

    private static final class Suspicion {
        long slowMs;
        long stalledMs;
        long sparedUntil;
        long shunnedUntil;
        long nextShunMs = FIRST_SHUN_MS;
    }

    private final ClusterView view;
    private final Reports reports;
    private final Map<Integer, Suspicion> byMember = new TreeMap<>();
    private long reviewedAt;

    Stragglers(ClusterView view, Reports reports) {
        this.view = view;
        this.reports = reports;
    }

    boolean includes(Member member) {
        Suspicion suspicion = byMember.get(member.id());
        return suspicion != null && view.time() < suspicion.shunnedUntil;
    }

    void review() {
        long stepMs = Math.min(LONGEST_STEP_MS, view.time() - reviewedAt);
        reviewedAt = view.time();
        Set<Integer> slow = new TreeSet<>();
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            addSlowReplicas(partition, slow);
        }
        Set<Integer> stalled = stalled();
        long patienceMs = view.roles().duties().areSharedOut() ? PATIENCE_WITH_FRONTS_MS : PATIENCE_MS;
        Stream.concat(slow.stream(), stalled.stream())
                .forEach(id -> byMember.computeIfAbsent(id, unused -> new Suspicion()));
        byMember.forEach((id, suspicion) -> {
            suspicion.slowMs =
                    Math.max(0, Math.min(patienceMs, suspicion.slowMs + (slow.contains(id) ? stepMs : -stepMs)));
            suspicion.stalledMs = stalled.contains(id) ? suspicion.stalledMs + stepMs : 0;
            if (suspicion.stalledMs >= STALLED_FOR_MS) {
                suspicion.sparedUntil = view.time() + SPARED_FOR_MS;
            }
            if (suspicion.slowMs == patienceMs && view.time() >= suspicion.shunnedUntil && hasRoomForAnother()) {
                suspicion.shunnedUntil = view.time() + suspicion.nextShunMs;
                suspicion.nextShunMs = Math.min(LONGEST_SHUN_MS, 2 * suspicion.nextShunMs);
            }
        });
    }

    /** The ids of those that are to be spared other duties too. That costs nothing, so it comes sooner than a move. */
    List<Integer> spared() {
        return view.roles().active().stream()
                .filter(member ->
                        byMember.containsKey(member.id()) && view.time() < byMember.get(member.id()).sparedUntil)
                .limit(view.roles().active().size() / NODES_PER_STRAGGLER)
                .map(Member::id)
                .toList();
    }

    /** Those whose timers run far later than most nodes'. */
    private Set<Integer> stalled() {
        List<Member> heard = view.roles().active().stream()
                .filter(member -> member.up() && reports.of(member) != null)
                .toList();
        ToLongFunction<Member> stallMs = member -> healthOf(member).strain().stallMs();
        long medianMs = heard.stream()
                .mapToLong(stallMs)
                .sorted()
                .skip(heard.size() / 2)
                .findFirst()
                .orElse(0);
        return heard.stream()
                .filter(member -> stallMs.applyAsLong(member) > 3 * medianMs + STALL_MS)
                .map(Member::id)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void addSlowReplicas(int partition, Set<Integer> slow) {
        // One that is being added is last, and is behind through no fault of its own.
        List<Member> replicas = view.replicaMembers(partition).stream()
                .limit(ClusterView.COPIES)
                .filter(member -> member.up() && reports.of(member) != null)
                .toList();
        boolean hasFronts = view.roles().duties().areSharedOut();
        // Those behind a front get their partials later, and have the backlogs because they are the ones to fold.
        long marginMs = TRAILING_MS + (hasFronts ? 2 * Duties.BACK_MAIL_MS : 0);
        addWorseThanBest(replicas, member -> healthOf(member).strain().overdueMs()[partition], marginMs, slow);
        if (hasFronts) {
            return;
        }
        addWorseThanBest(replicas, member -> healthOf(member).backlogMs(), BACKLOGGED_MS, slow);
    }

    private static void addWorseThanBest(
            List<Member> members, ToLongFunction<Member> delayMs, long marginMs, Set<Integer> slow) {
        long bestMs = members.stream().mapToLong(delayMs).min().orElse(0);
        members.stream()
                .filter(member -> delayMs.applyAsLong(member) > 2 * bestMs + marginMs)
                .forEach(member -> slow.add(member.id()));
    }

    private NodeReport.Health healthOf(Member member) {
        return Objects.requireNonNull(reports.of(member)).health();
    }

    private boolean hasRoomForAnother() {
        List<Member> active = view.roles().active();
        return active.stream().filter(this::includes).count() < active.size() / NODES_PER_STRAGGLER;
    }
}
