package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** This node's submissions that have no receipt yet. It sends each again until one comes or it is too late. */
final class Submissions {
    private static final long RESEND_AFTER_MS = 250;
    private static final int RESENDS_BEFORE_GIVING_UP = 16;
    private static final int STATEMENTS_PER_EXTRA_MS = 20;

    private static final class Pending {
        final Submission submission;
        final Consumer<Outcome> then;
        final long patienceMs;
        final long madeAtMs;
        long sentAtMs;

        Pending(Submission submission, Consumer<Outcome> then, long nowMs) {
            this.submission = submission;
            this.then = then;
            int statements = submission instanceof Submission.Definitions many
                    ? many.statements().size()
                    : 0;
            patienceMs = RESEND_AFTER_MS + statements / STATEMENTS_PER_EXTRA_MS;
            madeAtMs = nowMs;
            sentAtMs = nowMs;
        }
    }

    private final Clock clock;
    private final Consumer<List<Envelope>> sendUp;
    private final TreeMap<Long, Pending> pending = new TreeMap<>();
    private @Nullable Integer incarnation;
    private long nextNumber;

    Submissions(Clock clock, Consumer<List<Envelope>> sendUp) {
        this.clock = clock;
        this.sendUp = sendUp;
    }

    void submit(Submission submission, Consumer<Outcome> then) {
        long number = nextNumber++;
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
            resend(true);
        }
    }

    void onTick(Tick tick) {
        for (Tick.Receipt receipt : tick.receipts()) {
            if (incarnation != null && receipt.incarnation() == incarnation) {
                Pending answered = pending.remove(receipt.number());
                if (answered != null) {
                    answered.then.accept(receipt.outcome());
                }
            }
        }
    }

    /** Sends again those that have waited too long, or all of them if the way to the leader has changed. */
    void resend(boolean all) {
        long nowMs = clock.steadyMs();
        giveUp(entry -> nowMs - entry.madeAtMs > RESENDS_BEFORE_GIVING_UP * entry.patienceMs);
        if (incarnation == null) {
            return;
        }
        List<Envelope> due = new ArrayList<>();
        for (Map.Entry<Long, Pending> numbered : pending.entrySet()) {
            Pending entry = numbered.getValue();
            if (all || nowMs - entry.sentAtMs >= entry.patienceMs) {
                entry.sentAtMs = nowMs;
                due.add(new Envelope(incarnation, numbered.getKey(), pending.firstKey(), entry.submission));
            }
        }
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
