package dev.millrace.engine.window;

import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The queries that have an open window with rows, by its end. */
final class Schedule {
    private static final Comparator<StandingQuery> BY_ID = (one, other) -> Long.compare(one.id, other.id);

    private final Long2ObjectSortedMap<Due> byEnd = new Long2ObjectAVLTreeMap<>();

    /** Most queries that close together are next due together, so this saves them a search. */
    private @Nullable Due latest;

    private static final class Due {
        final long end;
        final List<StandingQuery> queries = new ArrayList<>();
        long lastId = Long.MIN_VALUE;
        boolean inOrder = true;

        Due(long end) {
            this.end = end;
        }
    }

    void add(StandingQuery query, long end) {
        Due due = latest;
        if (due == null || due.end != end) {
            latest = due = byEnd.computeIfAbsent(end, absent -> new Due(end));
        }
        query.nextEnd = end;
        query.place = due.queries.size();
        due.queries.add(query);
        due.inOrder &= query.id > due.lastId;
        due.lastId = query.id;
    }

    /** Makes the query idle. It may be one that {@link #takeFirst} gave. */
    void remove(StandingQuery query) {
        Due due = byEnd.get(query.nextEnd);
        if (due != null) {
            StandingQuery last = due.queries.remove(due.queries.size() - 1);
            if (last != query) {
                last.place = query.place;
                due.queries.set(last.place, last);
                due.inOrder = false;
            } else if (due.queries.isEmpty()) {
                forget(due);
            }
        }
        query.nextEnd = StandingQuery.IDLE;
    }

    /** The queries that are due first, by id. There are some. */
    List<StandingQuery> first() {
        Due due = byEnd.get(firstEnd());
        if (!due.inOrder) {
            due.queries.sort(BY_ID);
            for (int place = 0; place < due.queries.size(); place++) {
                due.queries.get(place).place = place;
                due.lastId = due.queries.get(place).id;
            }
            due.inOrder = true;
        }
        return due.queries;
    }

    long firstEnd() {
        return byEnd.isEmpty() ? StandingQuery.IDLE : byEnd.firstLongKey();
    }

    /** The same queries, each of which must then be added again or removed. */
    List<StandingQuery> takeFirst() {
        List<StandingQuery> due = first();
        forget(byEnd.get(firstEnd()));
        return due;
    }

    private void forget(Due due) {
        byEnd.remove(due.end);
        latest = null;
    }
}
