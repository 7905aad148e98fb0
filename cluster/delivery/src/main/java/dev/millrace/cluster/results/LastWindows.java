package dev.millrace.cluster.results;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** For some queries, in rising order of id, the end of the last window of some kind. Immutable. */
record LastWindows(long[] queryIds, long[] ends) {
    static final LastWindows NONE = new LastWindows(new long[0], new long[0]);

    /** 0 if the query has none. */
    long of(long queryId) {
        int index = Arrays.binarySearch(queryIds, queryId);
        return index < 0 ? 0 : ends[index];
    }

    LastWindows merge(LastWindows other) {
        if (other.queryIds.length == 0) {
            return this;
        }
        Long2LongSortedMap merged = new Long2LongAVLTreeMap();
        for (LastWindows part : List.of(this, other)) {
            for (int index = 0; index < part.queryIds.length; index++) {
                if (part.ends[index] > merged.get(part.queryIds[index])) {
                    merged.put(part.queryIds[index], part.ends[index]);
                }
            }
        }
        return new LastWindows(merged.keySet().toLongArray(), merged.values().toLongArray());
    }

    LastWindows without(LongPredicate unwanted) {
        long[] kept = Arrays.stream(queryIds).filter(unwanted.negate()).toArray();
        return new LastWindows(kept, Arrays.stream(kept).map(this::of).toArray());
    }
}
