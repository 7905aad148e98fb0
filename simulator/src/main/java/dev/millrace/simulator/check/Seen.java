package dev.millrace.simulator.check;

import dev.millrace.records.ErrorCode;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.Request;

/**
 * A query is there from its acknowledgment, and starts early enough for every record sent since. That it sees nothing
 * from before its start follows from {@link Final}.
 */
final class Seen implements Promise {
    @Override
    public void check(History history, Reference reference) {
        history.lives.values().forEach(lives -> lives.forEach(life -> checkStart(life, history)));
        for (History.Repeat repeat : history.repeats) {
            require(repeat.first().equals(repeat.again()), () -> "a repeat got another reply: " + repeat);
        }
        for (History.Refusal refusal : history.refusals) {
            if (refusal.asked() instanceof History.Asked.Results asked
                    && refusal.error().code() == ErrorCode.UNKNOWN_QUERY) {
                require(
                        asked.cursors().stream()
                                .anyMatch(cursor -> history.livesOf(cursor.name()).stream()
                                        .allMatch(life -> history.mayHaveExpired(
                                                life.endsAt(), life.spec().retentionMs(), refusal.heardAt()))),
                        () -> "a query was forgotten: " + refusal);
            }
        }
    }

    private void checkStart(Life life, History history) {
        for (Request request : history.requests) {
            if (request.isAcknowledged() && request.firstSentAt > life.acknowledgedAt()) {
                require(
                        request.reply().ack().acceptedAt() >= life.startsAt(),
                        () -> life + " misses " + request + ", which got " + request.reply());
            }
        }
    }
}
