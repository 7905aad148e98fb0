package dev.millrace.server.postgres.read;

import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.runtime.GatheredReply;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ResultValues;
import dev.millrace.records.RowPieces;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.postgres.wire.PgException;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.server.postgres.wire.Values;
import dev.millrace.server.runtime.ReplyBudget;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a range of windows, by way of a subscription. It ends only once a later window or a progress line proves that
 * the range is whole. The subscription bounds what waits here, since a delivery counts as sent only when it has been read.
 */
final class WindowScan implements Source, Subscriber {
    private static final long POLL_MS = 5;
    private static final long NOTICE_POLL_MS = 2;
    private static final long PATIENCE_S = 10;

    /** A row is held as bytes, and then as text too. */
    private static final int COPIES = 3;

    private record Delivered(Iterator<ResultLine> lines, Runnable sent) {}

    private final Context context;
    private final KeptResults kept;
    private final WindowRange range;
    private final BlockingQueue<Delivered> deliveries = new LinkedBlockingQueue<>();
    private RangeNotices notices;
    private @Nullable CompletableFuture<Subscription> subscription;
    private Delivered delivered = new Delivered(Collections.emptyIterator(), () -> {});
    private ResultLine.@Nullable Window window;
    private ByteReader values = new ByteReader(Bytes.EMPTY);

    /** Null unless more of the window is to come. */
    private @Nullable RowPieces pieces;

    /** Every window through this has come. */
    private long reached;

    private final ReplyBudget.Part longRow;

    /** Of the row whose pieces are being gathered. */
    private long gatheredBytes;

    /** Of the long rows that are in the caller's batch, or about to be. */
    private long givenBytes;

    /** What has been delivered and not yet read. It is in the subscription's account until that fails. */
    private final AtomicLong unreadBytes = new AtomicLong();

    private final ReplyBudget.Part leftOver;

    private long waitedNanos;
    private boolean toldOfLoss;
    private volatile boolean closed;

    WindowScan(Context context, KeptResults kept, WindowRange range) {
        this.context = context;
        this.kept = kept;
        this.range = range;
        reached = range.after();
        notices = new RangeNotices(kept, range);
        longRow = context.reader().newPart();
        leftOver = context.reader().newPart();
    }

    @Override
    public void deliver(List<ResultLine> lines, Runnable sent) {
        long bytes = lines.stream().mapToLong(ResultLine::rowBytes).sum();
        long unread = unreadBytes.addAndGet(bytes);
        deliveries.add(new Delivered(lines.iterator(), () -> {
            unreadBytes.addAndGet(-bytes);
            sent.run();
        }));
        if (!lines.isEmpty() && lines.get(lines.size() - 1) instanceof ResultLine.Failed && !closed) {
            leftOver.resize(COPIES * unread);
        }
    }

    @Override
    public int fill(ColumnBatch batch) {
        givenBytes = values.remaining() > 0 ? givenBytes : 0;
        int count = 0;
        while (count < batch.capacity()) {
            if (window != null && values.remaining() > 0) {
                readRow(window, batch, count++);
            } else if (reached >= range.through() && pieces == null) {
                unsubscribe();
                break;
            } else if (delivered.lines().hasNext()) {
                take(delivered.lines().next());
            } else if (count > 0) {
                break;
            } else {
                delivered.sent().run();
                delivered = awaitDelivery();
            }
        }
        return count;
    }

    @Override
    public void close() {
        closed = true;
        longRow.resize(0);
        leftOver.resize(0);
        unsubscribe();
    }

    private void unsubscribe() {
        if (subscription != null) {
            var unused = subscription.thenAccept(Subscription::cancel);
        }
    }

    private void readRow(ResultLine.Window from, ColumnBatch batch, int row) {
        int partial = batch.columnCount() - 2;
        batch.column(Relation.WINDOW_START.index()).longs[row] = from.start();
        batch.column(Relation.WINDOW_END.index()).longs[row] = from.end();
        for (int column = Relation.WINDOW_END.index() + 1; column < partial; column++) {
            ResultValues.read(values, batch.column(column), row);
        }
        batch.column(partial).longs[row] = from.isPartial() ? 1 : 0;
        batch.column(partial + 1).longs[row] = from.gap() ? 1 : 0;
    }

