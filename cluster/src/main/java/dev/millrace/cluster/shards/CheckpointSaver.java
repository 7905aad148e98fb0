package dev.millrace.cluster.shards;

import dev.millrace.cluster.delivery.ShardResults;
import dev.millrace.cluster.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts a replica's checkpoints on disk, one at a time. Of those that come meanwhile, only the newest is kept. */
final class CheckpointSaver {
    private static final long LONGEST_WAIT_MS = 1000;

    private final Loop loop;
    private final ShardResults results;
    private final CheckpointFile file;
    private final List<Runnable> awaitingCheckpoint = new ArrayList<>();
    private @Nullable Checkpoint unsaved;
    private boolean saving;
    private boolean closed;
    private long checkpointedThrough;

    CheckpointSaver(Loop loop, ShardResults results, CheckpointFile file) {
        this.loop = loop;
        this.results = results;
        this.file = file;
    }

    /** Hears what the disk had at the start. */
    void onLoaded(@Nullable Checkpoint onDisk) {
        checkpointedThrough = onDisk == null ? 0 : onDisk.time();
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
    }

    /** The results come first: a restart goes on from the checkpoint, and could not make earlier ones again. */
    private void saveIfWaiting() {
        Checkpoint checkpoint = unsaved;
        if (saving || checkpoint == null) {
            return;
        }
        saving = true;
        unsaved = null;
        results.save(() -> {
            if (!closed) {
                file.write(checkpoint, () -> onSaved(checkpoint));
            }
        });
    }

    private void onSaved(Checkpoint checkpoint) {
        saving = false;
        checkpointedThrough = checkpoint.time();
        awaitingCheckpoint.forEach(Runnable::run);
        awaitingCheckpoint.clear();
        if (!closed) {
            saveIfWaiting();
        }
    }
}
