package dev.millrace.cluster.view;

import dev.millrace.engine.Twin;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Where queries' last windows ended, once the shards that knew are gone or have forgotten. It tells a cursor that missed deleted results from
 * one that had them all. An end is 0 if there was no window.
 */
public final class LastEnds {
    /** As if a window had ended at any time. */
    public static final long UNKNOWN = Long.MAX_VALUE;

    private final Map<Long, Map<ShardId, Long>> inRetiredForks = new TreeMap<>();
    private final Map<Long, Long> ofLives = new TreeMap<>();

    public long in(ShardId retired, long queryId) {
        return inRetiredForks.getOrDefault(queryId, Map.of()).getOrDefault(retired, UNKNOWN);
    }

    void add(Change.LastWindowsFound found) {
        for (int query = 0; query < found.queryIds().length; query++) {
            if (found.retired() == null) {
                ofLives.put(found.queryIds()[query], found.ends()[query]);
            } else {
                inRetiredForks
                        .computeIfAbsent(found.queryIds()[query], id -> new LinkedHashMap<>())
                        .put(found.retired(), found.ends()[query]);
            }
        }
    }

    /** Gives what was known of the whole life. */
    long forget(long queryId) {
        inRetiredForks.remove(queryId);
        inRetiredForks.remove(Twin.idOf(queryId));
        Long end = ofLives.remove(queryId);
        return end == null ? UNKNOWN : end;
    }

    List<Change> toChanges() {
        Change lives = new Change.LastWindowsFound(
                null,
                ofLives.keySet().stream().mapToLong(Long::longValue).toArray(),
                ofLives.values().stream().mapToLong(Long::longValue).toArray());
        return Stream.concat(
                        Stream.of(lives),
                        inRetiredForks.entrySet().stream()
                                .flatMap(query -> query.getValue().entrySet().stream()
                                        .<Change>map(fork -> new Change.LastWindowsFound(
                                                fork.getKey(), new long[] {query.getKey()}, new long[] {fork.getValue()
                                                }))))
                .toList();
    }
}
