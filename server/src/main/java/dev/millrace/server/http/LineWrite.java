package dev.millrace.server.http;

import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Ack;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Condition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.RefusedLines;
import dev.millrace.records.encoding.ColumnClaim;
import dev.millrace.records.text.LineProtocol;
import dev.millrace.records.text.LineProtocol.Delivery;
import dev.millrace.records.text.LineProtocol.Rejected;
import dev.millrace.records.text.LineProtocol.Sorted;
import dev.millrace.records.text.LineProtocol.Taken;
import dev.millrace.records.text.LineProtocol.Target;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.Pools;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One body of line protocol on its way to the log. It becomes one request for each stream that it names, and each carries
 * its points' fingerprints, so a resend adds only the points that are missing. Lines that the log refuses follow the others that were rejected.
 */
final class LineWrite {
    /** The late rows are among those that this body added. */
    record Written(int rejectedRows, int lateRows) {}

    static final String SOURCE = "line protocol";

    /** A clock that is this near to the log's is not worth reading a body again for. */
    private static final long CLOCK_TOLERANCE_MS = 250;

    /** Up to this size, a body takes less time to read than to hand to another thread. */
    private static final int BYTES_ON_CONNECTION_THREAD = 8 << 10;

    /** The node's budget for bodies bounds what waits here. A task's failure goes to its future. */
    private static final Executor READERS =
            Pools.newComputePool("lines", Runtime.getRuntime().availableProcessors(), failure -> {});

    private final Session node;
    private final Delivery delivery;
    private final @Nullable ProducerNumber number;
    private final Executor thread;
    private final long arrivedAt = System.currentTimeMillis();
    private final Map<String, StreamInfo> streams = new ConcurrentHashMap<>();
    private final AtomicInteger rejectedRows = new AtomicInteger();
    private final AtomicInteger lateRows = new AtomicInteger();
    private Set<String> measurements = Set.of();
    private volatile boolean partlyApplied;
    private volatile boolean perhapsApplied;

    /** @param number its writer's, if it gave one */
    LineWrite(Session node, Delivery delivery, @Nullable ProducerNumber number, Executor connectionThread) {
        this.number = number;
        this.node = node;
        this.delivery = delivery;
        thread = delivery.body().length() <= BYTES_ON_CONNECTION_THREAD ? connectionThread : READERS;
    }

    /** Completes once every row is saved. */
    CompletableFuture<Written> run(EarlierWait wait) {
        return CompletableFuture.runAsync(() -> measurements = LineProtocol.measurementsIn(delivery.body()), thread)
                .thenCompose(found -> {
                    for (String name : measurements) {
                        wait.tellAge(node, name);
                        wait.tellUpload(node, name, null);
                    }
                    return write();
                });
    }