    private void take(ResultLine line) {
        if (line instanceof ResultLine.StreamNotice shared) {
            notices.add(shared.notice());
            return;
        }
        notices.tell(context.notices());
        if (line instanceof ResultLine.Window next) {
            reach(next.end());
            if (next.end() <= range.through() && counts(next.query())) {
                window = next;
                pieces = new RowPieces(
                        next.query().columnNames().size(), next.rows().length() + next.moreBytes());
                takeRows(next.rows());
            }
        } else if (line instanceof ResultLine.MoreRows more) {
            waitedNanos = 0;
            takeRows(more.rows());
        } else if (line instanceof ResultLine.Lost lost) {
            note(lost);
            reach(lost.to());
        } else if (line instanceof ResultLine.Progress progress) {
            reach(progress.time());
        } else if (line instanceof ResultLine.Stopped stopped && counts(stopped.query())) {
            throw Select.stopped(stopped);
        } else if (line instanceof ResultLine.Failed failed) {
            throw PgException.of(failed.error());
        }
    }

    private void takeRows(Bytes piece) {
        if (pieces != null) {
            // A row that spans deliveries is in no other account.
            boolean isLong = gatheredBytes > GatheredReply.SMALL_BYTES;
            longRow.reserve(COPIES * (givenBytes + gatheredBytes + (isLong ? piece.length() : 0)));
            values = new ByteReader(pieces.add(piece));
            gatheredBytes += piece.length() - values.remaining();
            givenBytes += isLong ? values.remaining() : 0;
            pieces = pieces.isComplete() ? null : pieces;
        }
    }

    /** A long loss may be told in thousands of lines, so there is one notice, for the first. */
    private void note(ResultLine.Lost lost) {
        boolean inRange = lost.from() + Math.min(lost.query().sizeMs(), lost.to() - lost.from()) <= range.through();
        if (inRange && counts(lost.query()) && !toldOfLoss) {
            toldOfLoss = true;
            context.notices()
                    .accept("records were lost or made late, so results of "
                            + kept.query().name().written() + " may be missing, first between "
                            + Values.time(lost.from()) + " and " + Values.time(lost.to()));
        }
    }

    /** The name may have been another query's before, or have become one's since. */
    private boolean counts(QueryInfo life) {
        return life.id() >= kept.lives().get(0).id()
                && life.id() <= kept.query().id();
    }

    private void reach(long end) {
        if (end > reached) {
            reached = end;
            waitedNanos = 0;
        }
    }

    private Delivered awaitDelivery() {
        Subscription open = subscribe();
        while (waitedNanos < TimeUnit.SECONDS.toNanos(PATIENCE_S)) {
            context.interruption().check();
            long began = System.nanoTime();
            Delivered next = poll();
            waitedNanos += System.nanoTime() - began;
            if (next != null) {
                return next;
            }
            open.askForProgress();
        }
        throw stale();
    }

    private PgException stale() {
        return SqlState.CANNOT_CONNECT_NOW.because(
                "the results of " + kept.query().name().written() + " have stood at " + Values.time(reached) + " for "
                        + PATIENCE_S + " s, so the answer would be stale");
    }

    private Subscription subscribe() {
        if (subscription != null) {
            return subscription.join();
        }
        subscription = context.node().subscribe(cursorsAfter(range.after(), kept), this);
        if (notices.mayHaveLateRows()) {
            gatherNotices();
        }
        Subscription open = context.interruption().await(subscription);
        open.start();
        return open;
    }

    static List<Cursor> cursorsAfter(long end, KeptResults kept) {
        return List.of(new Cursor(kept.query().name().key(), end).withLife(Cursor.ANY_LIFE));
    }

    /** A later life may have a shorter retention. Its deleted windows are then passed over, by a cursor that is past them all. */
    private void gatherNotices() {
        try {
            gatherNotices(cursorsAfter(range.after(), kept));
        } catch (PgException refusal) {
            if (refusal.state() != SqlState.SNAPSHOT_TOO_OLD) {
                throw refusal;
            }
            notices = RangeNotices.pastDeletedResults(kept, range);
            gatherNotices(List.of(cursorsAfter(kept.through(), kept).get(0).withNoticesAfter(0L)));
        }
    }

    private void gatherNotices(List<Cursor> cursors) {
        CompletableFuture<Subscription> asked = context.node().subscribe(cursors, notices);
        try {
            Subscription open = context.interruption().await(asked);
            open.start();
            long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_S);
            while (!notices.gathered().isDone()) {
                if (System.nanoTime() - deadline > 0) {
                    throw stale();
                }
                context.interruption().check();
                open.askForProgress();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(NOTICE_POLL_MS));
            }
            context.interruption().await(notices.gathered());
        } finally {
            var unused = asked.thenAccept(Subscription::cancel);
        }
    }

    private @Nullable Delivered poll() {
        try {
            return deliveries.poll(POLL_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts a session's thread", e);
        }
    }
}
