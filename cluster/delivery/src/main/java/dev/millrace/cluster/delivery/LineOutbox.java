package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.ReadRows;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Timings;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A subscription's lines on their way out. It hands them over once a turn, and knows how many have yet to leave. The rows of a stub
 * are fetched a few pieces ahead of the subscriber, so a large window is never here whole.
 */
final class LineOutbox {
    /** A subscriber that has not taken a line in this time is slow. */
    private static final long LATE_MS = 500;

    /** So much is worth a write of its own. */
    private static final long MOST_GATHERED_BYTES = 32 << 10;

    private static final long DOUBT_STEP_MS = 50;
    private static final long BYTES_PER_LINE = 64;
    private static final int LARGEST_PIECE_BYTES = 512 << 10;

    /** Where the rows of stubs come from. It calls back on a later turn, or fails the subscription. */
    interface RowSource {
        void read(ReadRows request, Consumer<Bytes> then);
    }

    private static final class Piece {
        @Nullable
        Bytes bytes;
    }

    /** A line, or else a stub with the pieces that have been asked for and not handed over. */
    private static final class Entry {
        final long atMs;
        final @Nullable ResultLine line;
        final @Nullable WindowPart stub;
        final ArrayDeque<Piece> pieces = new ArrayDeque<>(0);
        int unaskedBytes;

        Entry(long atMs, @Nullable ResultLine line, @Nullable WindowPart stub) {
            this.atMs = atMs;
            this.line = line;
            this.stub = stub;
            unaskedBytes = stub == null ? 0 : stub.window().length();
        }
    }

    private record Handover(long atMs, long lineBytes, long pieceBytes) {}

    private final Subscriber subscriber;
    private final Loop loop;
    private final Clock clock;
    private final Timings timings;
    private final long openedAtWallMs;
    private final Allowance allowance;
    private final @Nullable Gathering gathering;
    private final RowSource rows;
    private final Runnable onSent;
    private final Consumer<MillraceException> abort;

    /** The lines before the first stub. */
    private List<ResultLine> ready = new ArrayList<>();

    /** The first stub, and all that follows it. */
    private final ArrayDeque<Entry> behind = new ArrayDeque<>(0);

    private final ArrayDeque<Entry> unasked = new ArrayDeque<>(0);
    private final ArrayDeque<Handover> unsent = new ArrayDeque<>(4);
    private long readyLineBytes;
    private long readyPieceBytes;
    private long lineBytes;
    private long pieceBytes;
    private long unaskedBytes;
    private long doubtedMs;
    private boolean isGathering;
    private boolean isHandingOver;
    private boolean closed;

    LineOutbox(
            Subscriber subscriber,
            Environment environment,
            Allowance allowance,
            Gathering gathering,
            RowSource rows,
            Runnable onSent,
            Consumer<MillraceException> abort) {
        this.subscriber = subscriber;
        loop = environment.loop().ahead();
        clock = environment.clock();
        timings = environment.timings();
        openedAtWallMs = clock.wallMs();
        this.allowance = allowance;
        this.gathering = subscriber.isUser() ? gathering : null;
        this.rows = rows;
        this.onSent = onSent;
        this.abort = abort;
    }

    void add(ResultLine line) {
        if (closed) {
            return;
        }
        long bytes = bytesOf(line);
        lineBytes += bytes;
        allowance.hold(bytes);
        if (behind.isEmpty()) {
            readyLineBytes += bytes;
            makeReady(line);
        } else {
            behind.add(new Entry(clock.steadyMs(), line, null));
        }
    }

    /** Adds more rows to the window that was added last. */
    void addRows(WindowPart part) {
        if (!part.window().isStub()) {
            add(new ResultLine.MoreRows(part.window().body()));
        } else if (!closed) {
            Entry entry = new Entry(clock.steadyMs(), null, part);
            behind.add(entry);
            unasked.add(entry);
            unaskedBytes += entry.unaskedBytes;
            fetch();
        }
    }

    /** Gives up the first stub and what follows it. Without a last line, the subscriber is gone and gets nothing more. */
    void close(ResultLine.@Nullable Failed last) {
        if (last == null) {
            ready.clear();
        } else if (!closed) {
            makeReady(last);
        }
        closed = true;
        behind.clear();
        unasked.clear();
        allowance.hold(-lineBytes - pieceBytes);
        lineBytes = pieceBytes = 0;
    }

    /** Of all that the subscriber has yet to take, fetched or not. */
    long bytes() {
        return lineBytes + pieceBytes + unaskedBytes;
    }

    /** A node that is itself too busy to write would only be busier if it had to read the same windows from a store. So that counts only if memory is at stake. */
    boolean isLate() {
        return (isUnread() && (subscriber.holdsLinesUp() || allowance.isOverItsPart()))
                || (!behind.isEmpty() && behind.element().atMs <= clock.steadyMs() - LATE_MS);
    }

    /** Whether lines that were handed over long ago have yet to leave. */
    boolean isUnread() {
        return unreadSinceMs() <= clock.steadyMs() - LATE_MS;
    }

