package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a checkpoint once for all the forks that are born from it around the same time. */
final class ParentCheckpoints {
    private static final long KEEP_MS = 1000;

    private final Loop loop;
    private final BiConsumer<ShardId, Consumer<@Nullable Bytes>> files;
    private final Map<ShardId, List<Consumer<@Nullable Bytes>>> waiting = new HashMap<>();
    private final Map<ShardId, Bytes> kept = new HashMap<>();

    ParentCheckpoints(Loop loop, BiConsumer<ShardId, Consumer<@Nullable Bytes>> files) {
        this.loop = loop;
        this.files = files;
    }

    /** Gives null only if the disk had none that suits at some moment after the call. */
    void read(ShardId parent, Predicate<Bytes> suits, Consumer<@Nullable Bytes> then) {
        boolean mayBeOlder = kept.containsKey(parent) || waiting.containsKey(parent);
        readShared(parent, encoded -> {
            if (encoded != null && suits.test(encoded)) {
                then.accept(encoded);
            } else if (mayBeOlder) {
                loop.execute(() -> {
                    kept.remove(parent);
                    readShared(parent, newer -> then.accept(newer != null && suits.test(newer) ? newer : null));
                });
            } else {
                then.accept(null);
            }
        });
    }

    private void readShared(ShardId parent, Consumer<@Nullable Bytes> then) {
        Bytes known = kept.get(parent);
        if (known != null) {
            then.accept(known);
            return;
        }
        List<Consumer<@Nullable Bytes>> readers = waiting.computeIfAbsent(parent, unused -> new ArrayList<>());
        readers.add(then);
        if (readers.size() == 1) {
            files.accept(parent, encoded -> {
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
