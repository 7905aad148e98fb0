package dev.millrace.cluster.view;

import dev.millrace.engine.time.rules.Level5;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Judges whether the working nodes are enough to survive the loss of one. */
public final class Redundancy {
    private static final int MOST_NAMED = 10;
    private static final int MOST_VOTERS = 5;

    private Redundancy() {}

    /** How many replicas a shard should have. */
    public static int copies(ClusterView view) {
        return Math.min(ClusterView.COPIES, view.topology().active().size());
    }

    /** How many of a shard's replicas must have something before it counts as safe. */
    public static int holdersNeeded(ClusterView view) {
        return Math.min(2, copies(view));
    }

    /** How many nodes should vote. */
    public static int voters(ClusterView view) {
        int nodes = view.topology().active().size();
        return nodes >= MOST_VOTERS && !view.topology().racks().areTooFewFor(MOST_VOTERS)
                ? MOST_VOTERS
                : Math.min(nodes, 3);
    }

    /** Null if the cluster can do without the member. */
    public static @Nullable String obstacleToDraining(Member member, ClusterView view) {
        if (!member.isActive()) {
            return null;
        }
        List<Member> left = working(view, other -> other.id() != member.id());
        if (view.follows(Level5.ONE_OF_TWO_NODES_CAN_BE_DRAINED)
                && view.topology().active().size() == 2
                && left.size() == 1) {
            // Two nodes have no fault tolerance to end, and only while both run can one give up its vote.
            return null;
        }
        String refusal = "draining " + member.address() + " would end fault tolerance: ";
        if (left.size() < ClusterView.COPIES) {
            return refusal + "that needs " + ClusterView.COPIES + " working nodes, and " + left.size()
                    + " would be left; add a node first";
        }
        if (Racks.count(left) < ClusterView.COPIES && Racks.count(working(view, other -> true)) >= ClusterView.COPIES) {
            return refusal + "it is the last working node of one of " + ClusterView.COPIES
                    + " racks; add a node to that rack or a new one first";
        }
        return null;
    }

    /** A cluster that was founded small, and has all its nodes, has none. */
    public static List<String> problems(ClusterView view) {
        List<String> problems = new ArrayList<>();
        List<String> down = view.topology().active().stream()
                .filter(member -> !member.up())
                .map(Member::address)
                .toList();
        if (!down.isEmpty()) {
            problems.add("Redundancy is reduced while these nodes are down: " + some(down)
                    + ". Restart them, or declare them lost.");
        }
        int working = working(view, member -> true).size();
        long known =
                view.members().stream().filter(member -> !member.isReserve()).count();
        if (working < Math.min(ClusterView.COPIES, known)) {
            problems.add("There is no fault tolerance: the working nodes are " + working + " of " + known
                    + ", and it takes " + ClusterView.COPIES + ". Bring a node back, or add one.");
        }
        if (view.topology().active().size() >= MOST_VOTERS && voters(view) < MOST_VOTERS) {
            problems.add(
                    "Only three nodes vote, since five would give one rack most votes. So a voter that restarts while another is down"
                            + " stops the cluster. Add a node to one of the small racks.");
        }
        List<String> ungrouped = Racks.yetToBeGrouped(view);
        if (!ungrouped.isEmpty()) {
            problems.add("These nodes share a host, but count as failing apart until their next start: "
                    + some(ungrouped) + ". Restart them one at a time.");
        }
        return problems;
    }

    /** What to do about something that no running node has, while some of these members are silent. Null if none is. */
    public static @Nullable String adviceOnSilent(List<Member> members, ClusterView view) {
        List<String> silent = members.stream()
                .filter(member -> !member.up() && !member.isReserve() && !view.isWrittenOff(member))
                .map(Member::address)
                .toList();
        return silent.isEmpty()
                ? null
                : "Copies may be on " + some(silent)
                        + ". Bring those back, or if they are gone for good, declare them lost and then accept the loss";
    }

    private static String some(List<String> addresses) {
        return String.join(", ", addresses.subList(0, Math.min(addresses.size(), MOST_NAMED)))
                + (addresses.size() > MOST_NAMED ? " and others" : "");
    }

    private static List<Member> working(ClusterView view, Predicate<Member> counts) {
        return view.topology().active().stream()
                .filter(Member::up)
                .filter(counts)
                .toList();
    }
}
