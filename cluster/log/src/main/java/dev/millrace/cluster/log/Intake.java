package dev.millrace.cluster.log;

import dev.millrace.cluster.log.batches.BatchStore;
import dev.millrace.cluster.log.batches.Copier;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.LargeArrays;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.table.TableSizes;
import dev.millrace.engine.table.Tables;
import dev.millrace.engine.time.StampSummary;
import dev.millrace.engine.time.Stamps;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Ack;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.Schema;
import dev.millrace.records.text.DayNumbers;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.text.RejectedRows;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The door of the log. It parses a request and passes it on, unless the log can take nothing. */
final class Intake {
    /** Bodies up to these sizes take less time to check than to hand to another thread and back. */
    private static final int BINARY_BYTES_ON_LOOP = 16 << 10;

    private static final int TEXT_BYTES_ON_LOOP = 8 << 10;

    /** Most columns of plain numbers are checked by their headers alone. */
    private static final int NUMBER_BYTES_ON_LOOP = 256 << 10;

    /** A request that only a hold has saved from being this late shows that a backlog is still landing. */
    private static final long BACKLOG_MS = 2_000;

    /** For sorting a request's stamps, however small the heap is said to be. */
    private static final long LEAST_SORTING_BYTES = 1 << 20;

    private static final long LEAST_LONE_SORTING_BYTES = 16 << 20;

    private final Ticks ticks;
    private final BatchStore store;
    private final Copier copier;
    private final Parsers parsing;
    private final Packer packer;
    private final HoldUps holdUps;
    private final ClockWitness clockWitness;
    private final MemoryAccount.Share memory;
    private final MemoryAccount account;
    private final ZeroBasedStreams zeroBased;
    private final StepRoom stepRoom;
    private final Rejections rejections;

    /** What each parser may take to sort a request's stamps, and what one at a time may. */
    private final long sortingBytes;

    private final long loneSortingBytes;
    private long recordsEntered;
    private long recordsLate;
    private long requestsRefused;

    Intake(
            Environment environment,
            Messenger messenger,
            Ticks ticks,
            BatchStore store,
            HoldUps holdUps,
            ClockWitness clockWitness,
            PageReader pages) {
        this.clockWitness = clockWitness;
        this.zeroBased = new ZeroBasedStreams(ticks, pages);
        this.stepRoom = new StepRoom(environment, ticks.view());
        this.rejections = new Rejections(environment.clock());
        this.ticks = ticks;
        this.store = store;
        this.copier = new Copier(environment, messenger, ticks.view());
        this.holdUps = holdUps;
        this.parsing = new Parsers(environment);
        this.packer = new Packer(environment, ticks, copier);
        this.memory = environment.memory().share(MemoryUse.INGEST);
        this.account = environment.memory();
        sortingBytes = Math.max(LEAST_SORTING_BYTES, memory.limitBytes() / environment.cpuCount());
        loneSortingBytes = Math.max(LEAST_LONE_SORTING_BYTES, account.heapBytes() / 5);
    }

    static MillraceException notJoined() {
        return new MillraceException(
                ErrorCode.UNAVAILABLE, "this node has not joined the cluster yet; nothing was applied");
    }

    long recordsEntered() {
        return recordsEntered;
    }

    long recordsLate() {
        return recordsLate;
    }

    Rejections rejections() {
        return rejections;
    }

    long requestsRefused() {
        return requestsRefused;
    }

    void tryJoinsOn(Supplier<Tables> tables) {
        stepRoom.tryJoinsOn(tables);
    }

    void findKeysIn(TableKeys tables) {
        packer.findKeysIn(tables);
    }

    void setFullBatchBytes(long bytes) {
        packer.setFullBytes(bytes);
    }

    double parseCpuMsPerByte() {
        return parsing.cpuMsPerByte();
    }

    double parseDelayMs() {
        return parsing.delayMs();
    }

    StepCounts copyCounts() {
        return packer.copyCounts();
    }

    double copyDelayMs() {
        return copier.delayMs();
    }

    void ingest(
            String name,
            RecordFormat format,
            Bytes body,
            @Nullable ProducerNumber number,
            long sender,
            Turn turn,
            Consumer<Bytes> onParsed,
            CompletableFuture<Ack> reply) {
        MillraceException refusal = refusal(number != null && number.piece() != null, body);
        if (refusal != null) {
            refuse(reply, refusal);
            return;
        }
        Ticket ticket = new Ticket(sender, turn, onParsed, reply);
        ticks.findStream(name, stream -> parse(stream, format, body, number, ticket), ticket::fail);
    }

