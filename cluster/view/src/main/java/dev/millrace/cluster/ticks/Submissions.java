package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Charges;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This node's submissions that have no receipt yet. It sends each again until one comes or it is too late. */
final class Submissions {
    private static final long LONGEST_RESEND_GAP_MS = 250;
    private static final int STATEMENTS_PER_EXTRA_MS = 20;

    private static final int STATEMENTS_IN_AN_INSTALMENT = 500;
    private static final int LEAST_CHANGES_IN_AN_INSTALMENT = 25;

    /** A long script is given time for about this many tries. */
    private static final int TRIES = 16;

    /** Submissions are looked at far more often, so the node stood still for the rest of a longer gap. */
    private static final long LONGEST_LOOK_GAP_MS = 1_000;

    private static final class Pending {
        final Submission submission;
        final Consumer<Outcome> then;
        final long extraMs;
        /** A piece waits as long as its whole request would, but is sent again as soon as anything of its size. */
        final long patienceMs;

        final long madeAtMs;
        long giveUpAtMs;
        long sentAtMs;
        long lookedAtMs;
        long stoodMs;

        Pending(Submission submission, Consumer<Outcome> then, long nowMs) {
            this.submission = submission;
            this.then = then;
            int statements = submission instanceof Submission.Definitions many
                    ? many.statements().stream()
                            .mapToInt(each -> each instanceof Definition.OfInstalment ? STATEMENTS_IN_AN_INSTALMENT : 1)
                            .sum()
                    : 0;
            int inRequest = submission instanceof Submission.Definitions many
                            && !many.statements().isEmpty()
                            && many.statements().get(0) instanceof Definition.OfPiece piece
                    ? piece.statements()
                    : statements;
            extraMs = statements / STATEMENTS_PER_EXTRA_MS;
            patienceMs = Ticks.SUBMIT_WITHIN_MS + (long) TRIES * (inRequest / STATEMENTS_PER_EXTRA_MS);
            madeAtMs = nowMs;
            sentAtMs = nowMs;
            lookedAtMs = nowMs;
            waitFrom(nowMs);
        }

        /** A node that stands still hears no receipt, so a statement or a read waits that much longer. A batch's sender has a retry, and is told at once. */
        void look(long nowMs) {
            if (submission instanceof Submission.Barrier || submission instanceof Submission.Definitions) {
                stoodMs += Math.max(0, nowMs - lookedAtMs - LONGEST_LOOK_GAP_MS);
            }
            lookedAtMs = nowMs;
        }

        /** Whoever sent a statement may have given up by then, and sent others. A barrier changes nothing. */
        boolean mayBeSentAt(long timeMs) {
            return timeMs <= giveUpAtMs || submission instanceof Submission.Barrier;
        }

        void waitFrom(long nowMs) {
            giveUpAtMs = nowMs + patienceMs;
        }
    }

    private final Clock clock;
    private final Consumer<List<Envelope>> sendUp;
    private final LongSupplier syncAllowanceMs;
    private final TreeMap<Long, Pending> pending = new TreeMap<>();
    private @Nullable Integer incarnation;
    private long nextNumber;
    private long batchAtMs = Long.MIN_VALUE / 2;

    Submissions(Clock clock, Consumer<List<Envelope>> sendUp, LongSupplier syncAllowanceMs) {
        this.clock = clock;
        this.sendUp = sendUp;
        this.syncAllowanceMs = syncAllowanceMs;
    }

    void submit(Submission submission, Consumer<Outcome> then) {
        long number = nextNumber++;
        batchAtMs = isBatch(submission) ? clock.steadyMs() : batchAtMs;
        pending.put(number, new Pending(submission, then, clock.steadyMs()));
        if (incarnation != null) {
            sendUp.accept(List.of(new Envelope(incarnation, number, pending.firstKey(), submission)));
        }
    }

