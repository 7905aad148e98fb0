package dev.millrace.bench.reference;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Running totals, with copies taken at the times where a window may start. Totals may wrap around. */
final class History {
    final long[] now;

    private final long keepMs;
    private final NavigableMap<Long, long[]> marks = new TreeMap<>();

    History(int cells, long keepMs) {
        now = new long[cells];
        this.keepMs = keepMs;
    }

    /** Records the totals of everything accepted before a time. */
    void mark(long time) {
        marks.put(time, now.clone());
        marks.headMap(time - keepMs).clear();
    }

    long[] at(long time) {
        return Objects.requireNonNull(marks.get(time), "a window starts at a mark");
    }

    /** The marks later than a time. */
    Collection<long[]> after(long time) {
        return marks.tailMap(time, false).values();
    }
}