    private CompletableFuture<Written> write() {
        CompletableFuture<Written> written = lookUpStreams()
                .thenApplyAsync(found -> sort(arrivedAt), thread)
                .thenCompose(this::confirmed)
                .thenComposeAsync(this::send, thread);
        measurements.forEach(name -> node.watch(name, written));
        return written;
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
        return LineProtocol.sort(delivery, targets, nowMs);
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

    /** The rejected rows go first, so that a body whose bad points have nowhere to go is refused whole. */
    private CompletableFuture<Written> send(Sorted sorted) {
        if (!sorted.stamped()) {
            sorted.rows().keySet().forEach(stream -> node.noteArrivalStamps(stream.key()));
        }
        BiFunction<Name, Condition.SeriesPoints, ProducerNumber> numbering = numberingOf(sorted);
        return all(sorted.rejected().entrySet().stream().map(part -> sendRejected(part.getKey(), part.getValue())))
                .thenCompose(saved -> all(sorted.rows().entrySet().stream()
                        .map(part -> sendPoints(part.getKey(), part.getValue(), numbering))))
                .handle((saved, failure) -> {
                    if (failure != null) {
                        throw explained(refusalIn(failure), sorted.stamped() || delivery.isNumbered());
                    }
                    return new Written(rejectedRows.get(), lateRows.get());
                });
    }

    /** Points with stamps are known by those, so only a body that has others needs its writer's number. */
    private BiFunction<Name, Condition.SeriesPoints, ProducerNumber> numberingOf(Sorted sorted) {
        ProducerNumber writers = number;
        if (writers == null || sorted.stamped()) {
            return (stream, points) -> unnumbered(points);
        }
        long digest = (long) delivery.body().length() << Integer.SIZE
                | Integer.toUnsignedLong(delivery.body().checksum());
        return (stream, points) -> writers.forPoints(stream, points, digest);
    }

    private static ProducerNumber unnumbered(Condition condition) {
        return new ProducerNumber(SOURCE, 0, condition);
    }

    private CompletableFuture<Void> sendRejected(Name stream, Rejected part) {
        long retentionMs = lookedUp(stream).map(StreamInfo::retentionMs).orElse(Limits.DEFAULT_RETENTION_MS);
        ProducerNumber byLines = part.points() == null ? null : unnumbered(part.points());
        return node.rejectedOf(stream, retentionMs)
                .thenCompose(companion -> sendPart(companion.name(), part.rows().bytes(), byLines))
                .thenRun(() -> rejectedRows.addAndGet(part.rows().rowCount()));
    }

    /** The name may have become another stream's since it was looked up. */
    private CompletableFuture<Void> sendPoints(
            Name stream, Taken part, BiFunction<Name, Condition.SeriesPoints, ProducerNumber> numbering) {
        ColumnClaim claim = ColumnClaim.ofText(lookedUp(stream).orElseThrow().schema());
        return sendPart(stream, claim.on(part.rows().bytes()), numbering.apply(stream, part.condition()))
                .thenCompose(ack -> ack.refused() == null
                        ? CompletableFuture.completedFuture(null)
                        : sendRefused(stream, part, ack.refused())
                                .thenComposeAsync(
                                        saved -> sendAdditions(part, Objects.requireNonNull(ack.refused())), thread));
    }

    /** Each round has fewer lines, since these were refused for others that it lacks. */
    private CompletableFuture<Void> sendAdditions(Taken part, List<RefusedLines> refused) {
        return LineProtocol.additionsOf(delivery, part, refused)
                .map(rest -> new LineWrite(node, rest, null, thread)
                        .run(EarlierWait.ofAge(0))
                        .thenAccept(written -> {
                            rejectedRows.addAndGet(written.rejectedRows());
                            lateRows.addAndGet(written.lateRows());
                        }))
                .orElse(CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> sendRefused(Name stream, Taken part, List<RefusedLines> refused) {
        return CompletableFuture.supplyAsync(() -> LineProtocol.rejectionsOf(delivery, part, refused), thread)
                .thenCompose(pieces -> {
                    CompletableFuture<Void> sent = CompletableFuture.completedFuture(null);
                    for (Rejected piece : pieces) {
                        sent = sent.thenCompose(saved -> sendRejected(stream, piece));
                    }
                    return sent;
                });
    }

    private Optional<StreamInfo> lookedUp(Name stream) {
        return streams.values().stream()
                .filter(found -> found.name().equals(stream))
                .findAny();
    }

    private CompletableFuture<Ack> sendPart(Name stream, Bytes rows, @Nullable ProducerNumber ofPart) {
        return node.ingest(stream.key(), RecordFormat.BINARY, rows, ofPart).handle((ack, failure) -> {
            if (failure != null) {
                MillraceException refusal = refusalIn(failure);
                if (refusal.leavesDoubt() || refusal.code() == ErrorCode.OUTCOME_UNKNOWN) {
                    perhapsApplied = true;
                }
                throw refusal;
            }
            partlyApplied = true;
            lateRows.addAndGet(Objects.requireNonNullElse(ack.late(), 0));
            return ack;
        });
    }

    /**
     * A 4xx says that nothing was applied, which is not so if another stream took its part, or may have. A 503 is retryable only if a
     * resend can repeat nothing. InfluxDB's clients drop a body on a 409, though a resend would be read for the new columns.
     */
    private MillraceException explained(MillraceException refusal, boolean mayBeResent) {
        boolean isUntouched = !partlyApplied && !perhapsApplied;
        if (isUntouched && refusal.code() != ErrorCode.COLUMNS_CHANGED) {
            return refusal;
        }
        String others = partlyApplied ? "some streams took their rows, and another said: " : "";
        if (refusal.code() == ErrorCode.SEQUENCE_REUSED || refusal.code() == ErrorCode.SEQUENCE_TOO_OLD) {
            // No resend could mend it.
            return new MillraceException(refusal.code(), others + refusal.getMessage());
        }
        return new MillraceException(
                mayBeResent || isUntouched ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
                others + refusal.getMessage(),
                refusal.retryAfterMs());
    }

    private static CompletableFuture<Void> all(Stream<CompletableFuture<Void>> steps) {
        return CompletableFuture.allOf(steps.toArray(CompletableFuture<?>[]::new));
    }

    private static MillraceException refusalIn(Throwable failure) {
        return Reply.refusalIn(failure).orElseThrow(() -> new CompletionException(failure));
    }
}