    /** Of the oldest line that has been handed over and not taken. {@link Long#MAX_VALUE} if there is none. */
    long unreadSinceMs() {
        return unsent.isEmpty() ? Long.MAX_VALUE : unsent.element().atMs();
    }

    /** Of the oldest line that has been held up or handed over, and not taken. {@link Long#MAX_VALUE} if there is none. */
    long waitingSinceMs() {
        return Math.min(unreadSinceMs(), behind.isEmpty() ? Long.MAX_VALUE : behind.element().atMs);
    }

    private static long bytesOf(ResultLine line) {
        return BYTES_PER_LINE
                + (line instanceof ResultLine.Window window
                        ? window.rows().length()
                        : line instanceof ResultLine.MoreRows more ? more.rows().length() : 0);
    }

    private void fetch() {
        while (!unasked.isEmpty() && pieceBytes < allowance.bytes()) {
            Entry entry = unasked.element();
            WindowPart stub = Objects.requireNonNull(entry.stub);
            int offset = stub.window().length() - entry.unaskedBytes;
            ReadRows request =
                    ReadRows.of(stub.shard(), stub.window(), offset, Math.min(LARGEST_PIECE_BYTES, allowance.bytes()));
            Piece piece = new Piece();
            entry.pieces.add(piece);
            entry.unaskedBytes -= request.length();
            unaskedBytes -= request.length();
            pieceBytes += request.length();
            allowance.hold(request.length());
            if (entry.unaskedBytes == 0) {
                unasked.remove();
            }
            rows.read(request, bytes -> {
                piece.bytes = bytes;
                takeArrived();
            });
        }
    }

    private void takeArrived() {
        for (Entry first = behind.peek(); first != null; first = behind.peek()) {
            if (first.line != null) {
                readyLineBytes += bytesOf(first.line);
                makeReady(first.line);
            }
            for (Piece piece = first.pieces.peek(); piece != null && piece.bytes != null; piece = first.pieces.peek()) {
                readyPieceBytes += piece.bytes.length();
                makeReady(new ResultLine.MoreRows(piece.bytes));
                first.pieces.remove();
            }
            if (first.unaskedBytes > 0 || !first.pieces.isEmpty()) {
                return;
            }
            behind.remove();
        }
    }

    private void makeReady(ResultLine line) {
        ready.add(line);
        if (gathering == null
                || !gathering.isMoreComing()
                || readyLineBytes > MOST_GATHERED_BYTES
                || allowance.isShort()) {
            handOverSoon();
        } else if (!isGathering) {
            isGathering = true;
            gathering.await(() -> {
                isGathering = false;
                handOverSoon();
            });
        }
    }

    private void handOverSoon() {
        if (!isHandingOver && !ready.isEmpty()) {
            isHandingOver = true;
            // What one of the node's own subscribers throws may have left more than the subscription half done.
            loop.execute(subscriber.isUser() ? () -> loop.contain(this::handOver, abort) : this::handOver);
        }
    }

    private void handOver() {
        isHandingOver = false;
        if (ready.isEmpty()) {
            return;
        }
        if (subscriber.isInDoubt()) {
            if (!closed) {
                awaitEndOfDoubt();
                return;
            }
            ready.removeIf(line -> !(line instanceof ResultLine.Failed));
        }
        doubtedMs = 0;
        List<ResultLine> batch = ready;
        ready = new ArrayList<>();
        unsent.add(new Handover(clock.steadyMs(), readyLineBytes, readyPieceBytes));
        readyLineBytes = readyPieceBytes = 0;
        ResultLine first = batch.get(0);
        boolean isAwaited = bytes() >= allowance.bytes();
        subscriber.deliver(batch, () -> {
            if (first instanceof ResultLine.Window window
                    && window.query().measured() == null
                    && window.end() > openedAtWallMs) {
                timings.reach(
                        Timings.Stage.WRITTEN, window.query().registration().lane(), window.end());
            }
            if (isAwaited) {
                loop.execute(this::sent);
            } else {
                loop.executeSoon(this::sent);
            }
        });
    }

    /** It goes by steps, so that a pause of this node's own does not count. */
    private void awaitEndOfDoubt() {
        if (doubtedMs >= Delivery.CUT_OFF_MS) {
            abort.accept(new MillraceException(
                    ErrorCode.UNAVAILABLE,
                    "this node cannot tell whether the token is still good; resume on another node"));
            return;
        }
        doubtedMs += DOUBT_STEP_MS;
        isHandingOver = true;
        loop.schedule(DOUBT_STEP_MS, () -> loop.contain(this::handOver, abort));
    }

    /** Deliveries leave in order, so this is the oldest. */
    private void sent() {
        Handover oldest = unsent.remove();
        if (!closed) {
            lineBytes -= oldest.lineBytes();
            pieceBytes -= oldest.pieceBytes();
            allowance.hold(-oldest.lineBytes() - oldest.pieceBytes());
            allowance.onSent(oldest.lineBytes() + oldest.pieceBytes());
            loop.contain(this::fetch, abort);
            loop.contain(onSent, abort);
        }
    }
}