    private @Nullable MillraceException refusal(boolean isDerived, Bytes body) {
        if (ticks.self() != null && ticks.silenceMs() > ticks.cutOffMs()) {
            return new MillraceException(
                    ErrorCode.UNAVAILABLE,
                    "this node has not heard from the sequencer for " + ticks.silenceMs() + " ms; nothing was applied");
        }
        return store.isFullFor(BatchStore.useOf(isDerived, body)) || (!isDerived && copier.areHoldersFull())
                ? Copier.diskFull()
                : null;
    }

    private void refuse(CompletableFuture<Ack> reply, MillraceException error) {
        if (error.code() == ErrorCode.OVERLOADED || error.code() == ErrorCode.DISK_FULL) {
            requestsRefused++;
        }
        reply.completeExceptionally(error);
    }

    private void parse(
            StreamInfo stream, RecordFormat format, Bytes body, @Nullable ProducerNumber number, Ticket ticket) {
        long now = ticks.view().time();
        boolean sendsStamps = ticks.view().follows(Level8.REQUESTS_CARRY_THEIR_STAMPS);
        if (body.length() <= bytesOnLoop(stream.schema(), format)) {
            parseNow(stream, format, body, number, ticket, now, sendsStamps).run();
            return;
        }
        // Encoded rows are seldom larger than their text.
        ticket.memory.resize(format == RecordFormat.BINARY ? 0 : body.length());
        parsing.submit(body.length(), () -> parseNow(stream, format, body, number, ticket, now, sendsStamps));
    }

    private static int bytesOnLoop(Schema schema, RecordFormat format) {
        if (format != RecordFormat.BINARY) {
            return TEXT_BYTES_ON_LOOP;
        }
        for (Column column : schema.columns()) {
            if (column.type() == ColumnType.VARCHAR || column.type() == ColumnType.TIMESTAMP) {
                return BINARY_BYTES_ON_LOOP;
            }
        }
        return schema.isTable() ? BINARY_BYTES_ON_LOOP : NUMBER_BYTES_ON_LOOP;
    }

    /** Safe on any thread. Gives what is left to do on the loop. */
    private Runnable parseNow(
            StreamInfo stream,
            RecordFormat format,
            Bytes body,
            @Nullable ProducerNumber number,
            Ticket ticket,
            long now,
            boolean sendsStamps) {
        try {
            EncodedRows rows = format.parse(stream.schema(), body);
            // A repeat is the same request with or without a claim of its columns.
            Bytes content = format == RecordFormat.BINARY ? rows.bytes() : body;
            long digest = number == null
                    ? 0
                    : (long) content.length() << Integer.SIZE | Integer.toUnsignedLong(content.checksum());
            Stamps stamps = Stamps.of(stream.schema(), rows);
            StampSummary summary;
            try {
                summary = stamps == null ? null : summarize(stamps, now, ticket.isSortedAlone);
            } catch (MillraceException noRoom) {
                return () -> {
                    if (ticket.isSortedAlone) {
                        ticket.fail(noRoom);
                    } else {
                        ticket.isSortedAlone = true;
                        parsing.submitAlone(
                                body.length(), () -> parseNow(stream, format, body, number, ticket, now, sendsStamps));
                    }
                };
            }
            ProducerNumber sent = sendsStamps
                            && stamps != null
                            && summary != null
                            && number != null
                            && number.condition() instanceof Condition.SeriesPoints points
                    ? new ProducerNumber(
                            number.producerId(), number.sequence(), new Condition.StampedPoints(points, stamps.all()))
                    : number;
            ParsedRequest parcel = new ParsedRequest(
                    rows.bytes(),
                    new Submission.Request(rows.rowCount(), sent, digest, summary),
                    ticket.sender,
                    stamps == null ? -1 : stamps.tailMedian(),
                    ticket);
            long tableBytes = stream.schema().isTable() ? TableSizes.bytesOf(stream.schema(), rows) : 0;
            Runnable pack = () -> {
                MillraceException noRoom = tableBytes == 0
                        ? null
                        : TableRoom.refusalOfLoad(tableBytes, account, () -> packer.addsNoKey(stream, rows.bytes()));
                if (noRoom != null) {
                    packer.refuseUnlessRepeat(stream, parcel, noRoom);
                    return;
                }
                ticket.tableRoom.resize(tableBytes);
                ticket.streamId = stream.id();
                ticket.rejectedStream = RejectedRows.areKeptIn(stream.name(), stream.schema()) ? stream.name() : null;
                ticket.stamps = stamps;
                ticket.memory.resize(
                        Math.max(0, parcel.bytes() - body.length()) + (stamps == null ? 0 : stamps.bytes()));
                ticket.onParsed.accept(rows.bytes());
                ticket.turn.await(
                        ticket.turn.goesAlone()
                                ? () -> packer.sendAlone(stream, parcel)
                                : () -> packer.add(stream, parcel),
                        ticket::fail);
            };
            Runnable take = summary == null
                    ? pack
                    : () -> stepRoom.check(
                            stream, rows, summary, pack, noRoom -> packer.refuseUnlessRepeat(stream, parcel, noRoom));
            DayNumbers.EarlyTime early =
                    format == RecordFormat.BINARY ? null : DayNumbers.earlyTimeIn(stream.schema(), rows);
            if (early == null) {
                return take;
            }
            MillraceException doubt = early.doubt(() -> new String(body.toArray(), StandardCharsets.ISO_8859_1));
            return () -> zeroBased.check(stream, doubt, take, ticket::fail);
        } catch (MillraceException badBody) {
            return () ->
                    refuseUnlessChanged(stream, fresh -> parse(fresh, format, body, number, ticket), badBody, ticket);
        }
    }

