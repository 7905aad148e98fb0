package dev.millrace.cluster.status;

import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Pauses;
import dev.millrace.cluster.ticks.Starts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Carries out an operator's word to drain a node, declare it lost or take it back, or to accept a loss. */
public final class StandingChanges {
    /** An older consent may have been meant for an earlier loss. Less is too short for a disk to be lost and its node to start again. */
    public static final long CONSENT_LASTS_MS = 2000;

    /** By then what waited in a paused node's sockets has been read, and has had its token checked. */
    private static final long BACKLOG_READ_WITHIN_MS = 8000;

    private static final long REPLACE_VOTER_WITHIN_MS = 10_000;
    private static final long LEADER_ANSWERS_WITHIN_MS = 1500;
    private static final long LOOK_GAP_MS = 50;
    private static final long SIGN_OF_LIFE_WITHIN_MS = 300;
    private static final Outcome MAY_BE_OLD = new Outcome.Refused(
            ErrorCode.UNAVAILABLE,
            "this node has just been paused, and cannot tell whether the command was meant for an earlier loss."
                    + " Nothing was done; ask another node, or this one again in 10 s");

    /** @param address of the member that it is about, or null if it is about them all */
    private record Word(Submission request, @Nullable String address) {}

    private final Clock clock;
    private final Loop loop;
    private final Messenger messenger;
    private final Ticks ticks;
    private final Starts starts;
    private final Consensus consensus;
    private final OwedEntries owed;
    private final Pauses pauses;

    public StandingChanges(
            Environment environment, Messenger messenger, Ticks ticks, Starts starts, Consensus consensus) {
        clock = environment.clock();
        loop = environment.loop();
        owed = new OwedEntries(environment, ticks);
        this.messenger = messenger;
        this.ticks = ticks;
        this.starts = starts;
        this.consensus = consensus;
        pauses = new Pauses(environment.clock(), CONSENT_LASTS_MS);
        loop.every(CONSENT_LASTS_MS / 4, pauses::look);
    }

    public void set(
            Caller caller,
            String address,
            Member.Standing standing,
            @Nullable ProducerNumber number,
            CompletableFuture<Void> reply) {
        UnaryOperator<Submission> once = once(number, standing + " " + address);
        if (standing == Member.Standing.DRAINING) {
            submit(once.apply(new Submission.Drain(caller, address)), reply);
        } else if (standing != Member.Standing.LOST) {
            submit(once.apply(new Submission.SetStanding(caller, address, standing)), reply);
        } else {
            unlessRepeated(
                    once,
                    reply,
                    () -> replyWhenUnseated(address, REPLACE_VOTER_WITHIN_MS, reply),
                    () -> declareLostIfSilent(caller, address, once, reply));
        }
    }

    private void declareLostIfSilent(
            Caller caller, String address, UnaryOperator<Submission> once, CompletableFuture<Void> reply) {
        if (isKnown(address)) {
            messenger.probe(
                    address,
                    SIGN_OF_LIFE_WITHIN_MS,
                    () -> reply.completeExceptionally(stillRunning(address)),
                    () -> declareLost(caller, address, once, reply));
        } else {
            declareLost(caller, address, once, reply);
        }
    }

    /** Lets voters that have lost their logs elect a leader, and windows go on without batches that are gone. */
    public void acceptLoss(Caller caller, @Nullable ProducerNumber number, CompletableFuture<Void> reply) {
        UnaryOperator<Submission> once = once(number, "accept loss");
        unlessRepeated(
                once,
                reply,
                () -> reply.complete(null),
                () -> tellRaftAndSubmit(
                        consensus::acceptLoss,
                        new Word(once.apply(new Submission.AcceptLoss(caller)), null),
                        new Submission.Unconfirmed(caller, "accept_loss_unconfirmed", "cluster"),
                        outcome -> answer(outcome, reply, () -> reply.complete(null))));
    }

    /** A copy of a command may wait in a paused node, and reach the log long after the command has ended. */
    private UnaryOperator<Submission> once(@Nullable ProducerNumber number, String command) {
        return number == null || !ticks.view().follows(Level8.COMMANDS_ARE_NUMBERED)
                ? UnaryOperator.identity()
                : request -> new Submission.Numbered(number, command.hashCode(), request);
    }

    /** For a word that Raft hears before the log does. It goes ahead if no leader answers, since it may be the way to have one. */
    private void unlessRepeated(
            UnaryOperator<Submission> once, CompletableFuture<Void> reply, Runnable onRepeat, Runnable act) {
        if (!(once.apply(new Submission.Barrier()) instanceof Submission.Numbered question)) {
            act.run();
            return;
        }
        CompletableFuture<Outcome> first = new CompletableFuture<>();
        ticks.submit(question, first::complete);
        loop.schedule(LEADER_ANSWERS_WITHIN_MS, () -> first.complete(new Outcome.Done()));
        loop.whenDone(first, (outcome, never) -> {
            if (outcome instanceof Outcome.Done || outcome instanceof Outcome.Unknown) {
                act.run();
            } else {
                answer(outcome, reply, onRepeat);
            }
        });
    }

    /** The address comes from a request, so nothing is sent there unless it is one of the cluster's. */
    private boolean isKnown(String address) {
        return ticks.view().member(address) != null || consensus.voters().contains(address);
    }

    private void declareLost(
            Caller caller, String address, UnaryOperator<Submission> once, CompletableFuture<Void> reply) {
        tellRaftAndSubmit(
                () -> consensus.declareLost(address),
                new Word(once.apply(new Submission.SetStanding(caller, address, Member.Standing.LOST)), address),
                new Submission.Unconfirmed(caller, "declare_node_lost_unconfirmed", address),
                outcome -> answer(outcome, reply, () -> replyWhenUnseated(address, REPLACE_VOTER_WITHIN_MS, reply)));
    }

