package dev.millrace.cluster.derived;

import dev.millrace.cluster.routing.Ingest;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.Marks;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.derived.Alignment;
import dev.millrace.engine.derived.DerivedRows;
import dev.millrace.engine.derived.InputWindow;
import dev.millrace.records.Ack;
import dev.millrace.records.Condition;
import dev.millrace.records.Condition.Derived.Mark;
import dev.millrace.records.Condition.Derived.Place;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes one derived stream from the place that the view has, one piece at a time. At any trouble it closes, and a new one begins. */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome is handled.
final class Deriver {
    private static final int PIECE_BYTES = 1 << 20;
    private static final long LEAST_RETRY_MS = 20;

    /** With no rows, the watermark moves at least so often. */
    private static final long BEAT_MS = 1_000;

    private final Derivers.Host host;
    private final StreamInfo stream;
    private final Alignment alignment;
    private final DerivedRows rows;
    private final List<InputReader> inputs = new ArrayList<>();
    private Place place;
    private long cutThrough;
    private long cutAtMs;
    private long piecesSent;
    private Marks marks = Marks.NONE;
    private @Nullable String failure;
    private boolean busy;
    private boolean closed;

    Deriver(Derivers.Host host, DerivedStream derived) {
        this.host = host;
        stream = host.view().catalog().stream(derived.streamId());
        place = host.view().derived().state(stream.id()).place();
        cutThrough = place.through();
        alignment = new Alignment(derived.lives().length, place.through());
        rows = new DerivedRows(derived.plan(), stream.schema().types(), place);
        for (int input = 0; input < derived.lives().length; input++) {
            inputs.add(new InputReader(this, host, derived, input, alignment));
        }
        inputs.forEach(input -> input.follow(place.through()));
    }

    boolean isClosed() {
        return closed;
    }

    /** Whether another node has taken the stream past this one, which has nothing under way. */
    boolean isOvertaken(Place inView) {
        return !busy
                && (inView.through() > place.through()
                        || (inView.through() == place.through() && inView.rows() > place.rows()));
    }

    void close() {
        closed = true;
        inputs.forEach(InputReader::close);
    }

    void mark(Mark mark) {
        marks = marks.with(mark);
    }

    /** The stream ends after the rows that are ready, and its readers stop with this message. */
    void fail(String why) {
        failure = Objects.requireNonNullElse(failure, why);
        proceed();
    }

    /** Call it when an input has moved. */
    void proceed() {
        if (busy || closed || !isPieceDue()) {
            return;
        }
        busy = true;
        cutAtMs = host.environment().clock().steadyMs();
        List<InputWindow> ready = alignment.takeReady();
        long through = alignment.through();
        cutThrough = through;
        String ending = failure;
        host.queue()
                .<Runnable>submit(
                        () -> {
                            try {
                                DerivedRows.Piece piece = rows.cut(ready, through, PIECE_BYTES);
                                return () -> send(piece, piece.to().through() == through ? ending : null);
                            } catch (MillraceException tooMuch) {
                                return () -> end(tooMuch);
                            }
                        },
                        Runnable::run);
    }

    /** A piece with no rows costs as much as any, so mere progress is sent only where a window is likely to close by it, or once in a while. */
    private boolean isPieceDue() {
        long through = alignment.through();
        return failure != null
                || place.through() < cutThrough
                || alignment.hasReady()
                || (through > place.through() && host.environment().clock().steadyMs() - cutAtMs >= BEAT_MS)
                || through / BEAT_MS > place.through() / BEAT_MS
                || inputs.stream().anyMatch(input -> input.hasEndIn(place.through(), through));
    }

    private void end(MillraceException cause) {
        send(new DerivedRows.Piece(new EncodedRows(Bytes.EMPTY, 0), place, List.of()), cause.getMessage());
    }

    private void send(DerivedRows.Piece piece, @Nullable String ending) {
        if (closed) {
            return;
        }
        Condition condition = new Condition.Derived(stream.id(), place, piece.to(), marks.all(), ending);
        CompletableFuture<Ack> reply = new CompletableFuture<>();
        reply.whenComplete((ack, error) ->
                host.environment().loop().execute(() -> onReply(piece, ending, (MillraceException) error)));
        String name = stream.name().written();
        host.entrance()
                .ingest(
                        new Ingest(
                                name,
                                RecordFormat.BINARY,
                                piece.rows().bytes(),
                                new ProducerNumber(name, piecesSent++, condition)),
                        reply);
    }

    private void onReply(DerivedRows.Piece piece, @Nullable String ending, @Nullable MillraceException error) {
        if (error == null && ending == null) {
            place = piece.to();
            marks = marks.endingAfter(place.through());
            busy = false;
            piece.spent().forEach(window -> inputs.get(window.input()).release(window));
            proceed();
        } else if (error != null && error.code().retryable()) {
            host.environment()
                    .loop()
                    .schedule(Math.max(LEAST_RETRY_MS, error.retryAfterMs()), () -> send(piece, ending));
        } else if (error != null
                && error.code() == ErrorCode.LIMIT_EXCEEDED
                && piece.rows().rowCount() > 0) {
            end(error);
        } else {
            close();
        }
    }
}
