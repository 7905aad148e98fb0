package dev.millrace.simulator.check;

import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.QuerySpec;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The {@code lost} lines that the spans in doubt call for. Each window that overlaps one and has no result is in a line. Those that end inside
 * the span share theirs, as far as the next result. It shares no code with the engine.
 */
final class SerialLosses {
    private SerialLosses() {}

    /** Each line's {@code from}, by its {@code to}. */
    static NavigableMap<Long, Long> of(Life life, Set<Long> resultEnds, History history) {
        QuerySpec.Window window = life.spec().window();
        long slideMs = window == null ? 1 : window.slideMs();
        long sizeMs = window == null ? 1 : window.sizeMs();
        NavigableMap<Long, Long> lines = new TreeMap<>();
        history.doubts.forEach((from, to) -> {
            long seesFrom = Math.max(from, life.startsAt());
            long firstEnd = (seesFrom / slideMs + 1) * slideMs;
            lines.tailMap(firstEnd, true).clear();
            for (long end = firstEnd; seesFrom < to && end - sizeMs < to && end <= life.endsAt(); end += slideMs) {
                if (!resultEnds.contains(end)) {
                    Long joined = end > firstEnd && end < to ? lines.remove(end - slideMs) : null;
                    lines.put(end, joined != null ? joined : end - sizeMs);
                }
            }
        });
        return lines;
    }
}
