package dev.millrace.cluster.derived;

import dev.millrace.cluster.admission.Client;
import dev.millrace.cluster.routing.Ingest;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.Marks;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.derived.Alignment;
import dev.millrace.engine.derived.DerivedRows;
import dev.millrace.engine.derived.InputWindow;
import dev.millrace.engine.derived.RowWeight;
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
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes one derived stream from the place that the view has, one piece at a time. At trouble that may pass it closes, and a new one begins. Any other ends the stream. */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome is handled.
final class Deriver {
    private static final int PIECE_BYTES = 1 << 20;
    private static final int LEAST_PIECE_BYTES = 384 << 10;

    /** What a row takes in the partial of a reader that keeps a few values. */
    private static final int LIGHT_ROW_BYTES = 128;

    /** A piece that takes twice as long is sent again, by this node or by one that steps in. */
    private static final long PIECE_MS = 750;

    /** So short a time says nothing of the links' room. */
    private static final long PROMPT_MS = 100;

    private static final long LEAST_RETRY_MS = 20;
    private static final long TICK_WAIT_MS = 5;

    /** With no rows, the watermark moves at least so often. */
    private static final long BEAT_MS = 1_000;

    /** The piece may be in the log, or the stream has gone on or away without it. The view will tell. */
    private static final Set<ErrorCode> OVERTAKEN =
            Set.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.POSITION_MOVED, ErrorCode.UNKNOWN_STREAM);

    private final Derivers.Host host;
    private final StreamInfo stream;
    private final Alignment alignment;
    private final DerivedRows rows;
    private final JoinedTables tables;
    private final @Nullable WatermarkRows watermarks;
    private final List<InputReader> inputs = new ArrayList<>();
    /** The bytes of the inputs' windows that are in memory, by their ends. */
    private final NavigableMap<Long, Long> heldBytes = new TreeMap<>();

    /** Those with lines that have yet to be taken. */
    private final Set<InputReader> unread = new LinkedHashSet<>();

    private Place place;

    /** No input has a window that ends between the place and this. */
    private long nextEnd;

    private long cutThrough;
    private long cutAtMs;
    private long piecesSent;
    private int pieceBytes = PIECE_BYTES;
    private long queryVersion = -1;
    private JoinedTables.LongestTexts longestTexts = JoinedTables.LongestTexts.NONE;

    /** The queue's own: by reader. */
    private final Map<Long, RowWeight> weights = new HashMap<>();

    /** For the piece that is on its way. */
    private MemoryAccount.Share.Holding unsent;

    private Marks marks = Marks.NONE;
    private Marks weakMarks = Marks.NONE;
    private @Nullable String failure;
    private boolean busy;
    private boolean closed;

    Deriver(Derivers.Host host, DerivedStream derived) {
        this.host = host;
        stream = host.view().catalog().stream(derived.streamId());
        place = host.view().derived().state(stream.id()).place();
        cutThrough = place.through();
        tables = new JoinedTables(host, derived);
        watermarks = WatermarkRows.of(derived, host.view());
        alignment = new Alignment(derived.lives().length, place.through());
        rows = new DerivedRows(derived.plan(), stream.schema().types(), place);
        for (int input = 0; input < derived.lives().length; input++) {
            inputs.add(new InputReader(this, host, derived, input, alignment));
        }
        unsent = host.room().share().newHolding();
        host.room().addInputs(inputs.size());
        moveTo(place);
        for (int input = 0; input < inputs.size(); input++) {
            long after = Math.max(place.through(), host.view().derived().startOf(stream.id(), input));
            alignment.reach(input, after);
            inputs.get(input).follow(after);
        }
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
        host.room().addInputs(closed ? 0 : -inputs.size());
        closed = true;
        inputs.forEach(InputReader::close);
    }

    void mark(Mark mark) {
        marks = marks.with(mark);
    }

    void markWeakly(Mark mark) {
        weakMarks = weakMarks.with(mark);
    }

    /** The stream ends after the rows that are ready, and its readers stop with this message. */
    void fail(String why) {
        failure = Objects.requireNonNullElse(failure, why);
        proceed();
    }

    /** Negative to give back. */
    void hold(long end, long bytes) {
        heldBytes.merge(end, bytes, (before, more) -> before + more == 0 ? null : before + more);
    }

    long heldAt(long end) {
        return heldBytes.getOrDefault(end, 0L);
    }

    /** Whether every earlier window has come, and has been written. */
    boolean isNext(long end) {
        return alignment.through() >= end - 1 && heldBytes.lowerKey(end) == null;
    }

    void onLines(InputReader input) {
        unread.add(input);
        proceed();
    }

    private void proceed() {
        for (boolean moved = true; moved && !unread.isEmpty(); ) {
            moved = false;
            for (InputReader input : List.copyOf(unread)) {
                moved |= input.takeLines();
            }
            unread.removeIf(input -> !input.hasLines());
        }
        if (busy || closed || !isPieceDue()) {
            return;
        }
        if (alignment.hasReady() && !tables.knowsOf(alignment.through())) {
            busy = true;
            host.environment().loop().schedule(TICK_WAIT_MS, () -> {
                busy = false;
                proceed();
            });
            return;
        }
        busy = true;
        cutAtMs = host.environment().clock().steadyMs();
        List<InputWindow> ready = alignment.takeReady();
        long through = alignment.through();
        Map<Long, Long> closeTimes = tables.date(ready, place);
        if (watermarks != null && through > cutThrough) {
            watermarks.addTo(ready, through);
        }
        cutThrough = through;
        String ending = failure;
        int promptBytes = pieceBytes;
        long evenBytes = host.room().evenBytes();
        followReaders();
        MemoryAccount.Share share = host.room().share();
        host.queue()
                .<Runnable>submit(
                        () -> {
                            try {
                                rows.noteClosed(closeTimes);
                                DerivedRows.Piece piece = cut(
                                        ready,
                                        through,
                                        share.isFull() ? Math.min(evenBytes, promptBytes) : promptBytes);
                                // At once, since the queue may cut many more before the loop hears of this one.
                                MemoryAccount.Share.Holding held = share.newHolding();
                                held.resize(piece.rows().bytes().array().length);
                                return () -> {
                                    unsent = held;
                                    send(piece, piece.to().through() == through ? ending : null);
                                };
                            } catch (MillraceException tooMuch) {
                                return () -> end(tooMuch);
                            }
                        },
                        Runnable::run);
    }

    private void followReaders() {
        Catalog catalog = host.view().catalog();
        JoinedTables.LongestTexts texts = tables.longestTexts();
        if (!texts.equals(longestTexts)) {
            longestTexts = texts;
            queryVersion = -1;
            host.queue().post(weights::clear);
        }
        if (queryVersion != catalog.queryVersion()) {
            queryVersion = catalog.queryVersion();
            List<QueryInfo> readers = catalog.queriesOn(stream.id())
                    .filter(query -> catalog.stop(query.id()) == null && !query.isDropped())
                    .toList();
            host.queue().post(() -> weigh(readers, texts));
        }
    }

    /** On the queue, as is the next. */
    private void weigh(List<QueryInfo> readers, JoinedTables.LongestTexts texts) {
        weights.keySet().retainAll(readers.stream().map(QueryInfo::id).collect(Collectors.toSet()));
        RowWeight most = RowWeight.NONE;
        for (QueryInfo reader : readers) {
            most = most.max(weights.computeIfAbsent(
                    reader.id(), id -> RowWeight.of(reader.registration().plan(), texts::of)));
        }
        rows.limitWeight(most, partialBytes());
    }

    private DerivedRows.Piece cut(List<InputWindow> ready, long through, long mostBytes) {
        return rows.cut(
                ready, through, (int) Math.min(mostBytes, partialBytes()), (int) (partialBytes() / LIGHT_ROW_BYTES));
    }

    /** Half of what a reader that cannot be split is sure of. */
    private long partialBytes() {
        return host.environment().memory().indivisiblePieceBytes() / 2;
    }

    /** A piece with no rows costs as much as any, so mere progress is sent only where a window is likely to close by it, or once in a while. */
    private boolean isPieceDue() {
        long through = alignment.through();
        return failure != null
                || place.through() < cutThrough
                || alignment.hasReady()
                || (through > place.through() && host.environment().clock().steadyMs() - cutAtMs >= BEAT_MS)
                || through / BEAT_MS > place.through() / BEAT_MS
                || through >= nextEnd;
    }

    private void moveTo(Place to) {
        place = to;
        nextEnd = inputs.stream()
                .mapToLong(input -> input.firstEndAfter(to.through()))
                .min()
                .orElseThrow();
    }

    private void end(MillraceException cause) {
        send(new DerivedRows.Piece(new EncodedRows(Bytes.EMPTY, 0), place, List.of()), cause.getMessage());
    }

    private void send(DerivedRows.Piece piece, @Nullable String ending) {
        if (closed) {
            unsent.resize(0);
            return;
        }
        tables.markDoubtful(place, piece.to(), this::mark);
        Condition.Derived plain = new Condition.Derived(stream.id(), place, piece.to(), marks.all(), ending);
        Condition condition = weakMarks.all().isEmpty() ? plain : new Condition.WeaklyMarked(plain, weakMarks.all());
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
                                new ProducerNumber(name, piecesSent++, condition),
                                Client.OWN),
                        reply);
    }

    /** What would take {@link #PIECE_MS} at the pace of this piece. */
    private int sizeAfter(DerivedRows.Piece piece) {
        long tookMs = host.environment().clock().steadyMs() - cutAtMs;
        long bytes = tookMs < PROMPT_MS ? PIECE_BYTES : piece.rows().bytes().length() * PIECE_MS / tookMs;
        return (int) Math.max(LEAST_PIECE_BYTES, Math.min(PIECE_BYTES, bytes));
    }

    private void onReply(DerivedRows.Piece piece, @Nullable String ending, @Nullable MillraceException error) {
        if (error == null || !error.code().retryable()) {
            unsent.resize(0);
        }
        if (error == null && ending == null) {
            moveTo(piece.to());
            pieceBytes = sizeAfter(piece);
            marks = marks.endingAfter(place.through());
            weakMarks = weakMarks.endingAfter(place.through());
            busy = false;
            piece.spent().forEach(window -> inputs.get(window.input()).release(window));
            proceed();
        } else if (error != null && error.code().retryable()) {
            host.environment()
                    .loop()
                    .schedule(Math.max(LEAST_RETRY_MS, error.retryAfterMs()), () -> send(piece, ending));
        } else if (error != null
                && !OVERTAKEN.contains(error.code())
                && piece.rows().rowCount() > 0) {
            end(error);
        } else {
            close();
        }
    }
}
