package dev.millrace.cluster.view;

import dev.millrace.records.Name;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The newest lives whose retention has passed. While one is here, its shard remembers where its last window ended, and
 * so can tell a cursor that missed results from one that had them all.
 */
final class ExpiredLives {
    static final int MOST_LIVES = 1_000;

    private final TreeMap<Long, QueryInfo> byId = new TreeMap<>();
    private final Map<String, List<QueryInfo>> byKey = new HashMap<>();
    private final Consumer<QueryInfo> onForgotten;

    ExpiredLives(Consumer<QueryInfo> onForgotten) {
        this.onForgotten = onForgotten;
    }

    /** In order of id. */
    Collection<QueryInfo> all() {
        return Collections.unmodifiableCollection(byId.values());
    }

    @Nullable
    QueryInfo withId(long id) {
        return byId.get(id);
    }

    /** Oldest first. */
    List<QueryInfo> named(Name name) {
        return byKey.getOrDefault(name.key(), List.of());
    }

    /** A name's lives must come in order. */
    void add(QueryInfo life) {
        byId.put(life.id(), life);
        byKey.computeIfAbsent(life.name().key(), key -> new ArrayList<>(1)).add(life);
        if (byId.size() > MOST_LIVES) {
            QueryInfo oldest = byId.pollFirstEntry().getValue();
            byKey.computeIfPresent(oldest.name().key(), (key, lives) -> {
                lives.remove(0);
                return lives.isEmpty() ? null : lives;
            });
            onForgotten.accept(oldest);
        }
    }
}
