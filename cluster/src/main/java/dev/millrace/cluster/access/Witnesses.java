package dev.millrace.cluster.access;

import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Holds a writer's last {@code accepted_at} against the log. Only one that proves a loss goes to the sequencer. */
public final class Witnesses {
    private Witnesses() {}

    /** The stretch that is lost, if any, and the name of the cluster that says so. */
    public record Verdict(@Nullable Gap lost, String cluster) {}

    /**
     * On the loop. It replies once subscribers are sure to be told of a loss.
     *
     * @param givenBy the cluster that the writer has its witness from, if it says
     */
    public static void hear(
            TickLink ticks, long clusterId, long witness, @Nullable String givenBy, CompletableFuture<Verdict> reply) {
        String cluster = HexFormat.of().toHexDigits(clusterId);
        if (givenBy != null && !givenBy.equals(cluster)) {
            reply.complete(new Verdict(null, cluster));
        } else if (witness < ticks.view().time()) {
            judge(ticks, witness, cluster, reply);
        } else {
            ticks.answerAfterFreshTick(() -> judge(ticks, witness, cluster, reply), reply::completeExceptionally);
        }
    }

    private static void judge(TickLink ticks, long witness, String cluster, CompletableFuture<Verdict> reply) {
        Gap lost = ticks.view().losses().breakAround(witness);
        if (lost == null
                || ticks.view().losses().isWitnessed(lost)
                || !ticks.view().hearsWitnesses()) {
            reply.complete(new Verdict(lost, cluster));
            return;
        }
        ticks.submit(new Submission.Witness(witness), outcome -> {
            if (outcome instanceof Outcome.Done) {
                reply.complete(new Verdict(lost, cluster));
            } else {
                reply.completeExceptionally(
                        new MillraceException(ErrorCode.UNAVAILABLE, "the leader did not answer in time"));
            }
        });
    }
}
