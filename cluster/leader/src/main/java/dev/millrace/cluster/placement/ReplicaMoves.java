package dev.millrace.cluster.placement;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Redundancy;
import dev.millrace.cluster.view.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves a partition in two steps: a replica is added, and once it has caught up and saved its state, the worst of the others is removed.
 * That takes two that hold the shards, so another is added whenever too few are left.
 */
final class ReplicaMoves {
    /** Each copies a checkpoint and results, and the next reports must be able to show what it did. */
    private static final int MOST_FORKS_MOVING_FOR_LOAD = 4;

    /** Replicas do the same work, so one that is this far behind the best is on a node with a backlog. */
    private static final long TRAILING_MS = 5000;

    private final ClusterView view;
    private final Evidence evidence;
    private final NodeLoads loads;
    private final Comparator<Member> warmestFirst;
    private final Headroom headroom;
    private final Set<String> awaitingRoom = new TreeSet<>();
    private final List<Change.ReplicasChanged> steps = new ArrayList<>();

    ReplicaMoves(ClusterView view, Evidence evidence, Predicate<Member> evicted, Backlogs backlogs) {
        this.view = view;
        this.evidence = evidence;
        loads = new NodeLoads(view);
        warmestFirst =
                Comparator.comparing(this::isStarting).thenComparing(loads).thenComparing(evidence.quickestFirst());
        headroom = new Headroom(view, evidence);
        view.members().stream().filter(evicted).forEach(member -> loads.add(member, NodeLoads.AVOIDED));
        view.members().stream().filter(backlogs::includes).forEach(member -> loads.add(member, NodeLoads.BACKLOGGED));
    }

