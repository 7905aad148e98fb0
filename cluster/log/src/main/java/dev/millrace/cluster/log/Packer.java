package dev.millrace.cluster.log;

import dev.millrace.cluster.log.batches.Copier;
import dev.millrace.cluster.log.batches.Copy;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Slowest;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Invariants;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Packs each stream's requests into batches, and sees each batch into a tick. On a quiet node a request leaves at once;
 * on a busy one it waits a few milliseconds for company.
 */
final class Packer {
    /** With its headers a batch stays under a mebibyte, which is where small heaps start to treat arrays specially. */
    private static final int BATCH_BYTES = 1_000_000;

    private static final int BATCH_ROWS = 1 << 18;
    private static final int BATCH_REQUESTS = 1024;

    /** In tick time. It is well past the time that copying and submitting may take. */
    private static final long DEADLINE_MS = 15_000;

    /** In place of the tick that a batch is for, if it did not wait for a round. */
    private static final long ANY_TICK = -1;

    private static final BitSet NO_REPEATS = new BitSet(0);

    private static final Function<Submission.SyncedBatch, Submission> AS_UPDATES = Submission.UpdatingBatch::new;

    private static final class OpenBatch {
        final StreamInfo stream;
        final List<ParsedRequest> parcels = new ArrayList<>();
        int bytes;
        int rows;
        final long openedAtMs;

        OpenBatch(StreamInfo stream, long openedAtMs) {
            this.openedAtMs = openedAtMs;
            this.stream = stream;
        }

        boolean hasRoomFor(ParsedRequest parcel) {
            return bytes + parcel.bytes() <= BATCH_BYTES
                    && rows + parcel.request().rowCount() <= BATCH_ROWS
                    && parcels.size() < BATCH_REQUESTS;
        }

        void add(ParsedRequest parcel) {
            parcels.add(parcel);
            bytes += parcel.bytes();
            rows += parcel.request().rowCount();
        }

        Bytes joinRows() {
            if (parcels.size() == 1) {
                return parcels.get(0).rows();
            }
            ByteWriter out = new ByteWriter(bytes);
            parcels.forEach(parcel -> out.putRaw(parcel.rows()));
            return out.view();
        }
    }

    /** It keeps no parcel, so that the bodies of the requests can be collected young. */
    private record ClosedBatch(
            StreamInfo stream,
            Bytes rows,
            int rowCount,
            List<Submission.Request> requests,
            List<ParsedRequest.Answer> answers,
            boolean followsOthers,
            Function<Submission.SyncedBatch, Submission> wrap,
            long openedAtMs,
            long closedAtMs,
            long forTickMs) {
        void fail(MillraceException error) {
            answers.forEach(answer -> answer.fail(error));
        }

        ClosedBatch asUpdates() {
            return new ClosedBatch(
                    stream,
                    rows,
                    rowCount,
                    requests,
                    answers,
                    followsOthers,
                    AS_UPDATES,
                    openedAtMs,
                    closedAtMs,
                    forTickMs);
        }
    }

    private final Loop loop;
    private final Clock clock;
    private final Ticks ticks;
    private final Copier copier;
    private final Slowest slowest;
    private final Int2ObjectMap<OpenBatch> openByStream = new Int2ObjectLinkedOpenHashMap<>();
    private final SubmissionOrder order = new SubmissionOrder();
    private final RoundLead lead = new RoundLead();
    private long fullBytes = BATCH_BYTES;
    private TableKeys tableKeys = (tableId, rows) -> false;
    private boolean roundComing;
    /** On the wall clock. The steady one begins its milliseconds elsewhere, so a round could leave early, and then once more. */
    private long nextRoundMs;

    /** The time of the tick that the next round is for. */
    private long nextTickMs;

    private long lastNumber;
    private long rowsCopiedAsChosen;
    private long rowsRaced;

