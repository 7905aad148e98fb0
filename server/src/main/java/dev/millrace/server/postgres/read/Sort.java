package dev.millrace.server.postgres.read;

import dev.millrace.engine.expression.TextOrder;
import dev.millrace.sql.plan.Ranking;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * ORDER BY, over rows that end with their sort keys. Ties keep their order. With a LIMIT, it holds about twice that many rows.
 * The input comes in parts, each of which sorts after the one before, so parts that the LIMIT does not need are never read.
 */
final class Sort implements Rows {
    private static final int SPARE_ROWS = 1024;
    private static final int BYTES_PER_VALUE = 28;
    private static final int BYTES_PER_TEXT = 24;

    private final Iterator<Rows> parts;
    private final Ranking ranking;
    private final MemoryBudget.Lease lease;
    private final List<@Nullable Object[]> rows = new ArrayList<>();
    private long wanted;
    private int given;

    Sort(Iterator<Rows> parts, Ranking ranking, MemoryBudget memory) {
        this.parts = parts;
        this.ranking = ranking;
        wanted = ranking.limit();
        lease = memory.lease("this sort; add a LIMIT, or narrow window_end");
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        while (given == rows.size()) {
            close();
            if (wanted == 0 || !parts.hasNext()) {
                return null;
            }
            sort(parts.next());
        }
        wanted--;
        return rows.get(given++);
    }

    @Override
    public void close() {
        rows.clear();
        given = 0;
        lease.release();
    }

    private void sort(Rows part) {
        try {
            @Nullable Object[] worstKept = null;
            for (@Nullable Object[] row = part.next(); row != null; row = part.next()) {
                if (worstKept == null || compare(row, worstKept) < 0) {
                    lease.grow(bytesOf(row));
                    rows.add(row);
                }
                if ((rows.size() - SPARE_ROWS) / 2 > wanted) {
                    keepBest();
                    worstKept = rows.get(rows.size() - 1);
                }
            }
            keepBest();
        } finally {
            part.close();
        }
    }

    private void keepBest() {
        rows.sort(this::compare);
        while (rows.size() > wanted) {
            lease.shrink(bytesOf(rows.remove(rows.size() - 1)));
        }
    }

    private int compare(@Nullable Object[] one, @Nullable Object[] other) {
        List<Ranking.SortKey> keys = ranking.keys();
        int first = one.length - keys.size();
        int order = 0;
        for (int key = 0; key < keys.size() && order == 0; key++) {
            order = compare(one[first + key], other[first + key], keys.get(key));
        }
        return order;
    }

    @SuppressWarnings("unchecked") // One key's values are all of one class.
    private static int compare(@Nullable Object one, @Nullable Object other, Ranking.SortKey key) {
        if (one == null || other == null) {
            int nullsLast = Boolean.compare(one == null, other == null);
            return key.nullsFirst() ? -nullsLast : nullsLast;
        }
        int rising = one instanceof String text
                ? TextOrder.compare(text, (String) other)
                : ((Comparable<Object>) one).compareTo(other);
        return key.descending() ? -rising : rising;
    }

    private static long bytesOf(@Nullable Object[] row) {
        long bytes = BYTES_PER_VALUE * (row.length + 1L);
        for (Object value : row) {
            bytes += value instanceof String text ? BYTES_PER_TEXT + 2L * text.length() : 0;
        }
        return bytes;
    }
}
