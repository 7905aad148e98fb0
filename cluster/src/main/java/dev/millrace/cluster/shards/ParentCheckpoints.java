package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a checkpoint once for all the forks that are born from it around the same time. */
final class ParentCheckpoints {
    private static final long KEEP_MS = 1000;

    private final Loop loop;
    private final Function<ShardId, CheckpointFile> files;
    private final Map<ShardId, List<Consumer<@Nullable Bytes>>> waiting = new HashMap<>();
    private final Map<ShardId, Bytes> kept = new HashMap<>();

    ParentCheckpoints(Loop loop, Function<ShardId, CheckpointFile> files) {
        this.loop = loop;
        this.files = files;
    }

    void read(ShardId parent, Consumer<@Nullable Bytes> then) {
        Bytes known = kept.get(parent);
        if (known != null) {
            then.accept(known);
            return;
        }
        List<Consumer<@Nullable Bytes>> readers = waiting.computeIfAbsent(parent, unused -> new ArrayList<>());
        readers.add(then);
        if (readers.size() == 1) {
            files.apply(parent).read(encoded -> {
                waiting.remove(parent);
                if (encoded != null) {
                    kept.put(parent, encoded);
                    loop.schedule(KEEP_MS, () -> kept.remove(parent));
                }
                readers.forEach(reader -> reader.accept(encoded));
            });
        }
    }
}
