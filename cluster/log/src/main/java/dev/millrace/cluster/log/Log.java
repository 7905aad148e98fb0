package dev.millrace.cluster.log;

import dev.millrace.cluster.log.batches.Auditor;
import dev.millrace.cluster.log.batches.BatchCache;
import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.log.batches.BatchStore;
import dev.millrace.cluster.log.batches.Batches;
import dev.millrace.cluster.log.batches.LoggedBatch;
import dev.millrace.cluster.log.history.TickHistory;
import dev.millrace.cluster.log.history.TickStore;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's part in the replicated log. Every method is called on the loop. */
public final class Log {
    private final String address;
    private final Loop loop;
    private final ClusterView view;
    private final BatchStore store;
    private final BatchCache cache;
    private final Batches batches;
    private final TickStore history;
    private final HoldUps holdUps;
    private final ClockWitness clockWitness;
    private final Intake intake;
    private final Auditor auditor;
    private final PageReader pages;

    public Log(Environment environment, Messenger messenger, Ticks ticks) {
        address = environment.address();
        loop = environment.loop();
        view = ticks.view();
        store = new BatchStore(environment, ticks.view());
        cache = new BatchCache(environment.clock(), environment.memory().share(MemoryUse.BATCH_CACHE));
        batches = new Batches(environment, messenger, view, store, cache);
        history = new TickStore(environment, messenger, ticks);
        holdUps = new HoldUps(environment, ticks);
        clockWitness = new ClockWitness(view);
        pages = new PageReader(ticks, history, batches, environment.memory());
        intake = new Intake(environment, messenger, ticks, store, holdUps, clockWitness, pages);
        auditor = new Auditor(environment, ticks, history, store, batches);
        ticks.addListener(new Ticks.Listener() {
            @Override
            public void onTick(Tick tick) {
                holdUps.producers().onTick(tick);
                cache.onTick(tick);
                history.onTick();
                auditor.onTick(tick);
            }

            @Override
            public void onViewReplaced() {
                history.onViewReplaced();
                auditor.catchUp();
            }
        });
        // At a random phase, so that nodes that share a disk do not all sync at once.
        loop.schedule(environment.random().nextLong(choreGapMs()), this::doChoresAgainAndAgain);
    }

    /** The reply comes once the records are durable and in a tick. It fails only with a {@link MillraceException}. {@code onParsed} gets the encoded rows. */
    public void ingest(
            String stream,
            RecordFormat format,
            Bytes body,
            @Nullable ProducerNumber number,
            long sender,
            Turn turn,
            Consumer<Bytes> onParsed,
            CompletableFuture<Ack> reply) {
        intake.ingest(stream, format, body, number, sender, turn, onParsed, reply);
    }

    /** The page is empty only at the end of the stream. The reply fails only with a {@link MillraceException}. */
    public void read(StreamInfo stream, long fromOffset, CompletableFuture<LogPage> reply) {
        pages.read(stream, fromOffset, reply);
    }

    /** The reply to a request that may or may not be in the log, because someone did not answer. */
    public static MillraceException inDoubt(String who, boolean numbered) {
        String what = who + " did not answer in time, so the records may or may not be in the log";
        return numbered
                ? new MillraceException(ErrorCode.UNAVAILABLE, what + "; send them again with the same Producer-Seq")
                : new MillraceException(ErrorCode.OUTCOME_UNKNOWN, what + "; a Producer-Id would make a retry safe");
    }

    /** Gives this node's tables, however far they have come, for {@link StepRoom}. */
    public void tryJoinsOn(Supplier<Tables> tables) {
        intake.tryJoinsOn(tables);
    }

    public void findKeysIn(TableKeys tables) {
        intake.findKeysIn(tables);
    }

    /** A batch of this size leaves without waiting for its round. */
    public void setFullBatchBytes(long bytes) {
        intake.setFullBatchBytes(bytes);
    }

    public double parseCpuMsPerByte() {
        return intake.parseCpuMsPerByte();
    }

    public double parseDelayMs() {
        return intake.parseDelayMs();
    }

    /** How long a batch takes to become durable. */
    public double copyDelayMs() {
        return intake.copyDelayMs();
    }

    /** The records that the first holders took, and as {@code routedOn} those for which a further one was asked. */
    public StepCounts copyCounts() {
        return intake.copyCounts();
    }

    /** For a node that is in no cluster yet. They are consecutive. */
    public void restoreTicks(List<Tick> restored, Runnable then) {
        history.restore(restored, then);
    }

    /** The same for batches. It gives false if the disk is full. */
    public void restoreBatches(List<LoggedBatch> restored, Consumer<Boolean> then) {
        store.restore(restored, then);
    }

    public TickHistory history() {
        return history;
    }

    public BatchSource batches() {
        return batches;
    }

    /** The batches that this node has found it lacks. An audit that is under way may find more. */
    public long copiesShort() {
        return auditor.copiesShort();
    }

    /** Under the current membership, this node has every copy that it should, of the ticks through this index. */
    public long auditedThrough() {
        return auditor.auditedThrough();
    }

    /** Whether its history and audit have reached the tick at which it joined, or last started its audit over, and its disk answers. */
    public boolean isCaughtUp() {
        return auditor.isCaughtUp() && !history.isStuck();
    }

    /** Since this start, not counting repeats. */
    public long recordsEntered() {
        return intake.recordsEntered();
    }

    public long recordsLate() {
        return intake.recordsLate();
    }

    /** Those that entered streams of rejected rows. */
    public long recordsRejected() {
        return intake.rejections().count();
    }

    public HoldUps holdUps() {
        return holdUps;
    }

    public ClockWitness clockWitness() {
        return clockWitness;
    }

    /** For slow or full disks, since this start. */
    public long requestsRefused() {
        return intake.requestsRefused();
    }

    public boolean isDiskFull() {
        return store.isFull();
    }

    /** What an operator should know of, a sentence each. */
    public List<String> problems() {
        List<String> problems = new ArrayList<>(auditor.problems());
        problems.addAll(batches.problems());
        problems.addAll(history.problems());
        holdUps.pauses().problem().ifPresent(problems::add);
        problems.addAll(intake.rejections().problems());
        if (store.isFull()) {
            problems.add(address + " takes no records: its disk is nearly full");
        }
        return problems;
    }

    /** A node with no view cannot tell what its disk should keep. */
    private void doChoresAgainAndAgain() {
        if (view.tickIndex() > 0) {
            doChores();
        }
        loop.schedule(choreGapMs(), this::doChoresAgainAndAgain);
    }

    /** Longer in a larger cluster, since small syncs and messages are its costs. */
    private long choreGapMs() {
        return Math.min(5_000, 1_000 + 4L * view.topology().active().size());
    }

    private void doChores() {
        cache.evict();
        history.doChores();
        store.doChores(view);
        auditor.doChores();
    }
}
