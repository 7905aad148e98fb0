package dev.millrace.cluster.view;

import dev.millrace.records.Name;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** For each name, where the last window ended of the lives that the catalog has forgotten. Past a limit, the oldest share one time. */
final class ForgottenLives {
    private static final int MOST_NAMES = 10_000;

    private final Map<String, Long> endsByKey = new LinkedHashMap<>();
    private long othersThrough;

    /** No forgotten life of the name has a window that ends after this. */
    long through(Name name) {
        return endsByKey.getOrDefault(name.key(), othersThrough);
    }

    /** A name's lives must come in order. */
    void add(QueryInfo life, long lastEnd) {
        long through = Math.max(through(life.name()), Math.min(life.endsAt(), lastEnd));
        endsByKey.remove(life.name().key());
        endsByKey.put(life.name().key(), through);
        if (endsByKey.size() > MOST_NAMES) {
            Iterator<Long> oldestFirst = endsByKey.values().iterator();
            othersThrough = Math.max(othersThrough, oldestFirst.next());
            oldestFirst.remove();
        }
    }

    Change.LivesForgotten snapshot() {
        long[] ends = endsByKey.values().stream().mapToLong(Long::longValue).toArray();
        return new Change.LivesForgotten(List.copyOf(endsByKey.keySet()), ends, othersThrough);
    }

    void restore(Change.LivesForgotten saved) {
        endsByKey.clear();
        for (int i = 0; i < saved.ends().length; i++) {
            endsByKey.put(saved.nameKeys().get(i), saved.ends()[i]);
        }
        othersThrough = saved.othersThrough();
    }
}