    /** At most one step for each partition. Call it once, before {@link #ofForks}. */
    List<Change.ReplicasChanged> ofFoundingShards() {
        Map<Integer, List<ShardId>> byPartition =
                view.shards().stream().collect(Collectors.groupingBy(ShardId::partition));
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            step(partition, Objects.requireNonNull(byPartition.get(partition)), NodeLoads.REPLICA, true);
        }
        return List.copyOf(steps);
    }

    List<Change.ReplicasChanged> ofForks(Predicate<Member> lacksRoom) {
        steps.clear();
        List<Fork> working = view.shardMap().workingForks();
        loads.addForks(view, working);
        view.topology().active().stream().filter(lacksRoom).forEach(member -> loads.add(member, NodeLoads.LACKS_ROOM));
        working.stream()
                .filter(fork -> view.backfills().of(fork.shard()) == null)
                .flatMap(this::trailingReplicas)
                .distinct()
                .forEach(member -> loads.add(member, NodeLoads.BACKLOGGED));
        long moving = working.stream()
                .filter(fork -> view.replicas(fork.shard().partition()).size() > Redundancy.copies(view))
                .count();
        Set<Fork> weighty = new HashSet<>(working);
        for (Fork fork : view.shardMap().forks()) {
            boolean works = weighty.contains(fork);
            boolean forLoad = works
                    && moving + steps.size() < MOST_FORKS_MOVING_FOR_LOAD
                    && view.shardMap().stageOf(fork) == Fork.Stage.ESTABLISHED;
            step(fork.shard().partition(), List.of(fork.shard()), works ? NodeLoads.REPLICA : 0, forLoad);
        }
        return steps;
    }

    /** The addresses of the nodes that some replica should leave, and could if another had room. Call it last. */
    List<String> awaitingRoom() {
        return List.copyOf(awaitingRoom);
    }

    /** One that is being added is last, and is behind through no fault of its own. */
    private Stream<Member> trailingReplicas(Fork fork) {
        List<NodeReport.ShardProgress> standings = evidence.standings(fork.shard(), view);
        return view.replicaMembers(fork.shard().partition()).stream()
                .limit(ClusterView.COPIES)
                .filter(member -> {
                    NodeReport.ShardProgress own = member.up() ? evidence.progressOf(member, fork.shard()) : null;
                    return own != null
                            && own.savedThrough() > 0
                            && own.lagMs() > standings.get(0).lagMs() + TRAILING_MS;
                });
    }

    /** Changes the loads to what they will be when the step, and the removal that follows an addition, are done. */
    private void step(int partition, List<ShardId> shards, int weight, boolean forLoad) {
        List<Member> before = view.replicaMembers(partition);
        List<Member> after;
        if (before.size() < Redundancy.copies(view)) {
            after = fill(view, before, loads, weight);
        } else if (before.size() == Redundancy.copies(view)) {
            after = exchange(partition, before, weight, forLoad);
        } else if (before.stream().filter(member -> !isGone(member)).count() < Redundancy.holdersNeeded(view)) {
            after = fillTo(before.size() + 1, view, before, loads, weight);
        } else {
            after = removeIfSafe(before, shards, weight);
        }
        if (!after.equals(before)) {
            after.stream()
                    .filter(member -> !before.contains(member))
                    .forEach(member -> headroom.add(member, partition));
            steps.add(new Change.ReplicasChanged(
                    partition, after.stream().map(Member::id).toList()));
        }
    }

    static List<Member> fill(ClusterView view, List<Member> replicas, NodeLoads loads, int weight) {
        return fillTo(Redundancy.copies(view), view, replicas, loads, weight);
    }

    private static List<Member> fillTo(int size, ClusterView view, List<Member> replicas, NodeLoads loads, int weight) {
        List<Member> next = new ArrayList<>(replicas);
        while (next.size() < size) {
            Member added = Candidates.best(view, next, next, loads);
            if (added == null) {
                break;
            }
            next.add(added);
            loads.add(added, weight);
        }
        return next;
    }

    /** One that is gone leaves before one that is draining, which may be among the few that hold the shards. */
    private List<Member> removeIfSafe(List<Member> replicas, List<ShardId> shards, int weight) {
        Member leaving = replicas.stream()
                .filter(this::isGone)
                .findFirst()
                .orElseGet(() -> Candidates.worst(replicas, evidence, loads));
        List<Member> next = new ArrayList<>(replicas);
        next.remove(leaving);
        loads.add(leaving, -weight);
        long holding = next.stream().filter(member -> holds(member, shards)).count();
        boolean safe = holding >= Redundancy.holdersNeeded(view);
        return safe && (Candidates.isUnfit(leaving, evidence) || holding == next.size()) ? next : replicas;
    }

    private List<Member> exchange(int partition, List<Member> replicas, int weight, boolean forLoad) {
        if (replicas.isEmpty()) {
            return replicas;
        }
        Member leaving = Candidates.worst(replicas, evidence, loads);
        if (!Candidates.needsMending(leaving, replicas, evidence) && loads.of(leaving) < 2 * NodeLoads.REPLICA) {
            return replicas;
        }
        if (!forLoad
                && !Candidates.isUnfit(leaving, evidence)
                && !view.topology().racks().wouldLose(replicas)) {
            return replicas;
        }
        List<Member> next = new ArrayList<>(replicas);
        next.remove(leaving);
        Member added = Candidates.best(
                view, next, headroom.unableToReplace(leaving, partition), isStarting(leaving) ? loads : warmestFirst);
        if (added == null
                && Candidates.isUnfit(leaving, evidence)
                && Candidates.best(view, next, replicas, loads) != null) {
            awaitingRoom.add(leaving.address());
        }
        // Only to mend a shard is its work handed to a node that is still warming up, or to one that is slow.
        boolean isTooSoon = added != null
                && ((isStarting(added) && !isStarting(leaving))
                        || (view.isDegraded(added) && !view.isDegraded(leaving)))
                && !Candidates.isUnfit(leaving, evidence);
        if (added == null
                || isTooSoon
                || !Candidates.isBetter(
                        added, leaving, next, evidence, loads.of(leaving) - loads.of(added) >= 2 * NodeLoads.REPLICA)) {
            return replicas;
        }
        // The newcomer asks for a checkpoint in this order, and the one that leaves may be slow.
        next.add(leaving);
        next.add(added);
        loads.add(added, weight);
        loads.add(leaving, -weight);
        return next;
    }

    private boolean isStarting(Member member) {
        return view.returning().contains(member.id());
    }

    /** It is down, and no longer expected back. */
    private boolean isGone(Member member) {
        return !member.up() && Candidates.isUnfit(member, evidence);
    }

    /** Whether it could carry the shards on by itself, from its disk too. */
    private boolean holds(Member member, List<ShardId> shards) {
        return member.up()
                && shards.stream().allMatch(shard -> {
                    NodeReport.ShardProgress progress = evidence.progressOf(member, shard);
                    return progress != null && progress.isCaughtUp(view.cutOf(progress.shard()));
                });
    }
}