    private @Nullable StampSummary summarize(Stamps stamps, long now, boolean isAlone) {
        if (!isAlone) {
            return stamps.summarize(now, sortingBytes);
        }
        AtomicReference<@Nullable StampSummary> summary = new AtomicReference<>();
        if (!LargeArrays.tryToRun(
                "a request's stamps",
                () -> account.freeHeap().spend(loneSortingBytes, () -> {
                    summary.set(stamps.summarize(now, loneSortingBytes));
                    return true;
                }))) {
            throw new MillraceException(
                    ErrorCode.OVERLOADED,
                    "this node has no memory to sort these rows' times; nothing was applied",
                    1000);
        }
        return summary.get();
    }

    /** A body may be bad only because this node has yet to hear of a new column, or of a new stream of that name. */
    private void refuseUnlessChanged(
            StreamInfo stream, Consumer<StreamInfo> again, MillraceException badBody, Ticket ticket) {
        ticks.afterFreshTick(
                () -> {
                    StreamInfo fresh = ticks.view().catalog().stream(stream.name());
                    if (fresh == null || fresh.equals(stream)) {
                        ticket.fail(badBody);
                    } else {
                        again.accept(fresh);
                    }
                },
                ticket::fail);
    }

    /** A request that was let in. Its body has been paid for, and it pays here for whatever more its rows take. */
    private final class Ticket implements ParsedRequest.Answer {
        private final long sender;
        private final Turn turn;
        private final Consumer<Bytes> onParsed;
        private final CompletableFuture<Ack> reply;
        private final MemoryAccount.Share.Holding memory = Intake.this.memory.newHolding();
        private final MemoryAccount.Share.Holding tableRoom =
                account.share(MemoryUse.TABLES).newHolding();
        private boolean isSortedAlone;
        private int streamId;
        private @Nullable Name rejectedStream;
        private @Nullable Stamps stamps;

        Ticket(long sender, Turn turn, Consumer<Bytes> onParsed, CompletableFuture<Ack> reply) {
            this.sender = sender;
            this.turn = turn;
            this.onParsed = onParsed;
            this.reply = reply;
        }

        @Override
        public void acknowledge(Ack ack, long watermark, BitSet repeats) {
            release();

            recordsEntered += ack.duplicate() ? 0 : ack.accepted();
            if (rejectedStream != null && !ack.duplicate() && ack.accepted() > 0) {
                rejections.onEntered(rejectedStream, ack.accepted());
            }
            if (stamps == null) {
                reply.complete(ack);
                return;
            }
            int late = stamps.without(repeats).countLate(ack.acceptedAt(), watermark);
            recordsLate += ack.duplicate() ? 0 : late;
            if (!ack.duplicate() && stamps.neededHold(ack.acceptedAt(), watermark, BACKLOG_MS)) {
                holdUps.onCatchingUp(streamId);
            }
            clockWitness.onAccepted(streamId, stamps, ack.acceptedAt(), watermark);
            reply.complete(ack.withLate(late));
        }

        @Override
        public void fail(MillraceException error) {
            release();
            refuse(reply, error);
        }

        private void release() {
            memory.resize(0);
            tableRoom.resize(0);
        }
    }
}