    Packer(Environment environment, Ticks ticks, Copier copier) {
        this.loop = environment.loop();
        this.clock = environment.clock();
        this.ticks = ticks;
        this.copier = copier;
        this.slowest = environment.timings().slowest();
    }

    StepCounts copyCounts() {
        return new StepCounts("copy", rowsCopiedAsChosen, rowsRaced, 0);
    }

    void findKeysIn(TableKeys tables) {
        tableKeys = tables;
    }

    boolean addsNoKey(StreamInfo table, Bytes rows) {
        return tableKeys.addsNone(table.id(), rows);
    }

    void setFullBytes(long bytes) {
        fullBytes = bytes;
    }

    void add(StreamInfo stream, ParsedRequest parcel) {
        if (!roundComing) {
            roundComing = true;
            long waitMs = Math.min(nextRoundMs - clock.wallMs(), ticks.view().tickPeriodMs() + 1);
            if (waitMs > 0) {
                // Behind the requests that have yet to wake the loop, so that they are in it.
                loop.schedule(waitMs, () -> loop.execute(() -> sendRound(nextTickMs)));
            } else {
                loop.execute(() -> sendRound(ANY_TICK));
            }
        }
        OpenBatch batch = openByStream.get(stream.id());
        if (batch == null
                || !batch.hasRoomFor(parcel)
                || batch.stream.schema().version() != stream.schema().version()) {
            if (batch != null) {
                send(batch, ANY_TICK);
            }
            batch = new OpenBatch(stream, clock.steadyMs());
            openByStream.put(stream.id(), batch);
        }
        batch.add(parcel);
        if (batch.bytes >= fullBytes) {
            openByStream.remove(stream.id());
            send(batch, ANY_TICK);
        }
    }

    /** For a request that follows another. It waits for no round. */
    void sendAlone(StreamInfo stream, ParsedRequest parcel) {
        OpenBatch alone = new OpenBatch(stream, clock.steadyMs());
        alone.add(parcel);
        ProducerNumber number = Objects.requireNonNull(parcel.request().number());
        send(close(
                alone,
                ANY_TICK,
                stampsOf(alone)
                        .andThen(batch -> new Submission.Follower(
                                number.producerId(), number.after().orElseThrow(), batch))));
    }

    /** A request that was applied before gets its first reply, whatever stands in its way now. */
    void refuseUnlessRepeat(StreamInfo stream, ParsedRequest parcel, MillraceException refusal) {
        refuseUnlessRepeat(stream, parcel.request(), parcel.answer(), refusal);
    }

    private void refuseUnlessRepeat(
            StreamInfo stream, Submission.Request request, ParsedRequest.Answer answer, MillraceException refusal) {
        if (request.number() == null) {
            answer.fail(refusal);
            return;
        }
        ticks.submit(new Submission.Recall(stream.id(), request.number(), request.digest()), outcome -> {
            if (outcome instanceof Outcome.Done) {
                answer.fail(refusal);
            } else {
                answer(List.of(request), List.of(answer), outcome);
            }
        });
    }

    private void sendRound(long forTickMs) {
        roundComing = false;
        long periodMs = ticks.view().topology().tickPeriodMs();
        long nowMs = clock.wallMs();
        long leadMs = lead.ms(periodMs);
        // The lead may have shrunk since this round was timed.
        long fromMs = Math.max(nowMs + leadMs, Math.min(forTickMs, nowMs + periodMs / 2));
        nextTickMs = fromMs + periodMs - Math.floorMod(fromMs, periodMs);
        nextRoundMs = nextTickMs - leadMs;
        List<OpenBatch> batches = List.copyOf(openByStream.values());
        openByStream.clear();
        batches.forEach(batch -> send(batch, forTickMs));
    }

    private void send(OpenBatch batch, long forTickMs) {
        send(close(batch, forTickMs, stampsOf(batch)));
    }

