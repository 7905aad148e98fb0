package dev.millrace.engine.window;

import dev.millrace.engine.group.SlidingGroups;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The windows of one end that have been {@linkplain Rollup rolled up}, and that other queries may read. Queries that began inside a window each
 * see another span of it, so there can be one for each query. Those that were read longest ago make room.
 */
final class RolledWindows {
    /** A window of some groups, for queries with so many keys. */
    record Span(SlidingGroups groups, int arrangement, int keyCount, long start, long end) {}

    private record Kept(Rollup.Rolled rolled, long bytes) {}

    private final Room room;
    private final Map<Span, Kept> bySpan = new LinkedHashMap<>(16, 0.75f, true);
    private long end;
    private long bytes;

    RolledWindows(Room room) {
        this.room = room;
    }

    Rollup.@Nullable Rolled find(Span span) {
        Kept kept = bySpan.get(span);
        return kept == null ? null : kept.rolled;
    }

    /** It has none for that span. The newest always stays. */
    void keep(Span span, Rollup.Rolled rolled) {
        if (span.end != end) {
            clear();
            end = span.end;
        }
        Kept kept = new Kept(rolled, rolled.bytes());
        bytes += kept.bytes;
        for (Iterator<Kept> idlest = bySpan.values().iterator(); bytes > room.mostSharedBytes() && idlest.hasNext(); ) {
            bytes -= idlest.next().bytes;
            idlest.remove();
        }
        bySpan.put(span, kept);
    }

    void clear() {
        bySpan.clear();
        bytes = 0;
    }
}
