package dev.millrace.engine.window;

import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.TreeSet;

/**
 * The windows that could have held lost records, and have yet to close. One that gives rows is marked. Any other would give
 * nothing, so it is told as a result with no rows.
 */
final class LossNotices {
    /** A query's windows that end from {@code nextEnd} through {@code lastEnd}. */
    private record Pending(StandingQuery query, long nextEnd, long lastEnd) {}

    private final Results results;
    private final Long2ObjectMap<Pending> byQuery = new Long2ObjectOpenHashMap<>(0);
    private final TreeSet<Pending> byEnd =
            new TreeSet<>(Comparator.comparingLong(Pending::nextEnd).thenComparingLong(pending -> pending.query.id));
    private boolean joinsWindows;

    LossNotices(Results results) {
        this.results = results;
    }

    /** Empty windows that one advance closes are then told as one. Every replica must make the same advances. */
    void joinWindows() {
        joinsWindows = true;
    }

    /** The lost records' times are from {@code from} through {@code through}, and no window that holds one has closed. */
    void add(StandingQuery query, long from, long through) {
        Pending earlier = byQuery.get(query.id);
        long nextEnd = query.grid.firstEndAfter(from);
        long lastEnd = lastEndHolding(through, query.grid);
        if (earlier != null) {
            put(query, earlier.nextEnd, Math.max(earlier.lastEnd, lastEnd));
        } else {
            put(query, nextEnd, lastEnd);
        }
    }

    boolean touches(StandingQuery query, long end) {
        Pending pending = byQuery.isEmpty() ? null : byQuery.get(query.id);
        return pending != null && pending.nextEnd <= end;
    }

    /** For a result that {@link #touches} a loss. Tells the empty windows before it, and says whether it needs the mark. */
    boolean passTo(StandingQuery query, long end) {
        tell(byQuery.get(query.id), end - 1);
        Pending pending = byQuery.get(query.id);
        if (pending == null || pending.nextEnd != end) {
            return false;
        }
        put(query, query.grid.firstEndAfter(end), pending.lastEnd);
        return true;
    }

    /** Every result through this time has been given. */
    void tellThrough(long time) {
        while (!byEnd.isEmpty() && nextEnd() <= time) {
            tell(byEnd.first(), time);
        }
    }

    long nextEnd() {
        return byEnd.isEmpty() ? StandingQuery.IDLE : byEnd.first().nextEnd;
    }

    void forget(StandingQuery query) {
        Pending pending = byQuery.remove(query.id);
        if (pending != null) {
            byEnd.remove(pending);
        }
    }

    void write(ByteWriter out) {
        byEnd.forEach(pending ->
                out.putUnsigned(pending.query.id).putLong(pending.nextEnd).putLong(pending.lastEnd));
    }

    void read(ByteReader in, Long2ObjectMap<StandingQuery> queries) {
        while (in.remaining() > 0) {
            StandingQuery query = queries.get(in.getUnsigned());
            long nextEnd = in.getLong();
            long lastEnd = in.getLong();
            if (query != null) {
                put(query, nextEnd, lastEnd);
            }
        }
    }

    private void tell(Pending pending, long time) {
        StandingQuery query = pending.query;
        long lastEnd = Math.min(pending.lastEnd, results.givesThrough(query));
        long through = Math.min(time, lastEnd);
        long next = pending.nextEnd;
        while (next <= through) {
            long end = joinsWindows ? query.grid.lastEndAtOrBefore(through) : next;
            results.addLoss(query, query.grid.startOf(next), end);
            next = query.grid.firstEndAfter(end);
        }
        put(query, next, lastEnd);
    }

    private void put(StandingQuery query, long nextEnd, long lastEnd) {
        forget(query);
        if (nextEnd <= lastEnd) {
            Pending pending = new Pending(query, nextEnd, lastEnd);
            byQuery.put(query.id, pending);
            byEnd.add(pending);
        }
    }

    /** The end of the last window that starts by this time. In a zone, a window may be longer than its size. */
    private static long lastEndHolding(long time, WindowGrid grid) {
        long end = grid.firstEndAfter(time + grid.sizeMs());
        while (grid.startOf(end) > time) {
            end = grid.lastEndAtOrBefore(end - 1);
        }
        return end;
    }
}
