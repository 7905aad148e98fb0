package dev.millrace.cluster.shards;

import dev.millrace.cluster.delivery.ShardResults;
import dev.millrace.cluster.runtime.DiskAccount;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.rules.Level8;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts a replica's checkpoints on disk, one at a time. Of those that come meanwhile, only the newest is kept. */
final class CheckpointSaver {
    private static final long LONGEST_WAIT_MS = 1000;
    private static final long RETRY_MS = 100;

    private final ShardId shard;
    private final Ticks ticks;
    private final Loop loop;
    private final DiskAccount disk;
    private final MemoryAccount.Share.Holding memory;
    private final Runnable onRefused;
    private final ShardResults results;
    private final CheckpointFile file;
    private final List<Runnable> awaitingCheckpoint = new ArrayList<>();
    private @Nullable Checkpoint unsaved;
    private @Nullable Checkpoint saving;
    private boolean askingForLoaded;
    private boolean lowering;
    private boolean closed;
    private long checkpointedThrough;
    private long lossesKnownAt;
    private long storedBytes;

    /** {@code onRefused} hears that a checkpoint was dropped, because the shard has just been split and its children need the last one. */
    CheckpointSaver(
            ShardId shard, ShardContext context, ShardResults results, CheckpointFile file, Runnable onRefused) {
        this.shard = shard;
        this.onRefused = onRefused;
        ticks = context.ticks();
        loop = context.environment().loop();
        disk = context.environment().diskAccount();
        memory = context.share(MemoryUse.RESULTS).newHolding();
        this.results = results;
        this.file = file;
    }

    /** Hears what the disk had at the start. */
    void onLoaded(@Nullable Checkpoint onDisk) {
        checkpointedThrough = onDisk == null ? 0 : onDisk.time();
        lossesKnownAt = onDisk == null ? 0 : onDisk.lossesKnownAt();
        noteStored(onDisk == null ? 0 : onDisk.state().length());
    }

    /** A checkpoint that a loss has made void counts as none. */
    void onLossNamed() {
        if (checkpointedThrough > ticks.view().losses().soundThrough(shard, lossesKnownAt)) {
            checkpointedThrough = 0;
        }
    }

    /** Release 0.1.0 had no floors, and a shard cannot split until the log knows of a checkpoint that the cut has not passed. */
    void onTick() {
        ClusterView view = ticks.view();
        if (!askingForLoaded
                && checkpointedThrough > view.shardMap().floorOf(shard)
                && checkpointedThrough >= view.cutOf(shard)
                && view.shardMap().mayRaiseFloor(shard, checkpointedThrough)) {
            askingForLoaded = true;
            ticks.submit(new Submission.RaiseFloor(shard, checkpointedThrough), outcome -> askingForLoaded = false);
        }
    }

    /** Nothing is written until the view has the answer, so this disk keeps what a child of that time starts from. */
    void lowerFloor(long time) {
        if (!lowering
                && !isBusy()
                && checkpointedThrough <= time
                && ticks.view().follows(Level8.FLOORS_CAN_BE_LOWERED)) {
            lowering = true;
            askToLower(new Submission.LowerFloor(shard, ticks.view().shardMap().floorOf(shard), time));
        }
    }

    private void askToLower(Submission.LowerFloor request) {
        ticks.submit(
                request,
                outcome -> loop.schedule(LONGEST_WAIT_MS, () -> {
                    lowering = !closed && !(outcome instanceof Outcome.Done);
                    if (lowering) {
                        askToLower(request);
                    }
                }));
    }

    boolean isBusy() {
        return saving != null;
    }

    /** Of the checkpoint on disk, once that has been read or written. */
    long storedBytes() {
        return storedBytes;
    }

    /** Whether that is known without a look at the disk. */
    boolean hasNoneLaterThan(long time) {
        return !hasNone() && !isBusy() && checkpointedThrough <= time;
    }

    boolean hasNone() {
        return checkpointedThrough == 0;
    }

    /** From this time on, this disk and the log are enough to make every result. A checkpoint beyond a gap is not. */
    long savedThrough() {
        return results.savedThrough() >= checkpointedThrough ? checkpointedThrough : 0;
    }

    void save(Checkpoint checkpoint) {
        unsaved = checkpoint;
        saveIfWaiting();
        charge();
    }

    /** Runs the action once another checkpoint is on disk, or after a short wait if none is. */
    void afterNextSave(Runnable action) {
        awaitingCheckpoint.add(action);
        loop.schedule(LONGEST_WAIT_MS, () -> {
            if (awaitingCheckpoint.remove(action)) {
                action.run();
            }
        });
    }

    void close() {
        closed = true;
        noteStored(0);
        saving = unsaved = null;
        charge();
    }

    /** The results come first: a restart goes on from the checkpoint, and could not make earlier ones again. */
    private void saveIfWaiting() {
        Checkpoint checkpoint = unsaved;
        if (saving != null || checkpoint == null) {
            return;
        }
        saving = checkpoint;
        unsaved = null;
        Runnable write = () -> {
            if (!closed) {
                results.save(() -> writeBelowFloor(checkpoint));
            }
        };
        long waitMs = CheckpointSchedule.writeAt(shard, checkpoint.time())
                - ticks.view().time();
        if (waitMs > 0 && waitMs <= ShardRun.LULL_MS && awaitingCheckpoint.isEmpty()) {
            loop.schedule(waitMs, write);
        } else {
            write.run();
        }
    }

    private void writeBelowFloor(Checkpoint checkpoint) {
        ShardMap map = ticks.view().shardMap();
        if (closed) {
            return;
        }
        if (!checkpoint.isSoundFor(shard, ticks.view())) {
            saveNext();
            return;
        }
        long bytes = checkpoint.state().length();
        disk.setAside(name(), storedBytes, bytes);
        boolean isBelowFloor = checkpoint.time() <= map.floorOf(shard);
        if (lowering || (isBelowFloor ? !disk.beginSave(bytes) : !disk.hasRoomToSave(bytes))) {
            // A later one may be smaller, once a query has been dropped.
            loop.schedule(RETRY_MS, unsaved == null ? () -> writeBelowFloor(checkpoint) : this::saveNext);
        } else if (isBelowFloor) {
            file.write(checkpoint, () -> {
                disk.endSave(bytes, storedBytes);
                noteStored(bytes);
                onSaved(checkpoint);
            });
        } else if (map.mayRaiseFloor(shard, checkpoint.time())) {
            ticks.submit(new Submission.RaiseFloor(shard, checkpoint.time()), outcome -> {
                if (outcome instanceof Outcome.Done) {
                    writeBelowFloor(checkpoint);
                } else {
                    loop.schedule(RETRY_MS, () -> writeBelowFloor(checkpoint));
                }
            });
        } else {
            onRefused.run();
            saveNext();
        }
    }

    private void noteStored(long bytes) {
        storedBytes = closed ? 0 : bytes;
        disk.setAside(name(), storedBytes, storedBytes);
    }

    private String name() {
        return "checkpoints/" + shard;
    }

    private void onSaved(Checkpoint checkpoint) {
        onLoaded(checkpoint);
        onLossNamed();
        awaitingCheckpoint.forEach(Runnable::run);
        awaitingCheckpoint.clear();
        saveNext();
    }

    private void saveNext() {
        saving = null;
        saveIfWaiting();
        charge();
    }

    private void charge() {
        memory.resize((saving == null ? 0L : saving.state().length())
                + (unsaved == null ? 0 : unsaved.state().length()));
    }
}
