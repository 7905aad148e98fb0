package dev.millrace.cluster.consensus;

import io.microraft.impl.state.RaftState;

/**
 * The rule for growing from two voters to three. If the newcomer and one of the two could commit while the other knew
 * nothing of the promotion, and that one then lost its disk, the two would go on as if there were no third. So the
 * newcomer counts for nothing until it holds its promotion, and is sent that only once both the others hold it. Larger
 * groups have a voter to spare.
 */
final class ThirdVoter {
    private ThirdVoter() {}

    /** Whether the seat is a third voter that, with a log up to this index, still lacks its uncommitted promotion. */
    static boolean isPending(RaftState raft, Seat seat, long lastIndex) {
        return raft.committedGroupMembers().votingMemberCount() == 2
                && !raft.committedGroupMembers().isVotingMember(seat)
                && raft.isVotingMember(seat)
                && lastIndex < raft.effectiveGroupMembers().getLogIndex();
    }
}
