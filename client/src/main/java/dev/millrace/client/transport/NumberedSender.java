package dev.millrace.client.transport;

import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.SentThrough;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives requests their producer numbers, and holds back any that is too far ahead of the lowest unanswered one for the
 * cluster to remember both. One that states progress speaks for all before it, so it waits for their replies, and fails if one of
 * them does. Thread-safe. It is the caller that bounds how much may wait here.
 */
public final class NumberedSender {
    private static final long FAREWELL_MS = 1_000;

    private record Numbered(
            Request request, CompletableFuture<Bytes> reply, Supplier<Optional<Throwable>> objection, long givenAtMs) {}

    private final Route route;
    private final CallPolicy policy;
    private final String producerId;
    private final int span;

    // These belong to the route's thread.
    private final Deque<Numbered> waiting = new ArrayDeque<>();

    /** The replies to the numbers from the lowest unanswered one up to the highest sent. */
    private final Deque<CompletableFuture<Bytes>> sent = new ArrayDeque<>();

    private final @Nullable Chain chain;
    private long nextSequence;
    private long succeededAtMs = Long.MIN_VALUE;

    /**
     * @param span how many consecutive numbers may be out at once
     * @param keepsOrder whether they must enter the log in order, which only records can
     */
    public NumberedSender(Route route, CallPolicy policy, String producerId, int span, boolean keepsOrder) {
        chain = keepsOrder ? new Chain() : null;
        this.route = route;
        this.policy = policy;
        this.producerId = producerId;
        this.span = span;
    }

    public CompletableFuture<Bytes> send(Request request) {
        return send(request, Optional::empty);
    }

    /** It fails, unsent, if there is an objection when its turn comes. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback only queues a task.
    public CompletableFuture<Bytes> send(Request request, Supplier<Optional<Throwable>> objection) {
        Dispatcher dispatcher = route.dispatcher();
        CompletableFuture<Bytes> reply = dispatcher.newFuture();
        reply.whenComplete((body, error) -> dispatcher.execute(this::advance));
        dispatcher.execute(() -> {
            waiting.add(new Numbered(
                    request.numbered(new ProducerNumber(producerId, nextSequence++)),
                    reply,
                    objection,
                    Dispatcher.nowMs()));
            advance();
        });
        return reply;
    }

    /**
     * Says that the producer has finished, once nothing is unanswered. That takes no number, so a later run with the same id has all of its own.
     * It is only a courtesy, so it is not tried for long.
     */
    public CompletableFuture<Bytes> sayFinished(String path) {
        ProducerNumber number = new ProducerNumber(producerId, 0, new Condition.Stated(SentThrough.END, null, false));
        Request request = Request.post(path, RecordFormat.NDJSON.mediaType(), Bytes.EMPTY)
                .stating(SentThrough.END)
                .numbered(number);
        CallPolicy brief = new CallPolicy(Math.min(policy.timeoutMs(), FAREWELL_MS), policy.bytesPerMs(), false, false);
        CompletableFuture<Bytes> reply = route.dispatcher().newFuture();
        route.dispatcher().execute(() -> new Call(route, request, brief, reply, Dispatcher.nowMs()).start(null));
        return reply;
    }

    /** Whether the cluster refused a request only because it has no room to remember this producer. */
    public boolean foundNoRoom(MillraceException refusal) {
        return refusal.code() == ErrorCode.LIMIT_EXCEEDED
                && String.valueOf(refusal.getMessage()).contains(producerId);
    }

    private void failStatements(Throwable error) {
        List<Numbered> untrue = waiting.stream()
                .filter(each -> each.request().through() != null)
                .toList();
        waiting.removeIf(each -> each.request().through() != null);
        untrue.forEach(each -> each.reply().completeExceptionally(error));
    }

    /** Otherwise each span of requests would wait out a timeout of its own, one after another. */
    private void failOverdue(Throwable error) {
        long overdueAtMs = Dispatcher.nowMs() - policy.timeoutMs();
        while (!waiting.isEmpty() && Math.max(succeededAtMs, waiting.getFirst().givenAtMs()) <= overdueAtMs) {
            waiting.removeFirst()
                    .reply()
                    .completeExceptionally(new MillraceException(
                            ErrorCode.UNAVAILABLE,
                            "it was not sent, since those before it failed: " + error.getMessage()));
        }
    }

    private void advance() {
        while (!sent.isEmpty() && sent.getFirst().isDone()) {
            Throwable error =
                    sent.removeFirst().handle((body, failure) -> failure).join();
            if (error != null) {
                failStatements(error);
                failOverdue(error);
            } else {
                succeededAtMs = Dispatcher.nowMs();
            }
        }
        while (!waiting.isEmpty() && sent.size() < (waiting.getFirst().request().through() == null ? span : 1)) {
            Numbered next = waiting.removeFirst();
            sent.add(next.reply());
            next.objection()
                    .get()
                    .ifPresentOrElse(
                            next.reply()::completeExceptionally,
                            () -> new Call(route, next.request(), policy, next.reply(), next.givenAtMs()).start(chain));
        }
    }
}
