package dev.millrace.cluster.access;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.sequencer.AuditEntry;
import dev.millrace.cluster.sequencer.Sequencer;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Takes an administrator's requests about tokens and the audit record to the sequencer. Safe from any thread. */
public final class Administration {
    private static final long LEADER_REPLY_WITHIN_MS = 2000;

    record AuditRequest(long from) {}

    record AuditPage(List<AuditEntry> entries) {}

    private final Loop loop;
    private final Messenger messenger;
    private final TickLink ticks;

    public Administration(Loop loop, Messenger messenger, TickLink ticks, Sequencer sequencer) {
        this.loop = loop;
        this.messenger = messenger;
        this.ticks = ticks;
        messenger.answer(AuditRequest.class, AuditPage.class, (from, request, reply) -> {
            if (messenger.address().equals(sequencer.leader())) {
                reply.accept(new AuditPage(sequencer.audit().page(request.from())));
            }
        });
    }

    CompletableFuture<List<Token>> tokens() {
        return loop.call(reply -> ticks.afterFreshTick(
                () -> reply.complete(List.copyOf(ticks.view().tokens().all())), reply::completeExceptionally));
    }

    /** For a submission that is safe to repeat. */
    CompletableFuture<Void> submit(Submission submission) {
        return loop.call(reply -> ticks.submit(submission, outcome -> {
            if (outcome instanceof Outcome.Done) {
                reply.complete(null);
            } else {
                reply.completeExceptionally(
                        outcome instanceof Outcome.Refused refused ? refused.toException() : noLeader());
            }
        }));
    }

    CompletableFuture<List<AuditEntry>> audit(long from) {
        return loop.call(reply -> ticks.afterFreshTick(() -> askLeader(from, reply), reply::completeExceptionally));
    }

    private void askLeader(long from, CompletableFuture<List<AuditEntry>> reply) {
        messenger.ask(
                Objects.requireNonNullElse(ticks.leader(), messenger.address()),
                new AuditRequest(from),
                AuditPage.class,
                LEADER_REPLY_WITHIN_MS,
                page -> reply.complete(page.entries()),
                () -> reply.completeExceptionally(noLeader()));
    }

    private static MillraceException noLeader() {
        return new MillraceException(ErrorCode.UNAVAILABLE, "the leader did not answer in time");
    }
}
