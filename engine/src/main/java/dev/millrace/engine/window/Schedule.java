package dev.millrace.engine.window;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The queries that have an open window with rows, by its end. */
final class Schedule {
    private final NavigableMap<Long, List<StandingQuery>> byEnd = new TreeMap<>();

    void add(StandingQuery query, long end) {
        List<StandingQuery> due = byEnd.computeIfAbsent(end, absent -> new ArrayList<>());
        query.nextEnd = end;
        query.place = due.size();
        due.add(query);
    }

    /** Makes the query idle. It may be one that {@link #takeFirst} gave. */
    void remove(StandingQuery query) {
        List<StandingQuery> due = byEnd.get(query.nextEnd);
        if (due != null) {
            StandingQuery last = due.remove(due.size() - 1);
            if (last != query) {
                last.place = query.place;
                due.set(last.place, last);
            } else if (due.isEmpty()) {
                byEnd.remove(query.nextEnd);
            }
        }
        query.nextEnd = StandingQuery.IDLE;
    }

    /** The queries that are due first. There are some. */
    List<StandingQuery> first() {
        return byEnd.firstEntry().getValue();
    }

    long firstEnd() {
        return byEnd.isEmpty() ? StandingQuery.IDLE : byEnd.firstKey();
    }

    /** The queries that are due first, by id. Each must then be added again or removed. */
    List<StandingQuery> takeFirst() {
        List<StandingQuery> due = byEnd.pollFirstEntry().getValue();
        due.sort((one, other) -> Long.compare(one.id, other.id));
        return due;
    }
}
