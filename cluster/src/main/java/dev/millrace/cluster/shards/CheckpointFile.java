package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One shard's newest checkpoint on this disk. */
final class CheckpointFile {
    private static final String FOLDER = "checkpoints";
    private static final int FORMAT_VERSION = 1;

    private final SealedFile file;
    private final WorkQueue io;

    CheckpointFile(Disk disk, WorkQueue io, ShardId shard) {
        this.io = io;
        file = new SealedFile(disk, FOLDER + "/" + shard, FORMAT_VERSION);
    }

    /** Clears away the checkpoints of shards that moved while this node was down. */
    static void deletePresent(Disk disk, WorkQueue io, List<ShardId> shards) {
        io.post(() -> {
            List<String> present = disk.list(FOLDER);
            for (ShardId shard : shards) {
                if (present.contains(shard.toString())) {
                    new CheckpointFile(disk, io, shard).file.delete();
                }
            }
        });
    }

    /** Gives the encoded checkpoint, or null if there is none or it is corrupt. */
    void read(Consumer<@Nullable Bytes> then) {
        io.submit(file::readIfIntact, then);
    }

    void write(Checkpoint checkpoint, Runnable then) {
        io.run(() -> file.write(Checkpoint.CODEC.encode(checkpoint)), then);
    }

    void delete() {
        io.post(file::delete);
    }
}
