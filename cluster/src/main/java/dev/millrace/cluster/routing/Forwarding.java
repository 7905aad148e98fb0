package dev.millrace.cluster.routing;

import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.runtime.Bulk;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of passing a request on. The neighbour becomes its entry node, and its answer is the client's. A request is
 * run at most once however the network repeats it, or a refusal could not promise that nothing was applied.
 */
final class Forwarding {
    private static final int LARGEST_BODY_BYTES = 4 << 20;

    /** A numbered request is safe to send again, so its producer is soon told to. Others get every chance. */
    private static final long NUMBERED_PATIENCE_MS = 1000;

    private static final long UNNUMBERED_PATIENCE_MS = 10_000;

    /** An unanswered request is mostly waiting for its tick, and the load on the last ack already counts it once. */
    private static final int WORK_DISCOUNT = 3;

    /** It is meant for one start of one node, and serials rise within one start of its sender. */
    record ForwardedIngest(int toIncarnation, int fromIncarnation, long serial, boolean fromReserve, Ingest request)
            implements Bulk {}

    record Declined(ErrorCode code, String message, long retryAfterMs) {}

    record ForwardReply(@Nullable Ack ack, @Nullable Declined declined, Load load) {}

    private record Newest(int incarnation, long serial) {}

    private final Router.Context node;
    private final Router router;
    private final BiConsumer<Ingest, CompletableFuture<Ack>> runHere;
    private final BiConsumer<Ingest, CompletableFuture<Ack>> enter;
    private final Map<String, Newest> newestBySender = new HashMap<>();
    private long lastSerial;
    private long unansweredBytes;

    /** A moving average over all neighbours, against which each one's answers count as late. */
    private double usualAnswerMs = 50;

    /** What a neighbour has routed here is run here. What a reserve has handed over enters as if from a client. */
    Forwarding(
            Router.Context node,
            Router router,
            BiConsumer<Ingest, CompletableFuture<Ack>> runHere,
            BiConsumer<Ingest, CompletableFuture<Ack>> enter) {
        this.enter = enter;
        this.node = node;
        this.router = router;
        this.runHere = runHere;
        node.messenger().answer(ForwardedIngest.class, ForwardReply.class, this::take);
    }

    boolean hasRoomFor(int bytes) {
        return node.ticks().self() != null
                && bytes <= LARGEST_BODY_BYTES
                && unansweredBytes + bytes <= node.memoryBytes() / 8;
    }

    void send(Ingest request, Neighbour to, CompletableFuture<Ack> reply) {
        long work = request.work() / WORK_DISCOUNT;
        long sentAtMs = nowMs();
        to.onSent(work);
        Member self = Objects.requireNonNull(node.ticks().self());
        Member target = node.ticks().view().member(to.memberId());
        ask(
                target,
                new ForwardedIngest(target.incarnation(), self.incarnation(), ++lastSerial, false, request),
                reply,
                load -> {
                    to.onSettled(work, nowMs() - sentAtMs - usualAnswerMs, nowMs());
                    if (load == null) {
                        to.onSilence();
                    } else {
                        to.onLoad(load, nowMs());
                        router.onAck(to, load);
                    }
                });
    }

    /** For a reserve, which takes nothing into the log itself. */
    void handOver(Ingest request, Member self, Member target, CompletableFuture<Ack> reply, Runnable onSilence) {
        if (unansweredBytes > node.memoryBytes() / 8) {
            reply.completeExceptionally(new MillraceException(
                    ErrorCode.OVERLOADED, "too many records are waiting on this node", Math.round(usualAnswerMs) + 1));
            return;
        }
        ask(
                target,
                new ForwardedIngest(target.incarnation(), self.incarnation(), ++lastSerial, true, request),
                reply,
                load -> {
                    if (load == null) {
                        onSilence.run();
                    }
                });
    }

    /** Just before the reply, {@code onSettled} gets the target's load, or null if it never answered. */
    private void ask(
            Member target,
            ForwardedIngest forwarded,
            CompletableFuture<Ack> reply,
            Consumer<@Nullable Load> onSettled) {
        int bytes = forwarded.request().body().length();
        boolean numbered = forwarded.request().number() != null;
        long sentAtMs = nowMs();
        unansweredBytes += bytes;
        node.messenger()
                .ask(
                        target.address(),
                        forwarded,
                        ForwardReply.class,
                        numbered ? NUMBERED_PATIENCE_MS * (1 + bytes / LARGEST_BODY_BYTES) : UNNUMBERED_PATIENCE_MS,
                        answer -> {
                            unansweredBytes -= bytes;
                            onSettled.accept(answer.load());
                            pass(answer, nowMs() - sentAtMs, reply);
                        },
                        () -> {
                            unansweredBytes -= bytes;
                            onSettled.accept(null);
                            reply.completeExceptionally(Log.inDoubt(target.address(), numbered));
                        });
    }

    private void pass(ForwardReply answer, long tookMs, CompletableFuture<Ack> reply) {
        Declined declined = answer.declined();
        if (declined == null) {
            usualAnswerMs += (tookMs - usualAnswerMs) / 32;
            reply.complete(Objects.requireNonNull(answer.ack()));
        } else {
            reply.completeExceptionally(
                    new MillraceException(declined.code(), declined.message(), declined.retryAfterMs()));
        }
    }

    /** One that may be a repeat gets no answer, since the first copy may have been applied. */
    @SuppressWarnings("FutureReturnValueIgnored") // The outcome goes to the sender.
    private void take(String from, ForwardedIngest forwarded, Consumer<ForwardReply> reply) {
        Member self = node.ticks().self();
        if (self == null || self.incarnation() != forwarded.toIncarnation() || !isNew(from, forwarded)) {
            return;
        }
        newestBySender.put(from, new Newest(forwarded.fromIncarnation(), forwarded.serial()));
        node.ticks().hurry();
        CompletableFuture<Ack> outcome = new CompletableFuture<>();
        outcome.whenComplete((ack, failure) -> reply.accept(new ForwardReply(
                ack,
                failure instanceof MillraceException error
                        ? new Declined(error.code(), error.getMessage(), error.retryAfterMs())
                        : null,
                router.advertised(node.load().get()))));
        (forwarded.fromReserve() ? enter : runHere).accept(forwarded.request(), outcome);
    }

    private boolean isNew(String from, ForwardedIngest forwarded) {
        Newest newest = newestBySender.get(from);
        return newest == null
                || forwarded.fromIncarnation() > newest.incarnation()
                || (forwarded.fromIncarnation() == newest.incarnation() && forwarded.serial() > newest.serial());
    }

    private long nowMs() {
        return node.environment().clock().steadyMs();
    }
}
