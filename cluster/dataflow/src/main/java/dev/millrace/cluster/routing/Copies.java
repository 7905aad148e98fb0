package dev.millrace.cluster.routing;

import dev.millrace.records.Ack;
import dev.millrace.records.MillraceException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes one reply of the outcomes of this node's copies of a numbered request. Its client sent it once, so it is told of a duplicate or
 * a refusal only if that holds for all of them.
 */
final class Copies {
    private final CompletableFuture<Ack> reply;
    private int open = 1;
    private boolean areSeveral;
    private @Nullable Ack duplicate;
    private @Nullable Throwable failure;

    Copies(CompletableFuture<Ack> reply) {
        this.reply = reply;
    }

    void addOne() {
        open++;
        areSeveral = true;
    }

    boolean areSeveral() {
        return areSeveral;
    }

    void settle(@Nullable Ack ack, @Nullable Throwable error) {
        open--;
        if (ack != null && !ack.duplicate()) {
            reply.complete(ack);
            return;
        }
        duplicate = ack != null ? ack : duplicate;
        failure = error == null || leavesDoubt(failure) ? failure : error;
        if (open == 0 && duplicate != null && !leavesDoubt(failure)) {
            reply.complete(duplicate);
        } else if (open == 0) {
            reply.completeExceptionally(Objects.requireNonNull(failure));
        }
    }

    private static boolean leavesDoubt(@Nullable Throwable failure) {
        return failure instanceof MillraceException error && error.leavesDoubt();
    }
}
