package dev.millrace.engine.window;

import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;

/**
 * The windows that could have held lost records, and have yet to close. One that gives rows is marked. Any other would give
 * nothing, so it is told as a result with no rows.
 */
final class LossNotices {
    /**
     * A query's windows that end from {@code firstEnd} through {@code lastEnd}. Those through {@code nextEnd} are told as one, from {@code start}.
     * Before the sixth edition, only that start shows that there are several, and {@code firstEnd} is {@code nextEnd}.
     */
    private record Pending(StandingQuery query, long start, long firstEnd, long nextEnd, long lastEnd) {
        Pending(StandingQuery query, long start, long nextEnd, long lastEnd) {
            this(query, start, nextEnd, nextEnd, lastEnd);
        }

        boolean isJoined() {
            return firstEnd < nextEnd;
        }
    }

    /** In a checkpoint, it and the first end stand before the start. No window starts at it. */
    private static final long JOINED = Long.MAX_VALUE;

    private final Results results;
    private final Long2ObjectMap<Pending> byQuery = new Long2ObjectOpenHashMap<>(0);
    private final TreeSet<Pending> byEnd =
            new TreeSet<>(Comparator.comparingLong(Pending::nextEnd).thenComparingLong(pending -> pending.query.id));
    private boolean joinsWindows;
    private LongUnaryOperator lastTogether = LongUnaryOperator.identity();

    LossNotices(Results results) {
        this.results = results;
    }

    /** Empty windows that one advance closes are then told as one. Every replica must make the same advances. */
    void joinWindows() {
        joinsWindows = true;
    }

    /**
     * For a window's end, the function gives how far the windows that close at the same moment go. Their empty ones are told as one, however
     * many advances it takes to pass them.
     */
    void joinThrough(LongUnaryOperator newLastTogether) {
        lastTogether = newLastTogether;
    }

    /** The lost records' times are from {@code from} through {@code through}, and no window that holds one has closed. */
    private void add(StandingQuery query, long from, long through) {
        add(query, from, query.grid.firstEndAfter(from), through);
    }

    /** For a span with no records at all, which may hold any number of windows. Those that end inside it are told as one. */
    void addAsOne(StandingQuery query, Gap span) {
        WindowGrid grid = query.grid;
        long nextEnd = Math.max(grid.firstEndAfter(span.from()), grid.lastEndAtOrBefore(span.to() - 1));
        add(query, span.from(), nextEnd, span.to() - 1);
    }

    /** The windows that end by {@code joinedThrough}, of which there may be any number, are told as one. So are any that were waiting to be told. */
    void addJoining(StandingQuery query, long from, long joinedThrough, long through) {
        add(query, from, through);
        Pending pending = byQuery.get(query.id);
        if (pending != null) {
            put(joining(pending, Math.min(query.grid.lastEndAtOrBefore(joinedThrough), pending.lastEnd)));
        }
    }

    private Pending joining(Pending pending, long joinedEnd) {
        long nextEnd = Math.max(pending.nextEnd, joinedEnd);
        long firstEnd = results.rules.appliesToClose(Level6.JOINED_LOSSES_KEEP_THEIR_FIRST_END, nextEnd)
                ? pending.firstEnd
                : nextEnd;
        return new Pending(pending.query, pending.start, firstEnd, nextEnd, pending.lastEnd);
    }

    private void add(StandingQuery query, long from, long nextEnd, long through) {
        Pending earlier = byQuery.get(query.id);
        long lastEnd = query.grid.lastEndHolding(through);
        if (earlier != null) {
            put(new Pending(
                    query, earlier.start, earlier.firstEnd, earlier.nextEnd, Math.max(earlier.lastEnd, lastEnd)));
        } else {
            put(new Pending(query, query.grid.startOf(query.grid.firstEndAfter(from)), nextEnd, lastEnd));
        }
    }

    /** Whether a notice will tell of this window, which has no result. One that ends before it is told first. */
    boolean willTell(StandingQuery query, long end) {
        Pending pending = byQuery.get(query.id);
        if (pending != null && pending.lastEnd < end) {
            tell(pending, end);
        }
        return touches(query, end);
    }

