package dev.millrace.cluster.access;

import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Holds a writer's last {@code accepted_at} against the log. Only one that proves a loss goes to the sequencer. */
public final class Witnesses {
    private Witnesses() {}

    /** On the loop. The reply is the stretch that is lost, if any, once subscribers are sure to be told of it. */
    public static void hear(TickLink ticks, long witness, CompletableFuture<Optional<Gap>> reply) {
        if (witness < ticks.view().time()) {
            judge(ticks, witness, reply);
        } else {
            ticks.answerAfterFreshTick(() -> judge(ticks, witness, reply), reply::completeExceptionally);
        }
    }

    private static void judge(TickLink ticks, long witness, CompletableFuture<Optional<Gap>> reply) {
        Gap lost = ticks.view().losses().breakAround(witness);
        if (lost == null
                || ticks.view().losses().isWitnessed(lost)
                || !ticks.view().hearsWitnesses()) {
            reply.complete(Optional.ofNullable(lost));
            return;
        }
        ticks.submit(new Submission.Witness(witness), outcome -> {
            if (outcome instanceof Outcome.Done) {
                reply.complete(Optional.of(lost));
            } else {
                reply.completeExceptionally(
                        new MillraceException(ErrorCode.UNAVAILABLE, "the leader did not answer in time"));
            }
        });
    }
}
