package dev.millrace.cluster.consensus;

import java.util.List;

/** The nodes that an operator told this one of. They decide whose word it takes for which cluster it is in. */
record JoinList(String self, List<String> addresses) {
    private static final int MOST_CONTACTS = 16;

    /** Those that it greets. */
    List<String> contacts() {
        return addresses.stream()
                .filter(address -> !address.equals(self))
                .distinct()
                .limit(MOST_CONTACTS)
                .toList();
    }

    /**
     * Whether a node with an empty folder belongs to a cluster that an unlisted node tells it of. It may have lost its disk, or its host may
     * have been given to another cluster. What a node with no log knows of the voters may be very old.
     *
     * @param founders those with whom this node would found a cluster
     */
    boolean fits(ClusterKnowledge cluster, List<String> founders) {
        boolean hasSeat = cluster.latest().seatOf(self).isPresent();
        if (hasSeat && cluster.latest().mostVotersAre(voter -> voter.equals(self) || addresses.contains(voter))) {
            return true;
        }
        return !cluster.isHearsay() && (hasSeat ? !isForAnotherThan(cluster) : founders.equals(cluster.founders()));
    }

    private boolean isForAnotherThan(ClusterKnowledge cluster) {
        return addresses.contains(self)
                && !contacts().isEmpty()
                && contacts().stream()
                        .noneMatch(other -> cluster.founders().contains(other)
                                || cluster.latest().seatOf(other).isPresent());
    }
}