    /** What was sent under one incarnation must never be sent under another, since both could be applied. */
    void setIncarnation(@Nullable Integer current) {
        if (Objects.equals(incarnation, current)) {
            return;
        }
        boolean wereSent = incarnation != null;
        incarnation = current;
        if (wereSent) {
            giveUp(entry -> true);
        } else {
            resendAll();
        }
    }

    void onTick(Tick tick) {
        if (hasAnInstalment(tick)) {
            // A cascade's length does not show in its statements, and other requests wait behind a long one.
            pending.values().stream()
                    .filter(entry -> entry.submission instanceof Submission.Definitions)
                    .forEach(entry -> entry.waitFrom(clock.steadyMs()));
        }
        for (Tick.Receipt receipt : tick.receipts()) {
            if (incarnation != null && receipt.incarnation() == incarnation) {
                Pending answered = pending.remove(receipt.number());
                if (answered != null) {
                    answered.then.accept(receipt.outcome());
                }
            }
        }
    }

    /** Sends again those that have waited longer than this, and less often as they age. */
    void resendAfter(long patienceMs) {
        resend(entry -> clock.steadyMs() - entry.sentAtMs
                >= entry.extraMs
                        + Math.max(patienceMs, Math.min(entry.sentAtMs - entry.madeAtMs, LONGEST_RESEND_GAP_MS)));
    }

    /** For when the way to the leader has changed. */
    void resendAll() {
        resend(entry -> true);
    }

    /** How long ago the oldest batch that has no receipt was last sent, or 0. */
    long batchWaitMs() {
        for (Pending entry : pending.values()) {
            if (isBatch(entry.submission)) {
                return clock.steadyMs() - entry.sentAtMs;
            }
        }
        return 0;
    }

    /** How long ago the last batch was submitted. */
    long sinceBatchMs() {
        return clock.steadyMs() - batchAtMs;
    }

    private static boolean isBatch(Submission submission) {
        return submission instanceof Submission.SyncedBatch
                || submission instanceof Submission.StampedBatch
                || submission instanceof Submission.Follower;
    }

    boolean isEmpty() {
        return pending.isEmpty();
    }

    private static boolean hasAnInstalment(Tick tick) {
        boolean changesQueries = false;
        long planBytes = 0;
        for (Change change : tick.changes()) {
            changesQueries |= change instanceof Change.QueryDropped || change instanceof Change.QueryCreated;
            if (change instanceof Change.QueryCreated created) {
                planBytes += Charges.ofPlan(created.query().registration().encodedPlan());
            }
        }
        return planBytes >= Charges.SMALLEST_INSTALMENT_BYTES
                || (changesQueries && tick.changes().size() >= LEAST_CHANGES_IN_AN_INSTALMENT);
    }

    private void resend(Predicate<Pending> isDue) {
        if (pending.isEmpty()) {
            return;
        }
        long nowMs = clock.steadyMs();
        long allowanceMs = syncAllowanceMs.getAsLong();
        pending.values().forEach(entry -> entry.look(nowMs));
        giveUp(entry -> nowMs > entry.giveUpAtMs + entry.stoodMs + allowanceMs);
        if (incarnation == null) {
            return;
        }
        List<Envelope> due = new ArrayList<>();
        pending.forEach((number, entry) -> {
            if (isDue.test(entry) && entry.mayBeSentAt(nowMs - allowanceMs)) {
                entry.sentAtMs = nowMs;
                due.add(new Envelope(
                        Objects.requireNonNull(incarnation), number, pending.firstKey(), entry.submission));
            }
        });
        if (!due.isEmpty()) {
            sendUp.accept(due);
        }
    }

    /** For when ticks were missed, and with them perhaps the receipts. */
    void giveUpOnSent() {
        giveUp(entry -> incarnation != null);
    }

    private void giveUp(Predicate<Pending> chosen) {
        List<Pending> lost = pending.values().stream().filter(chosen).toList();
        pending.values().removeIf(chosen);
        lost.forEach(entry -> entry.then.accept(new Outcome.Unknown()));
    }
}
