package dev.millrace.cluster.log;

import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.log.history.TickStore;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.LoggedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a stream back by offset: the history says which batches come next, and their holders give the rows. */
final class PageReader {
    private static final int PAGE_BYTES = 2 << 20;
    private static final int PAGE_BATCHES = 512;

    /** A node that is still filling its history gives up after this many pages of ticks, and another can answer. */
    private static final int MAX_SEARCH_STEPS = 64;

    private static final long BUSY_RETRY_MS = 100;

    private final Ticks ticks;
    private final ClusterView view;
    private final TickStore history;
    private final BatchSource source;
    private final MemoryAccount.Share memory;

    /** Whoever sends a page on charges it meanwhile, and gives it up if its reader is slow once the share is full. */
    private final long mostBytes;

    PageReader(Ticks ticks, TickStore history, BatchSource source, MemoryAccount account) {
        this.ticks = ticks;
        this.view = ticks.view();
        this.history = history;
        this.source = source;
        memory = account.share(MemoryUse.LOG_READS);
        mostBytes = Math.max(4 * PAGE_BYTES, memory.limitBytes() + account.indivisiblePieceBytes());
    }

    void read(StreamInfo stream, long fromOffset, CompletableFuture<LogPage> reply) {
        if (fromOffset < 0) {
            reply.completeExceptionally(new MillraceException(ErrorCode.BAD_REQUEST, "an offset cannot be negative"));
        } else if (memory.usedBytes() + PAGE_BYTES > mostBytes) {
            reply.completeExceptionally(new MillraceException(
                    ErrorCode.OVERLOADED, "this node is serving too many reads of the log", BUSY_RETRY_MS));
        } else {
            memory.take(PAGE_BYTES);
            Read read = new Read(stream, fromOffset, reply);
            ticks.answerAfterFreshTick(read::start, read::fail);
        }
    }

    private record Located(long acceptedAt, TickBatch batch) {}

    private final class Read {
        private final StreamInfo stream;
        private final CompletableFuture<LogPage> reply;
        private final ArrayDeque<Located> toFetch = new ArrayDeque<>();
        private final List<LoggedRows> fetched = new ArrayList<>();
        private long nextOffset;
        private long endOffset;
        private long endTick;
        private long bytes;

        Read(StreamInfo stream, long fromOffset, CompletableFuture<LogPage> reply) {
            this.stream = stream;
            this.nextOffset = fromOffset;
            this.reply = reply;
        }

        void start() {
            if (!view.catalog().isLive(stream)) {
                fail(dropped());
                return;
            }
            endOffset = view.nextOffset(stream.id());
            endTick = view.tickIndex();
            if (nextOffset >= endOffset) {
                finish();
            } else {
                history.findTick(stream, nextOffset, index -> search(index, MAX_SEARCH_STEPS));
            }
        }

        void fail(MillraceException error) {
            memory.giveBack(PAGE_BYTES);
            reply.completeExceptionally(error);
        }

        /** The stream was looked up in an older view. If its name has been used again, it must not be called unknown. */
        private MillraceException dropped() {
            String name = stream.name().written();
            return view.catalog().stream(stream.name()) == null
                    ? new MillraceException(ErrorCode.UNKNOWN_STREAM, "there is no stream named " + name)
                    : new MillraceException(ErrorCode.UNAVAILABLE, name + " was dropped, and now names a new stream");
        }

        private void search(long index, int stepsLeft) {
            long fromIndex = Math.max(index, view.cut().firstKeptTick());
            if (fromIndex > endTick) {
                failPastRetention(endOffset);
                return;
            }
            history.read(fromIndex, page -> {
                page.forEach(this::collect);
                if (!toFetch.isEmpty()) {
                    onLocated(toFetch.element().batch().firstOffset());
                } else if (!page.isEmpty() && stepsLeft > 0) {
                    search(fromIndex + page.size(), stepsLeft - 1);
                } else {
                    fail(new MillraceException(ErrorCode.UNAVAILABLE, "this node cannot yet find " + place()));
                }
            });
        }

        private void collect(Tick tick) {
            if (tick.index() > endTick || tick.time() <= view.retentions().expiredThrough(stream.id())) {
                return;
            }
            for (TickBatch batch : tick.batches()) {
                boolean isAhead = batch.rowCount() > 0 && batch.firstOffset() + batch.rowCount() > nextOffset;
                if (batch.streamId() == stream.id() && isAhead && toFetch.size() < PAGE_BATCHES) {
                    toFetch.add(new Located(tick.acceptedAt(), batch));
                }
            }
        }

        private void onLocated(long firstKeptOffset) {
            if (firstKeptOffset > nextOffset) {
                failPastRetention(firstKeptOffset);
            } else {
                fetchNext();
            }
        }

        private void fetchNext() {
            Located next = toFetch.poll();
            if (next == null || bytes >= PAGE_BYTES) {
                finish();
                return;
            }
            TickBatch batch = next.batch();
            source.fetch(batch, result -> {
                if (result instanceof BatchSource.Fetched.Found found) {
                    fetched.add(new LoggedRows(
                            stream.id(),
                            stream.schema(),
                            next.acceptedAt(),
                            batch.firstOffset(),
                            found.rows(),
                            batch.skipped(),
                            batch.watermark()));
                    nextOffset = batch.firstOffset() + batch.rowCount();
                    // Rows that pack into almost nothing still cost the reader something each.
                    bytes += Math.max(found.rows().length(), (long) Long.BYTES * batch.rowCount());
                    fetchNext();
                } else if (!fetched.isEmpty()) {
                    finish();
                } else if (next.acceptedAt() < view.retentions().expiredThrough(stream.id())) {
                    toFetch.clear();
                    start();
                } else if (result instanceof BatchSource.Fetched.Gone) {
                    fail(new MillraceException(
                            ErrorCode.DATA_LOST,
                            "every copy of " + place() + " is gone; read on from offset "
                                    + (batch.firstOffset() + batch.rowCount())));
                } else {
                    fail(new MillraceException(ErrorCode.UNAVAILABLE, "no node that answers has " + place()));
                }
            });
        }

        private void failPastRetention(long firstKeptOffset) {
            fail(new MillraceException(
                    ErrorCode.PAST_RETENTION,
                    place() + " is past retention; the log now starts at offset " + firstKeptOffset));
        }

        private String place() {
            return "offset " + nextOffset + " of stream " + stream.name().written();
        }

        private void finish() {
            memory.giveBack(PAGE_BYTES);
            reply.complete(new LogPage(fetched, nextOffset, endOffset));
        }
    }
}
