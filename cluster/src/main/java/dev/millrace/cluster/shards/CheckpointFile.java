package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.LargeArrays;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.Bytes;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One shard's newest checkpoint on this disk. */
public final class CheckpointFile {
    private static final String FOLDER = "checkpoints";
    private static final Pattern SHARD_NAME = Pattern.compile("[a-z_]+-\\d+");
    private static final int FORMAT_VERSION = 3;
    private static final long NO_ROOM_REST_MS = 2000;

    private final SealedFile file;
    private final WorkQueue io;
    private final Loop loop;

    CheckpointFile(Environment environment, WorkQueue io, ShardId shard) {
        this.io = io;
        loop = environment.loop();
        file = on(environment.disk(), shard);
    }

    public static SealedFile on(Disk disk, ShardId shard) {
        return new SealedFile(disk, FOLDER + "/" + shard, FORMAT_VERSION);
    }

    /** Clears away the checkpoints of shards that moved or were retired while this node was down. */
    static void deleteOthers(Disk disk, WorkQueue io, Set<ShardId> kept) {
        Set<String> names = kept.stream().map(ShardId::toString).collect(Collectors.toSet());
        io.post(() -> disk.list(FOLDER).stream()
                .filter(name -> SHARD_NAME.matcher(name).matches() && !names.contains(name))
                .forEach(name -> new SealedFile(disk, FOLDER + "/" + name, FORMAT_VERSION).delete()));
    }

    /** Gives the encoded checkpoint, or null if there is none or it is corrupt. */
    void read(Consumer<@Nullable Bytes> then) {
        io.<@Nullable Optional<Bytes>>submit(
                () -> LargeArrays.tryToMake(file.path(), () -> Optional.ofNullable(file.readIfIntact())), found -> {
                    if (found == null) {
                        loop.schedule(NO_ROOM_REST_MS, () -> read(then));
                    } else {
                        then.accept(found.orElse(null));
                    }
                });
    }

    void write(Checkpoint checkpoint, Runnable then) {
        io.run(() -> file.write(checkpoint.encodeInParts()), then);
    }

    void delete() {
        io.post(file::delete);
    }
}
