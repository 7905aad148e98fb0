package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes are replicas of each partition, and which are voters. A shard moves in two steps: a replica is
 * added, and once it has caught up and saved its state, the worst of the others is removed.
 */
public final class Staffing {
    /** Longer than a restart, after which a node catches up faster than a new one could. */
    private static final long REPLACE_AFTER_MS = 20_000;

    private static final int MOST_VOTERS = 5;

    /** A replica counts twice, so that in a small cluster being a voter only breaks ties. */
    private static final int REPLICA_LOAD = 2;

    /** More than any number of replicas, so that every other node is preferred to a straggler. */
    private static final int STRAGGLER_LOAD = 100;

    /** With this many nodes, every replica can have one to itself that is not a voter. */
    private static final int ROOMY_NODES = ClusterView.PARTITIONS * ClusterView.COPIES + MOST_VOTERS;

    private final ClusterView view;
    private final Reports reports;
    private final Stragglers stragglers;

    Staffing(ClusterView view, Reports reports) {
        this.view = view;
        this.reports = reports;
        stragglers = new Stragglers(view, reports);
    }

    /** Call a few times a second. */
    void review(Consumer<Decision> decide) {
        stragglers.review();
        if (!stragglers.spared().equals(view.stragglers())) {
            decide.accept(new Decision.Make(new Change.StragglersChanged(stragglers.spared())));
        }
    }

    /** At most one step for each partition. */
    List<Change.ReplicasChanged> nextSteps() {
        int[] loads = new int[view.members().size()];
        int voterLoad = view.roles().active().size() >= ROOMY_NODES ? REPLICA_LOAD : 1;
        for (Member member : view.members()) {
            loads[member.id()] = (view.voters().contains(member.address()) ? voterLoad : 0)
                    + (stragglers.includes(member) ? STRAGGLER_LOAD : 0);
        }
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            view.replicas(partition).forEach(id -> loads[id] += REPLICA_LOAD);
        }
        List<Change.ReplicasChanged> steps = new ArrayList<>();
        for (int partition = 0; partition < ClusterView.PARTITIONS; partition++) {
            List<Member> before = view.replicaMembers(partition);
            List<Member> after = nextReplicas(partition, before, loads);
            if (!after.equals(before)) {
                steps.add(new Change.ReplicasChanged(
                        partition, after.stream().map(Member::id).toList()));
            }
        }
        return steps;
    }

    /** Whether every partition and the vote have their full number of nodes, and none is about to move. */
    boolean isSettled() {
        return nextSteps().isEmpty()
                && IntStream.range(0, ClusterView.PARTITIONS)
                        .allMatch(partition -> view.replicas(partition).size() == copies())
                && Set.copyOf(wantedVoters(view.voters())).equals(Set.copyOf(view.voters()));
    }

    /** Changes the loads to what they will be when the step, and the removal that follows an addition, are done. */
    private List<Member> nextReplicas(int partition, List<Member> replicas, int[] loads) {
        List<Member> next = new ArrayList<>(replicas);
        Comparator<Member> byLoad = Comparator.comparingInt(member -> loads[member.id()]);
        if (replicas.size() > copies()) {
            Member leaving = worst(replicas, byLoad);
            next.remove(leaving);
            loads[leaving.id()] -= REPLICA_LOAD;
            boolean safe =
                    next.stream().filter(member -> holds(member, partition)).count() >= Math.min(2, copies());
            boolean full = isUnfit(leaving) || next.stream().allMatch(member -> holds(member, partition));
            return safe && full ? next : replicas;
        }
        while (next.size() < copies()) {
            Member added = best(next, next, byLoad);
            if (added == null) {
                return next;
            }
            next.add(added);
            loads[added.id()] += REPLICA_LOAD;
        }
        if (next.size() == replicas.size() && !replicas.isEmpty()) {
            Member leaving = worst(replicas, byLoad);
            List<Member> staying =
                    replicas.stream().filter(member -> !member.equals(leaving)).toList();
            Member added = best(staying, replicas, byLoad);
            if (added != null
                    && isBetter(added, leaving, staying, loads[leaving.id()] - loads[added.id()] >= 2 * REPLICA_LOAD)) {
                // The newcomer asks for a checkpoint in this order, and the one that leaves may be slow.
                next.remove(leaving);
                next.add(leaving);
                next.add(added);
                loads[added.id()] += REPLICA_LOAD;
                loads[leaving.id()] -= REPLICA_LOAD;
            }
        }
        return next;
    }

    List<String> wantedVoters(List<String> voters) {
        Comparator<Member> ownersLast = Comparator.comparing(view.roles()::isOwner);
        List<Member> members =
                voters.stream().map(view::member).filter(Objects::nonNull).toList();
        // A founder that has yet to join keeps its place for as long as a dead voter would.
        List<String> awaited = voters.stream()
                .filter(voter -> view.member(voter) == null)
                .filter(voter ->
                        reports.silenceMs(voter) <= REPLACE_AFTER_MS || best(members, members, ownersLast) == null)
                .toList();
        if (!awaited.isEmpty()) {
            return voters;
        }
        int nodes = view.roles().active().size();
        int count = nodes >= MOST_VOTERS ? MOST_VOTERS : Math.min(nodes, 3);

        List<Member> next = new ArrayList<>(members);
        while (next.size() > count) {
            next.remove(worst(next, ownersLast));
        }
        Member leaving = next.size() == count && count > 0 ? worst(next, ownersLast) : null;
        next.remove(leaving);
        Member added = best(next, members, ownersLast);
        if (leaving != null) {
            next.add(added != null && isBetter(added, leaving, next, false) ? added : leaving);
        }
        for (; added != null && next.size() < count; added = best(next, next, ownersLast)) {
            next.add(added);
        }
        return next.isEmpty() ? voters : next.stream().map(Member::address).toList();
    }

    private int copies() {
        return Math.min(ClusterView.COPIES, view.roles().active().size());
    }

    private boolean isBetter(Member added, Member leaving, List<Member> staying, boolean muchLessLoaded) {
        long gain = rackmates(leaving, staying) - rackmates(added, staying);
        return isUnfit(leaving) || gain > 0 || (gain == 0 && muchLessLoaded);
    }

    private @Nullable Member best(List<Member> beside, List<Member> excluded, Comparator<Member> byLoad) {
        return view.roles().active().stream()
                .filter(member -> member.up() && !excluded.contains(member))
                .min(Comparator.<Member>comparingLong(member -> rackmates(member, beside))
                        .thenComparing(byLoad))
                .orElse(null);
    }

    /** Of equals it takes the first, so that a newcomer is not the one to go. */
    private Member worst(List<Member> group, Comparator<Member> byLoad) {
        return Collections.max(
                group,
                Comparator.<Member, Boolean>comparing(this::isUnfit)
                        .thenComparingLong(member -> rackmates(member, group))
                        .thenComparing(byLoad));
    }

    private boolean isUnfit(Member member) {
        return !member.isActive() || reports.silenceMs(member.address()) > REPLACE_AFTER_MS;
    }

    /** Whether it could carry the partition on by itself, from its disk too. */
    private boolean holds(Member member, int partition) {
        return member.up()
                && view.shards().stream()
                        .filter(shard -> shard.partition() == partition)
                        .allMatch(shard -> reports.of(shard, List.of(member)).stream()
                                .anyMatch(progress ->
                                        progress.isCaughtUp(view.cut().time())));
    }

    private static long rackmates(Member member, List<Member> group) {
        return group.stream()
                .filter(other -> other.id() != member.id() && other.rack().equals(member.rack()))
                .count();
    }
}
