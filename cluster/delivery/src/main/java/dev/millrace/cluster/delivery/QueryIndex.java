package dev.millrace.cluster.delivery;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Who wants each query's results. */
final class QueryIndex<T> {
    private final Long2ObjectMap<List<T>> byQuery = new Long2ObjectOpenHashMap<>();

    /** Returns whether nobody wanted the query before. */
    boolean add(long queryId, T reader) {
        List<T> readers = byQuery.computeIfAbsent(queryId, id -> new ArrayList<>(1));
        readers.add(reader);
        return readers.size() == 1;
    }

    /** Returns whether nobody wants the query now. */
    boolean remove(long queryId, T reader) {
        List<T> readers = byQuery.get(queryId);
        readers.remove(reader);
        return readers.isEmpty() && byQuery.remove(queryId) != null;
    }

    /** For a reader that wanted the first queries, and now wants the second. Both are in rising order. */
    void change(T reader, long[] before, long[] after) {
        for (int old = 0, now = 0; old < before.length || now < after.length; ) {
            if (now == after.length || (old < before.length && before[old] < after[now])) {
                remove(before[old++], reader);
            } else if (old == before.length || after[now] < before[old]) {
                add(after[now++], reader);
            } else {
                old++;
                now++;
            }
        }
    }

    List<T> of(long queryId) {
        return byQuery.getOrDefault(queryId, List.of());
    }

    boolean isEmpty() {
        return byQuery.isEmpty();
    }

    /** In rising order. */
    long[] queryIds() {
        long[] queryIds = byQuery.keySet().toLongArray();
        Arrays.sort(queryIds);
        return queryIds;
    }
}