    private ClosedBatch close(OpenBatch batch, long forTickMs, Function<Submission.SyncedBatch, Submission> wrap) {
        List<ParsedRequest.Answer> answers = new ArrayList<>(batch.parcels.size());
        List<Submission.Request> requests = new ArrayList<>(batch.parcels.size());
        boolean followsOthers = false;
        for (ParsedRequest parcel : batch.parcels) {
            answers.add(parcel.answer());
            requests.add(parcel.request());
            followsOthers |= followsAnother(parcel.request());
        }
        return new ClosedBatch(
                batch.stream,
                batch.joinRows(),
                batch.rows,
                requests,
                answers,
                followsOthers,
                wrap,
                batch.openedAtMs,
                clock.steadyMs(),
                forTickMs);
    }

    private void send(ClosedBatch batch) {
        Member self = ticks.self();
        if (self == null) {
            batch.fail(Intake.notJoined());
            return;
        }

        BatchId id = new BatchId(self.incarnation(), ++lastNumber);
        int streamId = batch.stream.id();
        int schemaVersion = batch.stream.schema().version();
        long deadline = ticks.view().time() + DEADLINE_MS;
        SubmissionOrder.Slot slot = order.add(streamId, batch.followsOthers);
        copier.copy(
                ticks.view().member(self.id()),
                new Copy(id, streamId, batch.stream.retentionMs(), deadline, batch.rows),
                durable -> {
                    long copiedAtMs = clock.steadyMs();
                    rowsRaced += durable.wasRaced() ? batch.rowCount : 0;
                    rowsCopiedAsChosen += durable.wasRaced() ? 0 : batch.rowCount;
                    slot.submit(() -> ticks.submit(
                            batch.wrap.apply(new Submission.SyncedBatch(
                                    new Submission.DurableBatch(
                                            id, streamId, schemaVersion, durable.holders(), batch.requests, deadline),
                                    durable.syncedBy())),
                            outcome -> {
                                noteTrail(batch, durable, copiedAtMs);
                                settle(batch, deadline, outcome);
                            }));
                },
                error -> {
                    slot.giveUp();
                    batch.fail(error);
                });
    }

    private void noteTrail(ClosedBatch batch, Copier.Durable durable, long copiedAtMs) {
        long tookMs = clock.steadyMs() - batch.openedAtMs;
        slowest.note(
                "batch",
                clock.wallMs() - tookMs,
                tookMs,
                () -> List.of(
                        new Slowest.Hop("packed", batch.closedAtMs - batch.openedAtMs),
                        new Slowest.Hop("copied", copiedAtMs - batch.openedAtMs, durable.awaited())));
    }

    /** One that was prompt can have missed its deadline only because the log's time jumped, so it is sent again as a new batch. */
    private void settle(ClosedBatch batch, long deadline, Outcome outcome) {
        if (batch.forTickMs != ANY_TICK && outcome instanceof Outcome.Logged logged) {
            lead.onLogged(batch.forTickMs, logged.acceptedAt() + 1, ticks.view().tickPeriodMs());
        }
        if (outcome instanceof Outcome.Refused
                && ticks.view().time() > deadline
                && clock.steadyMs() - batch.closedAtMs < Patience.STALL_MS) {
            send(batch);
        } else if (outcome instanceof Outcome.Refused refused
                && refused.code() == ErrorCode.LIMIT_EXCEEDED
                && batch.stream.schema().isTable()) {
            onRefusedForWindows(batch, refused);
        } else {
            answer(batch.requests, batch.answers, outcome);
        }
    }

    /** The leader sees no rows, so it took each for a new one. It refuses so only from the ninth edition. */
    private void onRefusedForWindows(ClosedBatch batch, Outcome.Refused refused) {
        if (!batch.wrap.equals(AS_UPDATES) && addsNoKey(batch.stream, batch.rows)) {
            send(batch.asUpdates());
            return;
        }
        for (int i = 0; i < batch.requests.size(); i++) {
            refuseUnlessRepeat(batch.stream, batch.requests.get(i), batch.answers.get(i), refused.toException());
        }
    }

