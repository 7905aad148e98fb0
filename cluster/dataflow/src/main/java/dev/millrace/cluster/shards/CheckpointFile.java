package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.FreeHeap;
import dev.millrace.cluster.runtime.LargeArrays;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.MalformedBytesException;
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
    private static final int HEAD_BYTES = 64;

    /** A second call to the disk would cost more than reading so much in vain. */
    private static final int READ_AT_ONCE_BYTES = 256 << 10;

    private final SealedFile file;
    private final WorkQueue io;
    private final Loop loop;
    private final FreeHeap heap;

    CheckpointFile(Environment environment, WorkQueue io, ShardId shard) {
        this.io = io;
        loop = environment.loop();
        heap = environment.memory().freeHeap();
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
        read(Long.MIN_VALUE, then, () -> loop.schedule(NO_ROOM_REST_MS, () -> read(then)));
    }

    /**
     * The same, but it may also give null for one that is no later than this time. With no room for it there is no answer, since null would
     * tell of a loss. The peer then asks again.
     */
    void readForPeer(long laterThan, Consumer<@Nullable Bytes> then) {
        read(laterThan, then, () -> {});
    }

    private void read(long laterThan, Consumer<@Nullable Bytes> then, Runnable onNoRoom) {
        io.<@Nullable Optional<Bytes>>submit(
                () -> LargeArrays.tryToMake(file.path(), () -> readNow(laterThan)), found -> {
                    if (found == null) {
                        onNoRoom.run();
                    } else {
                        then.accept(found.orElse(null));
                    }
                });
    }

    private Optional<Bytes> readNow(long laterThan) {
        if (!file.exists()) {
            return Optional.empty();
        }
        try (Disk.File opened = file.disk().open(file.path())) {
            long bytes = opened.size();
            if (bytes > READ_AT_ONCE_BYTES && timeIn(opened) <= laterThan) {
                return Optional.empty();
            }
            return heap.spend(bytes, () -> file.read(opened)) instanceof SealedFile.Content.Intact intact
                    ? Optional.of(intact.bytes())
                    : Optional.empty();
        }
    }

    /** The time comes first in a {@link Checkpoint}. A damaged file may give any time, and is of no use either way. */
    private static long timeIn(Disk.File opened) {
        try {
            return new ByteReader(SealedFile.contentOf(Bytes.of(opened.read(0, HEAD_BYTES)))).getSigned();
        } catch (MalformedBytesException damaged) {
            return Long.MAX_VALUE;
        }
    }

    void write(Checkpoint checkpoint, Runnable then) {
        io.run(() -> file.write(checkpoint.encodeInParts()), then);
    }

    void delete() {
        io.post(file::delete);
    }
}
