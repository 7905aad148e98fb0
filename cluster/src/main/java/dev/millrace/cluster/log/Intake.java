package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.StampSummary;
import dev.millrace.engine.time.Stamps;
import dev.millrace.records.Ack;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Priority;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The door of the log. It refuses a request before spending anything on it, or else parses it and passes it on. */
final class Intake {
    /** Bodies up to these sizes take less time to check than to hand to another thread and back. */
    private static final int BINARY_BYTES_ON_LOOP = 16 << 10;

    private static final int TEXT_BYTES_ON_LOOP = 1 << 10;

    private static final int REQUEST_OVERHEAD_BYTES = 512;
    private static final long MIN_RETRY_MS = 10;
    private static final long MAX_RETRY_MS = 2_000;

    private final Environment environment;
    private final Ticks ticks;
    private final BatchStore store;
    private final Copier copier;
    private final ParseQueue parsing;
    private final Packer packer;
    private final HoldUps holdUps;
    private final long unansweredLimitBytes;
    private long unansweredBytes;

    /** A moving average, and so about how long the requests that are now in hand will take to leave. */
    private double answerMs;

    private long recordsEntered;
    private long recordsLate;
    private long requestsRefused;

    Intake(
            Environment environment,
            Messenger messenger,
            Ticks ticks,
            long memoryBytes,
            BatchStore store,
            HoldUps holdUps) {
        this.holdUps = holdUps;
        this.environment = environment;
        this.ticks = ticks;
        this.store = store;
        this.copier = new Copier(environment, messenger, ticks.view());
        this.parsing = new ParseQueue(environment);
        this.packer = new Packer(environment, ticks, copier);
        this.unansweredLimitBytes = Math.min(memoryBytes / 8, 128 << 20);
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

    long requestsRefused() {
        return requestsRefused;
    }

    double parseWaitMs() {
        return parsing.waitMs();
    }

    void ingest(
            String name,
            RecordFormat format,
            Bytes body,
            @Nullable ProducerNumber number,
            CompletableFuture<Ack> reply) {
        MillraceException refusal =
                refusal(StreamInfo.priorityOf(ticks.view().catalog().findStream(name)));
        if (refusal != null) {
            refuse(reply, refusal);
            return;
        }
        Ticket ticket = new Ticket(reply, body.length());
        ticks.findStream(name, stream -> parse(stream, format, body, number, ticket), ticket::fail);
    }

    private @Nullable MillraceException refusal(Priority priority) {
        if (ticks.self() != null && ticks.silenceMs() > Ticks.CUT_OFF_MS) {
            return new MillraceException(
                    ErrorCode.UNAVAILABLE,
                    "this node has not heard from the sequencer for " + ticks.silenceMs() + " ms; nothing was applied");
        }
        if (store.isFull() || copier.areHoldersFull()) {
            return Copier.diskFull();
        }
        // A flood of one priority leaves room for those above it.
        double room = switch (priority) {
            case LOW -> 0.5;
            case NORMAL -> 1;
            case HIGH -> 1.5;
        };
        if (unansweredBytes > room * unansweredLimitBytes || parsing.shareFilled() > room) {
            long retryMs = Math.max(MIN_RETRY_MS, Math.min(MAX_RETRY_MS, Math.round(answerMs)));
            return new MillraceException(ErrorCode.OVERLOADED, "too many records are waiting on this node", retryMs);
        }
        return null;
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
        if (body.length() <= (format == RecordFormat.BINARY ? BINARY_BYTES_ON_LOOP : TEXT_BYTES_ON_LOOP)) {
            parseNow(stream, format, body, number, ticket, now).run();
            return;
        }
        parsing.submit(body.length(), () -> parseNow(stream, format, body, number, ticket, now));
    }

    /** Safe on any thread. Gives what is left to do on the loop. */
    private Runnable parseNow(
            StreamInfo stream,
            RecordFormat format,
            Bytes body,
            @Nullable ProducerNumber number,
            Ticket ticket,
            long now) {
        try {
            EncodedRows rows = format.parse(stream.schema(), body);
            long digest =
                    number == null ? 0 : (long) body.length() << Integer.SIZE | Integer.toUnsignedLong(body.checksum());
            Stamps stamps = Stamps.of(stream.schema(), rows);
            StampSummary summary = stamps == null ? null : stamps.summarize(now);
            Parcel parcel =
                    new Parcel(rows.bytes(), new Submission.Request(rows.rowCount(), number, digest, summary), ticket);
            return () -> {
                ticket.streamId = stream.id();
                ticket.stamps = stamps;
                ticket.charge(parcel.bytes() + (stamps == null ? 0 : stamps.bytes()));
                packer.add(stream, parcel);
            };
        } catch (MillraceException badBody) {
            return () -> refuseUnlessChanged(
                    stream, fresh -> parse(fresh, format, body, number, ticket), () -> ticket.fail(badBody));
        }
    }

    /** A body may be bad only because this node has yet to hear of a new column, or of a new stream of that name. */
    private void refuseUnlessChanged(StreamInfo stream, Consumer<StreamInfo> again, Runnable refuse) {
        ticks.afterFreshTick(
                () -> {
                    StreamInfo fresh = ticks.view().catalog().stream(stream.name());
                    if (fresh == null || fresh.equals(stream)) {
                        refuse.run();
                    } else {
                        again.accept(fresh);
                    }
                },
                noTick -> refuse.run());
    }

    /** A request that was let in. Its bytes count against the limit until it is answered. */
    private final class Ticket implements Parcel.Answer {
        private final CompletableFuture<Ack> reply;
        private final long arrivedMs = environment.clock().steadyMs();
        private long chargedBytes;
        private int streamId;
        private @Nullable Stamps stamps;

        Ticket(CompletableFuture<Ack> reply, int bodyBytes) {
            this.reply = reply;
            charge(bodyBytes);
        }

        void charge(long bytes) {
            unansweredBytes -= chargedBytes;
            chargedBytes = bytes + REQUEST_OVERHEAD_BYTES;
            unansweredBytes += chargedBytes;
        }

        @Override
        public void acknowledge(Ack ack, long watermark, BitSet repeats) {
            unansweredBytes -= chargedBytes;
            answerMs += (environment.clock().steadyMs() - arrivedMs - answerMs) / 16;
            recordsEntered += ack.duplicate() ? 0 : ack.accepted();
            if (stamps == null) {
                reply.complete(ack);
                return;
            }
            int late = stamps.without(repeats).countLate(ack.acceptedAt(), watermark);
            recordsLate += ack.duplicate() ? 0 : late;
            if (!ack.duplicate() && stamps.neededHold(ack.acceptedAt(), watermark, HoldUps.BACKLOG_MS)) {
                holdUps.onCatchingUp(streamId);
            }
            reply.complete(ack.withLate(late));
        }

        @Override
        public void fail(MillraceException error) {
            unansweredBytes -= chargedBytes;
            refuse(reply, error);
        }
    }
}
