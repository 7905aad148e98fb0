package dev.millrace.cluster.consensus;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a node that knows of no cluster should found one. Only the first founder does, once every founder
 * has listened for an existing cluster, heard of none, and given the same list.
 */
final class Founding {
    private static final Logger LOG = LoggerFactory.getLogger(Founding.class);

    private final String self;
    private final Peers peers;
    private final List<String> founders;
    private final Set<String> agreeing = new HashSet<>();
    private boolean warned;

    /** A node whose disk shows traces of a cluster takes part in no founding. */
    Founding(String self, Peers peers, List<String> join, boolean hasBlankDisk) {
        this.self = self;
        this.peers = peers;
        founders = hasBlankDisk ? foundersOf(self, join.stream().distinct().toList()) : List.of();
        agreeing.add(self);
    }

    List<String> founders() {
        return founders;
    }

    boolean isFounder() {
        return founders.contains(self);
    }

    void hear(String from, RaftGreeting greeting) {
        if (greeting.runsAlone()) {
            agreeing.remove(from);
            warnOfRefusal(from);
        } else if (greeting.standing() != null || !greeting.founders().equals(founders)) {
            agreeing.remove(from);
            warnOfOtherList(from, greeting);
        } else if (greeting.hasListened() && greeting.yourStart() == peers.ownStart()) {
            agreeing.add(from);
        }
    }

    boolean isDue() {
        return founders.indexOf(self) == 0 && peers.hasListened() && agreeing.containsAll(founders);
    }

    private void warnOfRefusal(String from) {
        if (!warned) {
            warned = true;
            LOG.error("{} runs alone. Restart it with --join {},{} and this node will join it", from, from, self);
        }
    }

    private void warnOfOtherList(String from, RaftGreeting greeting) {
        if (!warned && greeting.standing() == null && isFounder() && founders.contains(from)) {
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
