package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.LineProtocol;
import dev.millrace.records.text.LineProtocol.Sorted;
import dev.millrace.records.text.LineProtocol.Target;
import dev.millrace.records.text.Precision;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.Pools;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One body of line protocol on its way to the log. It becomes one request for each stream that it names, and each carries
 * the body's fingerprint, so a resend adds only the parts that are missing.
 */
final class LineWrite {
    private static final String SOURCE = "line protocol";

    /** A clock that is this near to the log's is not worth reading a body again for. */
    private static final long CLOCK_TOLERANCE_MS = 250;

    /** Up to this size, a body takes less time to read than to hand to another thread. */
    private static final int BYTES_ON_CONNECTION_THREAD = 8 << 10;

    /** The node's budget for bodies bounds what waits here. A task's failure goes to its future. */
    private static final Executor READERS =
            Pools.newComputePool("lines", Runtime.getRuntime().availableProcessors(), failure -> {});

    private final Session node;
    private final Bytes body;
    private final Precision precision;
    private final Executor thread;
    private final long arrivedAt = System.currentTimeMillis();
    private final Map<String, StreamInfo> streams = new ConcurrentHashMap<>();
    private Set<String> measurements = Set.of();
    private volatile boolean partlyApplied;

    LineWrite(Session node, Bytes body, Precision precision, Executor connectionThread) {
        this.node = node;
        this.body = body;
        this.precision = precision;
        thread = body.length() <= BYTES_ON_CONNECTION_THREAD ? connectionThread : READERS;
    }

    /** Gives the number of rejected rows, once every row is saved. */
    CompletableFuture<Integer> run() {
        return CompletableFuture.runAsync(() -> measurements = LineProtocol.measurementsIn(body), thread)
                .thenCompose(found -> lookUpStreams())
                .thenApplyAsync(found -> sort(arrivedAt), thread)
                .thenCompose(this::confirmed)
                .thenComposeAsync(this::send, thread);
    }

    private CompletableFuture<Void> lookUpStreams() {
        return all(measurements.stream()
                .map(name -> node.stream(name)
                        .thenAccept(stream -> streams.put(name, stream))
                        .exceptionally(failure -> {
                            if (refusalIn(failure).code() != ErrorCode.UNKNOWN_STREAM) {
                                throw refusalIn(failure);
                            }
                            streams.remove(name);
                            return null;
                        })));
    }

    private Sorted sort(long nowMs) {
        Map<String, Target> targets = new HashMap<>();
        streams.forEach((name, stream) -> targets.put(name, new Target(stream.name(), stream.schema())));
        return LineProtocol.sort(body, targets, precision, nowMs, SOURCE);
    }

    /**
     * A row may be bad only because this node has yet to hear of a new column, and a point may have got its time from a wrong
     * clock. The next tick shows both.
     */
    private CompletableFuture<Sorted> confirmed(Sorted sorted) {
        boolean usedClock = !sorted.stamped()
                && streams.values().stream()
                        .anyMatch(stream -> stream.schema().types().contains(ColumnType.TIMESTAMP));
        if (streams.isEmpty() || (sorted.rejected().isEmpty() && !usedClock)) {
            return CompletableFuture.completedFuture(sorted);
        }
        Map<String, StreamInfo> before = Map.copyOf(streams);
        return SourceEndpoints.ask(node, streams.keySet().iterator().next(), SOURCE)
                .thenCompose(tick -> lookUpStreams().thenApply(found -> tick.acceptedAt()))
                .thenApplyAsync(
                        logTime -> streams.equals(before) && Math.abs(logTime - arrivedAt) <= CLOCK_TOLERANCE_MS
                                ? sorted
                                : sort(logTime),
                        thread);
    }

    /** The rejected rows go first. Otherwise a resend could find them good after an ALTER, in a part that counts as sent. */
    private CompletableFuture<Integer> send(Sorted sorted) {
        Condition.Unseen fingerprint = sorted.stamped() ? fingerprint() : null;
        return all(sorted.rejected().entrySet().stream()
                        .map(part -> sendRejected(part.getKey(), part.getValue(), fingerprint)))
                .thenCompose(saved -> all(sorted.rows().entrySet().stream()
                        .map(part -> sendPart(part.getKey(), part.getValue(), fingerprint))))
                .handle((saved, failure) -> {
                    if (failure != null) {
                        throw explained(refusalIn(failure), sorted.stamped());
                    }
                    return sorted.rejected().values().stream()
                            .mapToInt(EncodedRows::rowCount)
                            .sum();
                });
    }

    private CompletableFuture<Void> sendRejected(
            Name stream, EncodedRows rows, Condition.@Nullable Unseen fingerprint) {
        StreamInfo known = streams.values().stream()
                .filter(found -> found.name().equals(stream))
                .findAny()
                .orElse(null);
        // Which rows are bad may differ on a resend, and then none may be taken for one that was already kept.
        Condition.Unseen ofRows = fingerprint == null
                ? null
                : new Condition.Unseen(fingerprint.high() ^ ((long) rows.bytes().checksum() << 32), ~fingerprint.low());
        return node.rejectedOf(stream, known == null ? Limits.DEFAULT_RETENTION_MS : known.retentionMs())
                .thenCompose(companion -> sendPart(companion.name(), rows, ofRows));
    }

    private CompletableFuture<Void> sendPart(Name stream, EncodedRows rows, Condition.@Nullable Unseen fingerprint) {
        ProducerNumber number = fingerprint == null ? null : new ProducerNumber(SOURCE, 0, fingerprint);
        return node.ingest(stream.key(), RecordFormat.BINARY, rows.bytes(), number)
                .thenAccept(ack -> partlyApplied = true);
    }

    /** A 4xx says that nothing was applied, which is not so if another stream took its part. */
    private MillraceException explained(MillraceException refusal, boolean stamped) {
        if (!partlyApplied) {
            return refusal;
        }
        return new MillraceException(
                stamped ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
                "some streams took their rows, and another said: " + refusal.getMessage(),
                refusal.retryAfterMs());
    }

    private Condition.Unseen fingerprint() {
        MessageDigest digest = newSha256();
        digest.update(precision.name().getBytes(StandardCharsets.UTF_8));
        digest.update(body.asBuffer());
        ByteBuffer hash = ByteBuffer.wrap(digest.digest());
        return new Condition.Unseen(hash.getLong(), hash.getLong());
    }

    private static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java has SHA-256", e);
        }
    }

    private static CompletableFuture<Void> all(Stream<CompletableFuture<Void>> steps) {
        return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
    }

    private static MillraceException refusalIn(Throwable failure) {
        return Reply.refusalIn(failure).orElseThrow(() -> new CompletionException(failure));
    }
}