    boolean touches(StandingQuery query, long end) {
        Pending pending = byQuery.isEmpty() ? null : byQuery.get(query.id);
        return pending != null && (pending.nextEnd <= end || parts(pending, end));
    }

    /** Whether the window is among those that were to be told as one, and parts them, so that no notice covers a result. */
    private boolean parts(Pending pending, long end) {
        if (pending.isJoined()) {
            return pending.firstEnd <= end && end <= pending.nextEnd;
        }
        WindowGrid grid = pending.query.grid;
        long start = grid.startOf(end);
        return end <= pending.nextEnd
                && start >= pending.start
                && results.rules.appliesToClose(Level5.LOSSES_GO_ON_OVER_EVEN_WINDOWS, end)
                && grid.startOf(grid.lastEndAtOrBefore(end - 1)) < start
                && start < grid.startOf(grid.firstEndAfter(end));
    }

    /** For a result that {@link #touches} a loss. Tells the empty windows before it, and says whether it needs the mark. */
    boolean passTo(StandingQuery query, long end) {
        Pending joined = byQuery.get(query.id);
        if (parts(joined, end)) {
            WindowGrid grid = query.grid;
            if (joined.isJoined() && end > joined.firstEnd) {
                // An earlier advance may have passed the last empty window, so the notice goes with this result.
                results.addLoss(query, joined.start, grid.lastEndAtOrBefore(end - 1), end);
            } else if (!joined.isJoined() && grid.startOf(end) > joined.start) {
                results.addLoss(query, joined.start, grid.lastEndAtOrBefore(end - 1));
            }
            put(joining(after(end, query, joined.lastEnd), joined.nextEnd));
            return true;
        }
        tell(joined, end - 1);
        Pending pending = byQuery.get(query.id);
        if (pending == null || pending.nextEnd != end) {
            return false;
        }
        put(after(end, query, pending.lastEnd));
        return true;
    }

    /** Every result through this time has been given. */
    void tellThrough(long time) {
        while (!byEnd.isEmpty() && nextEnd() <= time && lastTogether.applyAsLong(nextEnd()) <= time) {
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
        for (Pending pending : byEnd) {
            out.putUnsigned(pending.query.id);
            if (pending.isJoined()) {
                out.putLong(JOINED).putLong(pending.firstEnd);
            }
            out.putLong(pending.start).putLong(pending.nextEnd).putLong(pending.lastEnd);
        }
    }

    void read(ByteReader in, Long2ObjectMap<StandingQuery> queries) {
        while (in.remaining() > 0) {
            StandingQuery query = queries.get(in.getUnsigned());
            long head = in.getLong();
            long firstEnd = head == JOINED ? in.getLong() : 0;
            long start = head == JOINED ? in.getLong() : head;
            long nextEnd = in.getLong();
            long lastEnd = in.getLong();
            if (query != null) {
                put(new Pending(query, start, head == JOINED ? firstEnd : nextEnd, nextEnd, lastEnd));
            }
        }
    }

    private void tell(Pending pending, long time) {
        StandingQuery query = pending.query;
        long lastEnd = Math.min(pending.lastEnd, results.givesThrough(query));
        long through = Math.min(time, lastEnd);
        Pending left = new Pending(query, pending.start, pending.firstEnd, pending.nextEnd, lastEnd);
        while (left.nextEnd <= through) {
            long end = query.grid.lastEndAtOrBefore(
                    joinsWindows ? through : Math.min(through, lastTogether.applyAsLong(left.nextEnd)));
            results.addLoss(query, left.start, end);
            left = after(end, query, lastEnd);
        }
        put(left);
    }

    private static Pending after(long end, StandingQuery query, long lastEnd) {
        long nextEnd = query.grid.firstEndAfter(end);
        return new Pending(query, query.grid.startOf(nextEnd), nextEnd, lastEnd);
    }

    private void put(Pending pending) {
        forget(pending.query);
        if (pending.nextEnd <= pending.lastEnd) {
            byQuery.put(pending.query.id, pending);
            byEnd.add(pending);
        }
    }
}
