package dev.millrace.cluster.consensus;

import dev.millrace.records.Invariants;
import dev.millrace.records.wire.Bytes;
import io.microraft.MembershipChangeMode;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term as leader. It edits the library's record of each follower, which has no way to feed a follower without
 * counting it, and assumes that a follower never loses an entry.
 */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    /** A match index that counts for nothing. With 0, the library would only probe the follower. */
    private static final long FED_BUT_UNCOUNTED = -1;

    /** A time of reply that leaves the last one standing, so that the reply does not keep this leader in office. */
    private static final long NO_SUPPORT = 0;

    /** A start that no node has, so that its admission does nothing but commit. */
    private static final long NOBODY = 0;

    private static final long SUPPORT_MS = 750;

    /** A follower that is still heard from may only be waiting for its disk, and no other leader would get its reply sooner. */
    private static final long SUPPORT_WHILE_HEARD_MS = 4000;

    private static final long HANDOVER_MS = 500;
    private static final int MAX_UNCOMMITTED = 500;
    private static final String TOO_MANY_UNCOMMITTED = MAX_UNCOMMITTED + " entries are waiting to be committed";

    /** How far behind the commit index a follower may be, and still count as keeping up. */
    private static final int MAX_LAG = 50;

    private final RaftNodeImpl node;
    private final RaftState raft;
    private final LeaderState leader;
    private final PatientClock clock;
    private final RaftStorage storage;
    private final RaftOutbox outbox;
    private final Steering steering;
    private final long firstIndex;
    private final Map<Seat, Long> starts = new HashMap<>();
    private final Set<Seat> uncounted = new HashSet<>();
    private final Map<Seat, Long> admissionIndexes = new HashMap<>();
    private @Nullable Seat successor;
    private String handoverCause = "";
    private long handoverEndsAtMs;
    private long doubtedThrough;

    /** The node has just become leader, and appended its first entry. */
    Leadership(RaftNodeImpl node, PatientClock clock, RaftStorage storage, RaftOutbox outbox) {
        this.node = node;
        this.clock = clock;
        this.storage = storage;
        this.outbox = outbox;
        raft = node.state();
        leader = raft.leaderState();
        firstIndex = lastIndex();
        steering = new Steering((Seat) raft.localEndpoint(), this::keepsUp);
        countOwnCopyWhenSynced();
    }

    boolean isCurrent() {
        return leader.equals(raft.leaderState());
    }

    boolean takesProposals(long appliedIndex) {
        return isCurrent() && successor == null && appliedIndex >= firstIndex;
    }

    /** Resigns rather than skip a command, so that what a term commits is always a prefix of what it proposed. */
    void propose(Bytes command) {
        if (lastIndex() - raft.commitIndex() >= MAX_UNCOMMITTED) {
            resign(TOO_MANY_UNCOMMITTED);
        } else {
            append(new Operation.Command(command));
        }
    }

    /** Replies that were waiting to be read prove nothing, so it takes a new entry's commit to be sure again. */
    void doubt() {
        if (lastIndex() - raft.commitIndex() >= MAX_UNCOMMITTED) {
            resign(TOO_MANY_UNCOMMITTED);
        } else {
            append(new Operation.Admit(NOBODY));
            doubtedThrough = lastIndex();
        }
    }

    boolean isSure() {
        return raft.commitIndex() >= doubtedThrough;
    }

    void steer(List<String> wanted) {
        Roster roster = RaftModels.roster(raft.committedGroupMembers());
        if (roster.index() != raft.effectiveGroupMembers().getLogIndex()) {
            return;
        }
        Steering.Step step = steering.next(roster, wanted, clock.nowMs());
        if (step instanceof Steering.Add add) {
            change(roster, Seat.addedAt(add.address(), raft.term(), lastIndex() + 1), MembershipChangeMode.ADD_LEARNER);
        } else if (step instanceof Steering.Promote promote) {
            change(roster, promote.learner(), MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER);
            FollowerState newcomer = leader.getFollowerState(promote.learner());
            if (ThirdVoter.isPending(raft, promote.learner(), newcomer.matchIndex())) {
                newcomer.matchIndex(FED_BUT_UNCOUNTED);
            }
        } else if (step instanceof Steering.Remove remove) {
            change(roster, remove.member(), MembershipChangeMode.REMOVE_MEMBER);
        } else if (step instanceof Steering.HandOver handOver) {
            handOverTo(handOver.successor(), "this node is to give up its vote");
        }
    }

    /** To the voter with the longest log among those that suit, if any keeps up. */
    void handOver(Predicate<String> suits, String why) {
        RaftModels.roster(raft.effectiveGroupMembers()).voters().stream()
                .filter(voter -> !voter.equals(raft.localEndpoint()) && suits.test(voter.address()) && keepsUp(voter))
                .max(Comparator.comparingLong(
                        voter -> leader.getFollowerState(voter).matchIndex()))
                .ifPresent(voter -> handOverTo(voter, why));
    }

    void onBeat() {
        Roster roster = RaftModels.roster(raft.effectiveGroupMembers());
        boolean supported = roster.voters().stream()
                        .filter(seat -> supports(seat) || isSyncing(seat))
                        .count()
                >= roster.majority();
        if (!supported) {
            resign("most voters have stopped answering");
        } else if (successor != null && clock.nowMs() > handoverEndsAtMs) {
            resign(handoverCause + ", though " + successor.address() + " was not ready in time");
        } else {
            node.broadcastAppendEntriesRequest();
        }
    }

    /** Takes a follower's reply in this term. */
    void onReply(RaftEnvelope reply) {
        FollowerState follower = leader.getFollowerStateOrNull(reply.from());
        if (follower == null) {
            return;
        }
        Long earlierStart = starts.put(reply.from(), reply.fromStart());
        if (earlierStart != null && earlierStart != reply.fromStart()) {
            follower.matchIndex(0);
            admissionIndexes.remove(reply.from());
        }
        uncounted.add(reply.from());
        if (reply.body() instanceof RaftEnvelope.Mismatch mismatch) {
            stepBack(reply.from(), follower, mismatch);
        } else if (reply.body() instanceof RaftEnvelope.SnapshotWanted wanted) {
            node.handle(RaftModels.snapshotWanted(reply.from(), reply.term(), wanted));
        } else if (reply.body() instanceof RaftEnvelope.Appended ack) {
            if (ack.lastIndex() > lastIndex()) {
                // It has committed an end of the log that was lost. The next append shows it so.
                follower.nextIndex(lastIndex() + 1);
                follower.resetRequestBackoff();
            } else if (reply.gated()) {
                feedUncounted(reply.from(), follower, ack);
                admit(reply, ack);
            } else if (ThirdVoter.isPending(raft, reply.from(), ack.lastIndex())) {
                feedUncounted(reply.from(), follower, ack);
            } else {
                uncounted.remove(reply.from());
                node.handle(RaftModels.appended(reply.from(), reply.term(), ack));
                handOverIfReady();
            }
        }
    }

    /** The library would step back one entry for each round trip. */
    private void stepBack(Seat seat, FollowerState follower, RaftEnvelope.Mismatch mismatch) {
        long nextIndex = Math.max(mismatch.tryIndex(), follower.matchIndex() + 1);
        long afterPromotion = raft.effectiveGroupMembers().getLogIndex() + 1;
        if (ThirdVoter.isPending(raft, seat, nextIndex - 1) && afterPromotion < follower.nextIndex()) {
            // It would not be sent its promotion again, so first find out whether it has that already.
            nextIndex = afterPromotion;
        }
        if (mismatch.refusedIndex() == follower.nextIndex() && nextIndex < follower.nextIndex()) {
            follower.nextIndex(nextIndex);
            follower.resetRequestBackoff();
            node.sendAppendEntriesRequest(seat);
        }
    }

    private void feedUncounted(Seat seat, FollowerState follower, RaftEnvelope.Appended ack) {
        follower.responseReceived(ack.flow(), NO_SUPPORT);
        boolean isProgress = follower.matchIndex() == FED_BUT_UNCOUNTED && ack.lastIndex() >= follower.nextIndex();
        if (follower.matchIndex() == 0 || isProgress) {
            follower.matchIndex(FED_BUT_UNCOUNTED);
            follower.nextIndex(ack.lastIndex() + 1);
            node.sendAppendEntriesRequest(seat);
        }
    }

    /** A snapshot may carry a follower past its admission, and then it needs another. */
    private void admit(RaftEnvelope reply, RaftEnvelope.Appended ack) {
        if (raft.commitIndex() >= firstIndex && ack.appliedIndex() >= admissionIndexes.getOrDefault(reply.from(), 0L)) {
            append(new Operation.Admit(reply.fromStart()));
            admissionIndexes.put(reply.from(), lastIndex());
        }
    }

    private void handOverTo(Seat voter, String why) {
        handoverCause = why;
        successor = voter;
        handoverEndsAtMs = clock.nowMs() + HANDOVER_MS;
        handOverIfReady();
    }

    private void handOverIfReady() {
        if (successor != null && leader.getFollowerState(successor).matchIndex() == lastIndex()) {
            BaseLogEntry last = raft.log().lastLogOrSnapshotEntry();
            outbox.sendNow(successor, raft.term(), new RaftEnvelope.TakeOver(last.getIndex(), last.getTerm()));
            resign(handoverCause);
        }
    }

    private void append(Operation operation) {
        confirmAppended(node.replicate(operation));
    }

    private void change(Roster roster, Seat seat, MembershipChangeMode mode) {
        confirmAppended(node.changeMembership(seat, mode, roster.index()));
    }

    private void confirmAppended(CompletableFuture<?> commit) {
        Invariants.check(!commit.isCompletedExceptionally(), "the leader's log takes an entry");
        countOwnCopyWhenSynced();
    }

    private void countOwnCopyWhenSynced() {
        long index = lastIndex();
        storage.afterSync(() -> {
            if (isCurrent()) {
                leader.flushedLogIndex(index);
                node.tryAdvanceCommitIndex();
            }
        });
    }

    private boolean supports(Seat seat) {
        return seat.equals(raft.localEndpoint()) || sinceReplyMs(seat) < SUPPORT_MS + storage.leadersAllowanceMs();
    }

    /** Its last reply counted, and the same start of it is still sending other messages. */
    private boolean isSyncing(Seat seat) {
        Long start = starts.get(seat);
        return start != null
                && !uncounted.contains(seat)
                && outbox.hearsFrom(seat, start)
                && sinceReplyMs(seat) < SUPPORT_WHILE_HEARD_MS;
    }

    private long sinceReplyMs(Seat seat) {
        return clock.nowMs() - leader.getFollowerState(seat).responseTimestamp() / PatientClock.LIBRARY_SPEEDUP;
    }

    private boolean keepsUp(Seat seat) {
        return seat.equals(raft.localEndpoint())
                || (supports(seat)
                        && leader.getFollowerState(seat).matchIndex() >= Math.max(1, raft.commitIndex() - MAX_LAG));
    }

    /** Counts as having just heard a leader, so that this node does not stand again before the others can. */
    private void resign(String why) {
        LOG.info("Giving up the lead in term {}, since {}", raft.term(), why);
        node.toFollower(raft.term());
        node.leaderHeartbeatReceived();
    }

    private long lastIndex() {
        return raft.log().lastLogOrSnapshotIndex();
    }
}
