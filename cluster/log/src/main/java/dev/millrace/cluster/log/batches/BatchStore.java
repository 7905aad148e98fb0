package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.log.segments.Scrubber;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.DiskUse;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Reminder;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The loop's side of the {@link BatchSegments}. Copies that arrive during one sync all share the next. */
public final class BatchStore {
    private static final int MAX_WAITING_READS = 256;

    /** What a waiting copy costs besides its rows. */
    private static final int COPY_OVERHEAD_BYTES = 256;

    private static final int RESTS_PER_STEP = 3;
    private static final long LONGEST_REST_MS = 1000;

    private record Write(Copy copy, Consumer<Copy.Verdict> then) {}

    private final Clock clock;
    private final Loop loop;
    private final ClusterView view;
    private final DiskAccount account;
    private final BatchSegments segments;
    private final WorkQueue writer;
    private final WorkQueue reader;
    private final Scrubber scrubber;
    private final Reminder nextSync;
    private final MemoryAccount.Share unsynced;

    private List<Write> waiting = new ArrayList<>();
    private boolean isSyncDue;
    private boolean syncing;
    private boolean compacting;

    public BatchStore(Environment environment, ClusterView view) {
        this.view = view;
        clock = environment.clock();
        loop = environment.loop();
        nextSync = new Reminder(loop, clock, () -> {
            isSyncDue = true;
            syncWaiting();
        });
        account = environment.diskAccount();
        segments = new BatchSegments(environment.disk(), environment.newIoQueue()::post);
        writer = environment.newLogIoQueue();
        reader = environment.newIoQueue();
        unsynced = environment.memory().share(MemoryUse.COPIES);

        scrubber = new Scrubber(environment.clock(), reader, segments::scrub);
    }

    /** A derived stream's rows are results of records that were acknowledged, so they get in for longer than records do. */
    public static DiskUse useOf(boolean isDerived, Bytes rows) {
        if (!isDerived) {
            return DiskUse.RECORDS;
        }
        return rows.length() <= DiskAccount.FEW_BYTES ? DiskUse.RESULTS : DiskUse.DERIVED_ROWS;
    }

    public boolean isFull() {
        return isFullFor(DiskUse.RECORDS);
    }

    public boolean isFullFor(DiskUse use) {
        return !account.hasRoom(use, unsynced.usedBytes());
    }

    /** A refusal comes at once. */
    void write(Copy copy, Consumer<Copy.Verdict> then) {
        write(copy, 0, then);
    }

    /** Its sync waits for company for so long, or until a copy comes that does not wait. */
    void write(Copy copy, long waitMs, Consumer<Copy.Verdict> then) {
        if (isFullFor(useOf(view.derived().get(copy.streamId()) != null, copy.rows()))) {
            then.accept(Copy.Verdict.DISK_FULL);
        } else if (unsynced.isFull()) {
            then.accept(Copy.Verdict.BUSY);
        } else {
            unsynced.take(costOf(copy));
            waiting.add(new Write(copy, then));
            nextSync.ringWithin(waitMs);
        }
    }

    /** Stores those that it lacks of some batches from an archive, and says whether it has them all now. */
    public void restore(List<LoggedBatch> batches, Consumer<Boolean> then) {
        Map<BatchId, Bytes> rows = new HashMap<>();
        batches.forEach(each -> rows.put(each.batch().id(), each.rows()));
        List<Duty> duties = batches.stream()
                .map(each -> new Duty(0, each.tickTime(), each.batch(), each.retentionMs()))
                .toList();
        findLacking(duties, lacking -> {
            List<Copy> copies = lacking.stream()
                    .map(duty -> duty.copyOf(
                            Objects.requireNonNull(rows.get(duty.batch().id()))))
                    .toList();
            if (isFull()) {
                then.accept(false);
            } else {
                changeDisk(() -> writeAndSync(copies), () -> then.accept(true));
            }
        });
    }

    boolean isBusyReading() {
        return reader.size() >= MAX_WAITING_READS;
    }

    void read(BatchId id, long retentionMs, Consumer<@Nullable Bytes> then) {
        reader.<@Nullable Bytes>submit(() -> segments.read(id, retentionMs), then);
    }

    void findLacking(List<Duty> duties, Consumer<List<Duty>> then) {
        reader.submit(() -> segments.lacking(duties), then);
    }

    BatchSegments.AuditMark markAtStart() {
        return segments.markAtStart();
    }

    void saveMark(BatchSegments.AuditMark mark) {
        writer.post(() -> segments.saveMark(mark));
    }

    /** Whether copies were found damaged since the last call. */
    boolean takeDamage() {
        return segments.takeDamage();
    }

    public void doChores(ClusterView view) {
        if (writer.size() <= 1) {
            Horizon horizon = new Horizon(view);
            Map<Long, Long> inUseSince = BatchSegments.inUseSince(view.catalog().liveStreams());
            changeDisk(() -> segments.deleteExpired(horizon, inUseSince), () -> {});
        }
        if (!compacting) {
            compact(view);
        }
        scrubber.step();
    }

    /** Goes on until there is nothing to do. It rests after each step for longer than that took, so it gives way on a busy disk. */
    private void compact(ClusterView view) {
        compacting = true;
        Horizon horizon = new Horizon(view);

        long beganMs = clock.steadyMs();
        writer.submit(
                () -> {
                    boolean didAny = segments.compact(horizon, account);
                    account.measureFree();
                    return didAny;
                },
                didAny -> {
                    compacting = didAny;
                    if (didAny) {
                        long tookMs = Math.max(1, clock.steadyMs() - beganMs);
                        loop.schedule(Math.min(LONGEST_REST_MS, RESTS_PER_STEP * tookMs), () -> compact(view));
                    }
                });
    }

    private void syncWaiting() {
        if (syncing || !isSyncDue) {
            return;
        }
        isSyncDue = false;
        nextSync.cancel();
        List<Write> group = waiting;
        waiting = new ArrayList<>();
        syncing = true;
        long beganAtMs = clock.steadyMs();
        changeDisk(() -> writeAndSync(group.stream().map(Write::copy).toList()), () -> {
            syncing = false;
            account.slowSyncs().onSynced(clock.steadyMs() - beganAtMs, clock.steadyMs());
            syncWaiting();
            for (Write write : group) {
                unsynced.giveBack(costOf(write.copy()));
                write.then().accept(Copy.Verdict.SYNCED);
            }
        });
    }

    /** On the writer's queue. A full segment is sealed in a task of its own, so that the receipts go out first. */
    private void writeAndSync(List<Copy> copies) {
        if (segments.writeAndSync(copies)) {
            writer.post(segments::sealFull);
        }
    }

    private void changeDisk(Runnable change, Runnable then) {
        writer.run(
                () -> {
                    change.run();
                    account.measureFree();
                },
                then);
    }

    private static long costOf(Copy copy) {
        return (long) copy.rows().length() + COPY_OVERHEAD_BYTES;
    }
}
