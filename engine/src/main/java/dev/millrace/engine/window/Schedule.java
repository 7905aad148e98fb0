package dev.millrace.engine.window;

import dev.millrace.records.Invariants;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queries that have an open window with rows, by its end. */
final class Schedule {
    /** A query's place among those that are due fits in so many bits, and its id in the others. */
    private static final int PLACE_BITS = 22;

    private final Long2ObjectSortedMap<Due> byEnd = new Long2ObjectAVLTreeMap<>();

    /** Queries that close together are next due at only a few ends, so these save them a search. */
    private final @Nullable Due[] recent = new Due[32];

    private static final class Due {
        final long end;
        final List<StandingQuery> queries = new ArrayList<>();

        /** Theirs, so that sorting reads none of them. */
        final LongArrayList ids = new LongArrayList();

        Due(long end) {
            this.end = end;
        }
    }

    void add(StandingQuery query, long end) {
        Due due = recent[placeOf(end)];
        if (due == null || due.end != end) {
            recent[placeOf(end)] = due = byEnd.computeIfAbsent(end, absent -> new Due(end));
        }
        query.openThrough(end);
        query.place = due.queries.size();
        due.queries.add(query);
        due.ids.add(query.id);
    }

    /** Makes the query idle. It may be one that {@link #takeFirst} gave. */
    void remove(StandingQuery query) {
        Due due = byEnd.get(query.nextEnd);
        if (due != null) {
            StandingQuery last = due.queries.remove(due.queries.size() - 1);
            due.ids.popLong();
            if (last != query) {
                last.place = query.place;
                due.queries.set(last.place, last);
                due.ids.set(last.place, last.id);
            } else if (due.queries.isEmpty()) {
                forget(due);
            }
        }
        query.nextEnd = StandingQuery.IDLE;
    }

    long firstEnd() {
        return byEnd.isEmpty() ? StandingQuery.IDLE : byEnd.firstLongKey();
    }

    /** The queries that are due first, by id. There are some, and each must then be added again or removed. */
    StandingQuery[] takeFirst() {
        Due due = byEnd.get(firstEnd());
        forget(due);
        StandingQuery[] sorted = new StandingQuery[due.queries.size()];
        Invariants.check(sorted.length >>> PLACE_BITS == 0, "a shard has under four million queries");
        long[] order = due.ids.elements();
        for (int place = 0; place < sorted.length; place++) {
            order[place] = order[place] << PLACE_BITS | place;
        }
        Arrays.sort(order, 0, sorted.length);
        for (int i = 0; i < sorted.length; i++) {
            sorted[i] = due.queries.get((int) order[i] & ((1 << PLACE_BITS) - 1));
        }
        return sorted;
    }

    private void forget(Due due) {
        byEnd.remove(due.end);
        recent[placeOf(due.end)] = null;
    }

    private int placeOf(long end) {
        return (int) HashCommon.mix(end) & (recent.length - 1);
    }
}
