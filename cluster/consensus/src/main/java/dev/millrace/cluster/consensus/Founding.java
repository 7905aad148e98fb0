package dev.millrace.cluster.consensus;

import static java.util.function.Predicate.not;

import dev.millrace.cluster.runtime.Urgent;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.wire.Appended;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a node that knows of no cluster should found one. Only the first founder does, once every node that it
 * was told of has an empty disk, has listened for an existing cluster and has heard of none. The founders must also give the same list.
 * A silent node is waited for, since the founders may have lost their disks, and it may hold all that is left.
 *
 * <p>Founders that have all lost their disks look just like new ones. So unless it may found unasked, the first also needs an operator's
 * {@link Order}. That is carried out or refused at once, and so cannot wait for a later loss.
 */
final class Founding {
    static final String RESERVED =
            "has part of a restore. If that has ended, run it again, or start the nodes with empty folders";

    private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
    private static final String ADVICE = "To found a new one, run 'millrace init --url URL' once, with any node's URL."
            + " If there was one, mount or restore the data folders, or start its other nodes";

    /** Release 0.4.0 sends no number, and passes over one. */
    record Order(@Appended @Nullable ProducerNumber number) implements Urgent {}

    /** With no obstacle, the sender founds the cluster, or has done so under that number. */
    record Answer(@Nullable String obstacle) implements Urgent {}

    private final String self;
    private final boolean awaitsOrder;
    private final Peers peers;
    private final List<String> founders;
    private final List<String> contacts;
    private final Set<String> agreeing = new HashSet<>();
    private final Set<String> heard = new HashSet<>();
    private @Nullable Reservation reservation;
    private boolean warned;
    private boolean hasAskedForOrder;

    /** A node whose disk shows traces of a cluster takes part in no founding. {@code contacts} are those of the list that it greets. */
    Founding(
            String self,
            Peers peers,
            List<String> join,
            List<String> contacts,
            boolean hasBlankDisk,
            boolean awaitsOrder) {
        this.awaitsOrder = awaitsOrder;
        this.contacts = contacts;
        this.self = self;
        this.peers = peers;
        founders = hasBlankDisk ? foundersOf(self, join.stream().distinct().toList()) : List.of();
    }

    List<String> founders() {
        return founders;
    }

    @Nullable
    Reservation reservation() {
        return reservation;
    }

    /** A reserved node takes part in no founding but the restore's. */
    void reserve(@Nullable Reservation made) {
        reservation = made;
    }

    boolean mayJoin(ClusterKnowledge cluster) {
        return reservation == null || reservation.clusterId() == cluster.clusterId();
    }

    /** Whether its cluster may have been founded with no word from an operator, and so by mistake. */
    boolean needsNoOrder() {
        return !awaitsOrder && reservation == null;
    }

    boolean isFounder() {
        return founders.contains(self);
    }

    void hear(String from, RaftGreeting greeting) {
        heard.add(from);
        if (greeting.runsAlone()) {
            agreeing.remove(from);
            warnOfRefusal(from);
        } else if (greeting.standing() != null || !agrees(from, greeting.founders())) {
            agreeing.remove(from);
            warnOfOtherList(from, greeting);
        } else if (greeting.hasListened() && greeting.yourStart() == peers.ownStart()) {
            agreeing.add(from);
        }
    }

    boolean isDue() {
        return !awaitsOrder && isPossible();
    }

    /** Why an order cannot be carried out now, or null. */
    @Nullable
    String obstacle() {
        if (isPossible()) {
            return null;
        } else if (reservation != null) {
            return self + " " + RESERVED;
        } else if (founders.indexOf(self) != 0) {
            return self + " cannot found a cluster. Give every node an empty folder and the same --join list";
        }
        List<String> awaited = contacts.stream().filter(not(agreeing::contains)).toList();
        return awaited.isEmpty()
                ? self + " has only just started"
                : self + " has yet to hear from " + awaited
                        + " that they run with an empty folder and the same --join list";
    }

    /** Says once in the log what this node waits for, when a cluster that counted on it would have greeted it. */
    void askForOrder() {
        if (awaitsOrder && !hasAskedForOrder && !founders.isEmpty() && peers.hasListened()) {
            hasAskedForOrder = true;
            LOG.warn("This node has an empty folder, and knows of no cluster. {}", ADVICE);
        }
    }

    /** What a node waits for: an order, or those that have been silent since it started. */
    @Nullable
    String problem() {
        if (reservation != null) {
            return "this node " + RESERVED;
        }
        List<String> awaited = contacts.stream().filter(not(heard::contains)).toList();
        if (isFounder() && peers.hasListened() && !awaited.isEmpty()) {
            return "this node has an empty folder, and waits to hear from " + awaited + " whether a cluster exists."
                    + " A new one can be founded once every node in --join runs with an empty folder and the same list"
                    + (awaitsOrder ? ". " + ADVICE : "");
        }
        return awaitsOrder && !founders.isEmpty()
                ? "this node has an empty folder, and knows of no cluster. " + ADVICE
                : null;
    }

    private boolean isPossible() {
        return reservation == null
                && founders.indexOf(self) == 0
                && peers.hasListened()
                && agreeing.containsAll(contacts);
    }

    /** A node whose disk shows traces of a cluster names no founders. */
    private boolean agrees(String from, List<String> theirFounders) {
        return founders.contains(from) ? theirFounders.equals(founders) : !theirFounders.isEmpty();
    }

    private void warnOfRefusal(String from) {
        if (!warned) {
            warned = true;
            LOG.error("{} runs alone. Restart it with --join {},{} and this node will join it", from, from, self);
        }
    }

    private void warnOfOtherList(String from, RaftGreeting greeting) {
        if (!warned
                && !greeting.founders().isEmpty()
                && greeting.standing() == null
                && isFounder()
                && founders.contains(from)) {
            warned = true;
            LOG.warn(
                    "No cluster can be founded: {} expects the founders {}, and this node {}",
                    from,
                    greeting.founders(),
                    founders);
        }
    }

    private static List<String> foundersOf(String self, List<String> join) {
        return switch (join.size()) {
            case 0 -> List.of(self);
            case 1, 2, 3 -> join;
            case 4 -> join.subList(0, 3);
            default -> join.subList(0, 5);
        };
    }
}