    private void submit(Submission submission, CompletableFuture<Void> reply) {
        ticks.submit(submission, outcome -> answer(outcome, reply, () -> reply.complete(null)));
    }

    /**
     * Raft is told directly, because there may be no leader until it knows. If the log does not take the word, only its audit entry is
     * sent again. The request itself could land long after its sender was told that it had failed.
     */
    private void tellRaftAndSubmit(Runnable tellRaft, Word word, Submission.Unconfirmed entry, Consumer<Outcome> then) {
        if (pauses.hasOneEndedWithin(BACKLOG_READ_WITHIN_MS)) {
            then.accept(MAY_BE_OLD);
            return;
        }
        if (!entry.caller().isNamed()) {
            // A cluster without tokens has no audit record.
            tellRaft.run();
            submitConsent(word, then);
            return;
        }
        Runnable give = () -> {
            if (pauses.hasOneEndedWithin(BACKLOG_READ_WITHIN_MS)) {
                owed.settle(entry, () -> then.accept(MAY_BE_OLD));
                return;
            }
            tellRaft.run();
            submitConsent(word, outcome -> {
                if (outcome instanceof Outcome.Unknown
                        || outcome.equals(Submission.Consent.LAPSED)
                        || (outcome instanceof Outcome.Refused no && no.code() == ErrorCode.UNAUTHENTICATED)) {
                    owed.send(entry);
                    then.accept(outcome);
                } else {
                    owed.settle(entry, () -> then.accept(outcome));
                }
            });
        };
        Outcome unsaved = new Outcome.Refused(
                ErrorCode.UNAVAILABLE,
                "this node's disk did not save the audit entry in time, so nothing was done; ask another node");
        owed.owe(entry, give, () -> then.accept(unsaved));
    }

    /**
     * A link may hold the word for any length of time, so it gets a deadline by the log's own clock. Only a fresh tick tells that clock
     * and the edition, since this node may have had no leader for long, or have an empty folder.
     */
    private void submitConsent(Word word, Consumer<Outcome> then) {
        submitBy(clock.steadyMs() + Ticks.SUBMIT_WITHIN_MS, word, then);
    }

    private void submitBy(long lapsesAtMs, Word word, Consumer<Outcome> then) {
        ticks.submit(new Submission.Barrier(), outcome -> {
            long leftMs = lapsesAtMs - clock.steadyMs();
            if (leftMs <= 0 || pauses.hasOneEndedWithin(BACKLOG_READ_WITHIN_MS)) {
                then.accept(new Outcome.Unknown());
            } else if (outcome instanceof Outcome.Unknown) {
                submitBy(lapsesAtMs, word, then);
            } else if (!ticks.view().follows(Level8.CONSENT_LAPSES)) {
                ticks.submit(word.request(), then);
            } else if (word.address() != null) {
                submitUntil(ticks.view().time() + leftMs, word, then);
            } else {
                // The nodes that caused the loss may be joining just now, which would end the consent.
                long deadline = ticks.view().time() + leftMs;
                starts.awaitAdmissions(leftMs / 2, () -> submitUntil(deadline, word, then));
            }
        });
    }

    private void submitUntil(long deadline, Word word, Consumer<Outcome> then) {
        if (pauses.hasOneEndedWithin(BACKLOG_READ_WITHIN_MS)) {
            then.accept(new Outcome.Unknown());
            return;
        }
        List<Long> startIds = ticks.view().members().stream()
                .filter(member -> word.address() == null || member.address().equals(word.address()))
                .map(Member::startId)
                .toList();
        ticks.submit(new Submission.Consent(word.request(), deadline, startIds), then);
    }

    private void answer(Outcome outcome, CompletableFuture<Void> reply, Runnable onDone) {
        if (outcome instanceof Outcome.Refused refused) {
            reply.completeExceptionally(refused.toException());
        } else if (outcome instanceof Outcome.Done || outcome.equals(Submission.Numbered.REPEATED)) {
            onDone.run();
        } else {
            reply.completeExceptionally(
                    unavailable(Objects.requireNonNullElseGet(consensus.problem(), this::whyNoAnswer)));
        }
    }

    private String whyNoAnswer() {
        return consensus.voters().size() == 2
                ? "the leader did not answer in time. Neither of two voters goes on alone, since the other might too. Start"
                        + " a node at the other's address, with an empty folder if need be, and then drain it"
                : "the leader did not answer in time; most voters must be running";
    }

    /** Raft keeps the word in memory alone. Until the vote has moved, a restart would have it wait for the node again. */
    private void replyWhenUnseated(String address, long patienceMs, CompletableFuture<Void> reply) {
        if (Objects.requireNonNull(ticks.view().member(address)).isActive()) {
            reply.completeExceptionally(stillRunning(address));
        } else if (!ticks.view().voters().contains(address)) {
            reply.complete(null);
        } else if (patienceMs <= 0) {
            reply.completeExceptionally(
                    unavailable(address + " is marked lost, but is still a voter; declare it lost again"));
        } else {
            loop.schedule(LOOK_GAP_MS, () -> replyWhenUnseated(address, patienceMs - LOOK_GAP_MS, reply));
        }
    }

    private static MillraceException stillRunning(String address) {
        return new MillraceException(
                ErrorCode.BAD_REQUEST, address + " is running, so it is not lost; drain it, or stop it first");
    }

    private static MillraceException unavailable(String message) {
        return new MillraceException(ErrorCode.UNAVAILABLE, message);
    }
}
