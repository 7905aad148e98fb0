package dev.millrace.cluster.status;

import dev.millrace.cluster.access.Caller;
import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.concurrent.CompletableFuture;

/** Carries out an operator's word to drain a node, declare it lost or take it back. */
public final class StandingChanges {
    private static final long REPLACE_VOTER_WITHIN_MS = 10_000;
    private static final long LOOK_GAP_MS = 50;

    private final Loop loop;
    private final Ticks ticks;
    private final Consensus consensus;

    public StandingChanges(Loop loop, Ticks ticks, Consensus consensus) {
        this.loop = loop;
        this.ticks = ticks;
        this.consensus = consensus;
    }

    public void set(Caller caller, String address, Member.Standing standing, CompletableFuture<Void> reply) {
        boolean lost = standing == Member.Standing.LOST;
        if (lost) {
            // Raft is told directly, because there may be no leader until it knows.
            consensus.declareLost(address);
        }
        ticks.submit(new Submission.SetStanding(caller, address, standing), outcome -> {
            if (outcome instanceof Outcome.Refused refused) {
                reply.completeExceptionally(refused.toException());
            } else if (!(outcome instanceof Outcome.Done)) {
                reply.completeExceptionally(unavailable("the leader did not answer in time"));
            } else if (lost) {
                replyWhenUnseated(address, REPLACE_VOTER_WITHIN_MS, reply);
            } else {
                reply.complete(null);
            }
        });
    }

    /** Raft keeps the word in memory alone. Until the vote has moved, a restart would have it wait for the node again. */
    private void replyWhenUnseated(String address, long patienceMs, CompletableFuture<Void> reply) {
        if (!ticks.view().voters().contains(address)) {
            reply.complete(null);
        } else if (patienceMs <= 0) {
            reply.completeExceptionally(
                    unavailable(address + " is marked lost, but is still a voter; declare it lost again"));
        } else {
            loop.schedule(LOOK_GAP_MS, () -> replyWhenUnseated(address, patienceMs - LOOK_GAP_MS, reply));
        }
    }

    private static MillraceException unavailable(String message) {
        return new MillraceException(ErrorCode.UNAVAILABLE, message);
    }
}
