package dev.millrace.cli.client;

import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.StreamDescription;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import dev.millrace.records.OnTime;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.ColumnClaim;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests of one {@code ingest}. One at a time keeps their order, and leaves only the last in doubt. */
final class Delivery {
    private final MillraceClient client;
    private final String stream;
    private final Producer producer;
    private final boolean allowsLate;
    private final boolean isFile;
    private ColumnClaim claim;
    private @Nullable LateRows lateRows;
    private long late;
    private long lateInAnyOrder;

    /** @param readAs the schema by which the rows were parsed */
    Delivery(
            MillraceClient client,
            String stream,
            Producer producer,
            StreamDescription target,
            Schema readAs,
            boolean allowsLate,
            boolean isFile) {
        this.client = client;
        this.stream = stream;
        this.producer = producer;
        this.allowsLate = allowsLate;
        this.isFile = isFile;
        claim = ColumnClaim.ofText(readAs);
        lateRows = lateRowsOf(target);
    }

    String stream() {
        return stream;
    }

    long late() {
        return late;
    }

    /** Later rows are for the stream as it now is. */
    void follow(StreamDescription target, Schema readAs) {
        claim = ColumnClaim.ofText(readAs);
        lateRows = lateRowsOf(target);
    }

    void checkLastStamp(long stamp) {
        if (lateRows != null) {
            lateRows.checkLastStamp(stamp);
        }
    }

    /** A pipe may be live, so it goes on past a late record, and fails only here. */
    void checkNoneWasLate() {
        if (lateRows != null) {
            lateRows.checkNoneWas(late - lateInAnyOrder, isFile);
        }
    }

    void send(EncodedRows rows, Condition.@Nullable Move move) {
        int unstamped = lateRows == null ? 0 : lateRows.expect(rows, isFile);
        Ack ack = await(move == null ? producer.send(claim.on(rows)) : producer.send(claim.on(rows), move));
        late += Objects.requireNonNullElse(ack.late(), 0);
        lateInAnyOrder += unstamped;
    }

    /** Moves a source's position, with no rows, unless another command has moved it first. Returns whether it did. */
    boolean tryToMove(String source, String from, String to) {
        try {
            await(producer.send(new EncodedRows(Bytes.EMPTY, 0), new Condition.Move(source, from, to)));
            return true;
        } catch (MillraceException error) {
            if (error.code() != ErrorCode.POSITION_MOVED) {
                throw error;
            }
            return false;
        }
    }

    /** How many records the stream has had. */
    long nextOffset() {
        return await(producer.send(new EncodedRows(Bytes.EMPTY, 0))).firstOffset();
    }

    String position(String source) {
        return Futures.join(client.position(stream, source));
    }

    List<String> sourcesBeginning(String prefix) {
        return Stream.iterate(nextSource(prefix), name -> name.startsWith(prefix), this::nextSource)
                .toList();
    }

    private String nextSource(String after) {
        return Futures.join(client.nextSource(stream, after));
    }

    /** A failure is thrown here, and so not again when the producer is closed. */
    private Ack await(CompletableFuture<Ack> ack) {
        producer.flush();
        return Futures.join(ack);
    }

    private @Nullable LateRows lateRowsOf(StreamDescription target) {
        OnTime onTime = target.onTime();
        return allowsLate || onTime == null ? null : new LateRows(stream, target.schema(), onTime);
    }
}