    private static boolean followsAnother(Submission.Request request) {
        return request.number() != null && request.number().after().isPresent();
    }

    private static Function<Submission.SyncedBatch, Submission> stampsOf(OpenBatch batch) {
        Watermark rule = batch.stream.schema().watermark();
        if (rule == null || rule.isDerived()) {
            return synced -> synced;
        }
        long[] senders = batch.parcels.stream().mapToLong(ParsedRequest::sender).toArray();
        long[] medians = batch.parcels.stream().mapToLong(ParsedRequest::median).toArray();
        return synced -> new Submission.StampedBatch(synced, senders, medians);
    }

    private static void answer(List<Submission.Request> requests, List<ParsedRequest.Answer> answers, Outcome outcome) {
        if (outcome instanceof Outcome.Logged logged) {
            answerLogged(requests, answers, logged, NO_REPEATS, List.of());
        } else if (outcome instanceof Outcome.Sifted sifted) {
            answerSifted(requests, answers, sifted, List.of());
        } else if (outcome instanceof Outcome.Screened screened) {
            answerSifted(requests, answers, screened.sifted(), screened.refused());
        } else if (outcome instanceof Outcome.Refused refused) {
            answers.forEach(answer -> answer.fail(refused.toException()));
        } else {
            Invariants.check(outcome instanceof Outcome.Unknown, "a batch is logged, refused or in doubt");
            for (int i = 0; i < requests.size(); i++) {
                answers.get(i).fail(Log.inDoubt("the sequencer", requests.get(i).number() != null));
            }
        }
    }

    private static void answerSifted(
            List<Submission.Request> requests,
            List<ParsedRequest.Answer> answers,
            Outcome.Sifted sifted,
            List<Outcome.RefusedIn> refused) {
        BitSet repeats = new BitSet();
        for (int pair = 0; pair < sifted.repeats().length; pair += 2) {
            repeats.set(sifted.repeats()[pair], sifted.repeats()[pair + 1]);
        }
        answerLogged(requests, answers, sifted.logged(), repeats, refused);
    }

    private static void answerLogged(
            List<Submission.Request> requests,
            List<ParsedRequest.Answer> answers,
            Outcome.Logged logged,
            BitSet repeats,
            List<Outcome.RefusedIn> refused) {
        int nextRefused = 0;
        Deque<Outcome.LeftOut> exceptions = new ArrayDeque<>(logged.exceptions());
        long offset = logged.firstOffset();
        int row = 0;
        for (int i = 0; i < requests.size(); i++) {
            int rowCount = requests.get(i).rowCount();
            if (!exceptions.isEmpty() && exceptions.element().request() == i) {
                answerLeftOut(answers.get(i), exceptions.remove());
            } else {
                BitSet own = repeats.isEmpty() ? NO_REPEATS : repeats.get(row, row + rowCount);
                int taken = rowCount - own.cardinality();
                Ack ack = new Ack(taken, logged.acceptedAt(), offset, false);
                if (nextRefused < refused.size() && refused.get(nextRefused).request() == i) {
                    ack = ack.withRefused(refused.get(nextRefused++).lines());
                }
                answers.get(i).acknowledge(ack, logged.watermark(), own);
                offset += taken;
            }
            row += rowCount;
        }
    }

    private static void answerLeftOut(ParsedRequest.Answer answer, Outcome.LeftOut leftOut) {
        Outcome.FirstReply first = leftOut.firstReply();
        if (first != null) {
            answer.acknowledge(
                    new Ack(first.accepted(), first.acceptedAt(), first.firstOffset(), true)
                            .withPosition(first.position()),
                    leftOut.watermark(),
                    NO_REPEATS);
        } else {
            answer.fail(Objects.requireNonNull(leftOut.refusal()).toException());
        }
    }
}
