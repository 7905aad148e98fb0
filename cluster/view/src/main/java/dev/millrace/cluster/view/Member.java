package dev.millrace.cluster.view;

/**
 * A node of the cluster. Its address is its identity, and its id is a short name for that.
 *
 * @param rack its failure domain; see {@link Racks#of} for a node that was given none
 * @param startId drawn at random by its newest start, to which the sequencer gave {@code incarnation}
 * @param up whether the leader has heard from it lately: a hint for choosing nodes, and never proof of anything
 * @param reservist release 0.1.0 last started it as a reserve. Nothing reads it, but it is stored
 */
public record Member(
        int id,
        String address,
        String rack,
        long startId,
        int incarnation,
        Standing standing,
        boolean up,
        boolean reservist) {
    /** Stored by position, so new ones go last. */
    public enum Standing {
        ACTIVE,
        /** Still serves what it has, while others take over its copies, shards and vote. */
        DRAINING,
        /** Others take over its copies. It becomes active again if it returns. */
        LOST,
        /** A reserve of release 0.1.0, which holds nothing. It becomes active when it next starts. */
        RESERVE,
        /** Lost after it was told to drain, from level 8. It goes on draining if it returns. */
        LOST_WHILE_DRAINING
    }

    public boolean isActive() {
        return standing == Standing.ACTIVE;
    }

    public boolean isLost() {
        return standing == Standing.LOST || standing == Standing.LOST_WHILE_DRAINING;
    }

    public boolean isReserve() {
        return standing == Standing.RESERVE;
    }

    /** Whether to give it new work. */
    public boolean isAvailable() {
        return up && isActive();
    }

    public Member with(Standing newStanding, boolean nowUp) {
        return new Member(id, address, rack, startId, incarnation, newStanding, nowUp, reservist);
    }

    public Member inRack(String other) {
        return new Member(id, address, other, startId, incarnation, standing, up, reservist);
    }
}
