package dev.millrace.cluster.consensus;

import io.microraft.RaftEndpoint;

/**
 * One spell of a node's membership, and its identity in Raft. A node that is removed and added again gets a new seat
 * with a higher number, so that replaying its old removal does not unseat it.
 *
 * @param number the term (high 24 bits) and log index (low 40) of the entry that added it
 */
record Seat(String address, long number) implements RaftEndpoint {
    private static final int INDEX_BITS = 40;

    /** Each loss moves the term far on. Past this, seats go by index alone. */
    private static final int LAST_TERM = (int) (Long.MAX_VALUE >> INDEX_BITS);

    static Seat addedAt(String address, int term, long index) {
        return new Seat(address, (long) Math.min(term, LAST_TERM) << INDEX_BITS | index);
    }

    int addedInTerm() {
        return (int) (number >> INDEX_BITS);
    }

    long addedAtIndex() {
        return number & ((1L << INDEX_BITS) - 1);
    }

    @Override
    public Object getId() {
        return address;
    }
}
