package dev.millrace.cluster.access;

import dev.millrace.cluster.definitions.Outdated;
import dev.millrace.cluster.log.history.TickHistory;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.sequencer.Sequencer;
import dev.millrace.cluster.sequencer.history.AuditEntry;
import dev.millrace.cluster.sequencer.history.AuditLog;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Takes an administrator's requests about tokens, upgrades and the audit record to the sequencer. Safe from any thread. */
public final class Administration {
    private static final long LEADER_REPLY_WITHIN_MS = 2000;

    record AuditRequest(long from) {}

    private final Loop loop;
    private final Messenger messenger;
    private final TickLink ticks;
    private final TickHistory history;
    private final Upgrades upgrades;

    public Administration(
            Environment environment,
            Messenger messenger,
            TickLink ticks,
            TickHistory history,
            Sequencer sequencer,
            Outdated outdated) {
        this.history = history;
        loop = environment.loop();
        this.messenger = messenger;
        this.ticks = ticks;
        upgrades = new Upgrades(environment.clock(), messenger, ticks, outdated);
        sequencer.checkLevelsWith(upgrades::ifAllSpeak);
        messenger.answer(AuditRequest.class, AuditLog.Page.class, (from, request, reply) -> {
            if (messenger.address().equals(sequencer.leader())) {
                reply.accept(sequencer.auditFrom(request.from()));
            }
        });
    }

    CompletableFuture<List<Token>> tokens() {
        return loop.call(reply -> ticks.answerAfterFreshTick(
                () -> reply.complete(List.copyOf(ticks.view().tokens().all())), reply::completeExceptionally));
    }

    CompletableFuture<Upgrades.Status> upgradeStatus() {
        return loop.call(upgrades::status);
    }

    CompletableFuture<Upgrades.Status> finalizeUpgrade(Caller caller) {
        return upgradeStatus().thenCompose(status -> {
            int level = status.finalLevel();
            return submit(new Submission.FinalizeUpgrade(caller, level))
                    .thenApply(done -> new Upgrades.Status(level, status.nodes(), status.outdated()));
        });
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
        return loop.call(
                reply -> ticks.answerAfterFreshTick(() -> askLeader(from, reply), reply::completeExceptionally));
    }

    private void askLeader(long from, CompletableFuture<List<AuditEntry>> reply) {
        messenger.ask(
                Objects.requireNonNullElse(ticks.leader(), messenger.address()),
                new AuditRequest(from),
                AuditLog.Page.class,
                LEADER_REPLY_WITHIN_MS,
                page -> fetch(page, from, reply),
                () -> reply.completeExceptionally(noLeader()));
    }

    private void fetch(AuditLog.Page page, long from, CompletableFuture<List<AuditEntry>> reply) {
        if (page.filedInTick() == 0) {
            reply.complete(page.entries());
            return;
        }
        history.read(page.filedInTick(), found -> {
            List<AuditEntry> entries = found.isEmpty() ? List.of() : AuditLog.pageIn(found.get(0), from);
            if (entries.isEmpty()) {
                reply.completeExceptionally(new MillraceException(
                        ErrorCode.UNAVAILABLE, "no node that answers has the audit entries from " + from + " on"));
            } else {
                reply.complete(entries);
            }
        });
    }

    private static MillraceException noLeader() {
        return new MillraceException(ErrorCode.UNAVAILABLE, "the leader did not answer in time");
    }
}
