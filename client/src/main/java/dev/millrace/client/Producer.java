package dev.millrace.client;

import dev.millrace.client.transport.CallPolicy;
import dev.millrace.client.transport.Dispatcher;
import dev.millrace.client.transport.Json;
import dev.millrace.client.transport.NumberedSender;
import dev.millrace.client.transport.Request;
import dev.millrace.client.transport.Route;
import dev.millrace.client.transport.Transport;
import dev.millrace.records.Ack;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.SentThrough;
import dev.millrace.records.encoding.ColumnClaim;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends records to one stream, exactly once, and {@linkplain ProducerOptions#withOrder in order}. Thread-safe.
 *
 * <p>Futures fail with a {@link MillraceException}, whose code is {@code OUTCOME_UNKNOWN} if the records may have been
 * accepted all the same. They complete on one of the client's threads, so what is chained to them must not block.
 * Sending waits while the producer's buffer is full.
 *
 * <p>Values go by place, so a producer keeps to the columns that the stream had when it first sent. If the stream is created again
 * with others, its rows fail with {@code COLUMNS_CHANGED}, and a new producer is needed.
 */
public final class Producer implements AutoCloseable {
    private static final int BATCH_BYTES = 1 << 20;
    private static final int BATCH_ROWS = 4 * ColumnBatch.MAX_ROWS;
    private static final int PARSED_BYTES_PER_MS = 10_000;

    /** Roughly what a waiting request holds besides its body. */
    private static final int REQUEST_OVERHEAD_BYTES = 512;

    private record Statement(SentThrough through, long failuresBefore) {}

    private final String path;
    private final ProducerOptions options;
    private final Supplier<CompletableFuture<Schema>> describe;
    private final Dispatcher dispatcher;
    private final NumberedSender sender;
    private final boolean oneAtATime;

    // Guarded by this.
    private @Nullable CompletableFuture<Schema> schema;
    private @Nullable ColumnClaim claim;
    private boolean batchIsDue;
    private @Nullable RowBatcher batcher;
    private CompletableFuture<Ack> batchAck = new CompletableFuture<>();
    private @Nullable Throwable unreportedFailure;
    private @Nullable Throwable lastFailure;
    private long failures;
    private long bufferedBytes;
    private boolean hasSent;
    private boolean hasStated;
    private boolean closed;

    Producer(String stream, ProducerOptions options, Supplier<CompletableFuture<Schema>> describe, Route route) {
        this.options = options;
        this.describe = describe;
        path = Request.streamPath(stream) + "/records";
        dispatcher = route.dispatcher();
        CallPolicy policy = new CallPolicy(
                options.timeout.toMillis(), PARSED_BYTES_PER_MS, options.retriesRefusals, options.spreads);
        String id = options.id != null ? options.id : UUID.randomUUID().toString();
        oneAtATime = options.maxInFlight == 1;
        sender = new NumberedSender(route, policy, id, options.maxInFlight, options.keepsOrder);
    }

    /**
     * Adds a row to the current batch. Values go in the order of the stream's columns, as Long, Integer, Double,
     * Boolean, String, Instant or null.
     *
     * @return the acknowledgment of the row's whole batch
     * @throws MillraceException if a value does not fit its column. The rest of the batch is unharmed
     */
    public CompletableFuture<Ack> append(@Nullable Object... values) {
        CompletableFuture<Schema> described = askForSchema();
        if (!described.isDone()) {
            dispatcher.checkMayBlock();
        }
        Schema columns = Transport.await(described);
        synchronized (this) {
            awaitRoom();
            if (batcher == null) {
                batcher = new RowBatcher(columns);
            }
            if (batcher.mostBytes() + RowBatcher.mostBytesOf(values) > BATCH_BYTES) {
                sendBatch();
            }
            batcher.add(values);
            CompletableFuture<Ack> ack = batchAck;
            if (batcher.rowCount() >= batchRows()) {
                sendBatch();
            } else if (batcher.rowCount() == 1) {
                dispatcher.later(options.linger.toMillis(), () -> onLingerOver(ack));
            }
            return ack;
        }
    }

    /** Sends these rows as one request, which is accepted whole or not at all. */
    public CompletableFuture<Ack> send(EncodedRows rows) {
        return send(rows.bytes(), RecordFormat.BINARY);
    }

    /** Sends this body as one request. It must not change until the future completes. */
    public CompletableFuture<Ack> send(Bytes body, RecordFormat format) {
        return send(path, body, format, null);
    }

    /** Sends these rows, and moves their source's position, both or neither. See {@link MillraceClient#position}. */
    public CompletableFuture<Ack> send(EncodedRows rows, Condition.Move move) {
        return send(pathFor(move), rows.bytes(), RecordFormat.BINARY, null);
    }

    /**
     * As {@link #send(EncodedRows, Condition.Move)}, and states how far that source has been sent. It leaves once the requests before it
     * are acknowledged, and fails if one that it waits for does.
     */
    public CompletableFuture<Ack> send(EncodedRows rows, Condition.Move move, SentThrough through) {
        return send(pathFor(move), rows.bytes(), RecordFormat.BINARY, through);
    }

    /**
     * States that this producer has been given all its rows with stamps before that time. From then on the stream's watermark waits for it,
     * until it states {@link SentThrough#END} or states nothing for a minute.
     *
     * <p>It leaves once those rows are acknowledged. If any request has failed since the last {@link #flush}, it fails too, unsent.
     */
    public synchronized CompletableFuture<Ack> sendThrough(SentThrough through) {
        return unreportedFailure != null
                ? CompletableFuture.failedFuture(unreportedFailure)
                : send(path, Bytes.EMPTY, RecordFormat.NDJSON, through);
    }

    private String pathFor(Condition.Move move) {
        QueryStringEncoder url = new QueryStringEncoder(path);
        url.addParam("source", move.source());
        url.addParam("from", move.from());
        url.addParam("to", move.to());
        return url.toString();
    }

    private synchronized CompletableFuture<Ack> send(
            String url, Bytes body, RecordFormat format, @Nullable SentThrough through) {
        long failuresBefore = failures;
        awaitRoom();
        if (format == RecordFormat.BINARY) {
            var unused = askForSchema();
        }
        sendBatch();
        CompletableFuture<Ack> ack = new CompletableFuture<>();
        submit(url, body, format, through == null ? null : new Statement(through, failuresBefore), ack);
        return ack;
    }

    /**
     * Sends the current batch, and waits until nothing is unanswered.
     *
     * @throws MillraceException if any request has failed since the last flush
     */
    public synchronized void flush() {
        sendBatch();
        awaitBufferedBelow(1);
        Throwable failure = unreportedFailure;
        unreportedFailure = null;
        if (failure != null) {
            Transport.await(CompletableFuture.failedFuture(failure));
        }
    }

    /**
     * Takes no more records, and flushes. It then tells the cluster that it has finished, so that the stream does not wait for it if its node
     * fails. One that has {@linkplain #sendThrough stated its progress} leaves that to its caller.
     */
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            flush();
            if (!hasSent || hasStated) {
                return;
            }
            hasSent = false;
        }
        if (dispatcher.mayBlock()) {
            sender.sayFinished(path).exceptionally(untold -> Bytes.EMPTY).join();
        }
    }

    /** It asks again after a failure, since the stream may have been created meanwhile. */
    private synchronized CompletableFuture<Schema> askForSchema() {
        if (schema == null || schema.isCompletedExceptionally()) {
            schema = describe.get().thenApply(this::onSchema);
        }
        return schema;
    }

    private synchronized Schema onSchema(Schema described) {
        claim = ColumnClaim.ofFirstColumns(described);
        return described;
    }

    /** With one request in flight, a batch is all that a round trip carries. */
    private int batchRows() {
        return options.batchRows != null ? options.batchRows : oneAtATime ? Integer.MAX_VALUE : BATCH_ROWS;
    }

    /** A batch that would only wait behind another request goes on filling. */
    private synchronized void onLingerOver(CompletableFuture<Ack> lingering) {
        if (lingering == batchAck) {
            batchIsDue = true;
            if (!oneAtATime || bufferedBytes == 0) {
                sendBatch();
            }
        }
    }

    private void sendBatch() {
        batchIsDue = false;
        if (batcher != null && batcher.rowCount() > 0) {
            CompletableFuture<Ack> ack = batchAck;
            batchAck = new CompletableFuture<>();
            submit(path, batcher.finish().bytes(), RecordFormat.BINARY, null, ack);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The outcome goes to the ack.
    private void submit(
            String url, Bytes body, RecordFormat format, @Nullable Statement statement, CompletableFuture<Ack> ack) {
        long size = (long) body.length() + REQUEST_OVERHEAD_BYTES;
        bufferedBytes += size;
        hasSent = true;
        hasStated |= statement != null;
        CompletableFuture<Bytes> reply = body.length() > Limits.INGEST_BODY_BYTES
                ? CompletableFuture.failedFuture(new MillraceException(
                        ErrorCode.LIMIT_EXCEEDED, "a request may hold at most " + Limits.INGEST_BODY_BYTES + " bytes"))
                : dispatch(Request.post(url, format.mediaType(), withClaim(body, format)), statement);
        reply.thenApply(Producer::parseAck).whenComplete((accepted, wrapped) -> {
            Throwable failure = wrapped == null ? null : wrapped.getCause();
            if (failure == null) {
                ack.complete(accepted);
            } else {
                ack.completeExceptionally(failure);
            }
            onAnswered(size, failure);
        });
    }

    private CompletableFuture<Bytes> dispatch(Request request, @Nullable Statement statement) {
        return statement == null
                ? sender.send(request)
                : sender.send(request.stating(statement.through), () -> failureSince(statement));
    }

    /** A request may fail while a statement waits for room, or is on its way to the sender. */
    private synchronized Optional<Throwable> failureSince(Statement statement) {
        return Optional.ofNullable(failures > statement.failuresBefore ? lastFailure : null);
    }

    private Bytes withClaim(Bytes body, RecordFormat format) {
        Bytes claimed = format == RecordFormat.BINARY && claim != null ? claim.on(body) : body;
        return claimed.length() > Limits.INGEST_BODY_BYTES ? body : claimed;
    }

    private synchronized void onAnswered(long size, @Nullable Throwable failure) {
        bufferedBytes -= size;
        if (failure != null) {
            lastFailure = failure;
            failures++;
        }
        if (unreportedFailure == null) {
            unreportedFailure = failure;
        }
        if (batchIsDue && bufferedBytes == 0) {
            sendBatch();
        }
        notifyAll();
    }

    private void awaitRoom() {
        awaitBufferedBelow(options.maxBufferedBytes);
        if (closed) {
            throw new IllegalStateException("the producer is closed");
        }
    }

    private synchronized void awaitBufferedBelow(long bytes) {
        try {
            while (bufferedBytes >= bytes) {
                dispatcher.checkMayBlock();
                wait();
            }
        } catch (InterruptedException e) {
            throw Transport.interrupted();
        }
    }

    private static Ack parseAck(Bytes reply) {
        Map<String, Object> fields = Json.parseObject(reply);
        return new Ack(
                Json.field(fields, "accepted", Long.class).intValue(),
                Json.field(fields, "accepted_at", Long.class),
                Json.field(fields, "first_offset", Long.class),
                Json.field(fields, "duplicate", Boolean.class),
                fields.containsKey("late")
                        ? Json.field(fields, "late", Long.class).intValue()
                        : null,
                null);
    }
}
