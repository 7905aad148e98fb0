package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;
import java.util.ArrayList;
import java.util.List;

/**
 * The bounds that all the terms under one node have in common. A node is often made before any row has come, and a bound may then turn
 * out to stop nearly all rows, as the thresholds of alerts do. Those rows are spared the node.
 */
final class Guard {
    private static final int SAMPLED_ROWS = 16;

    private static final class Bound {
        final int dimension;
        long low = Keys.HIGHEST;
        long high = Keys.NULL;

        Bound(int dimension) {
            this.dimension = dimension;
        }

        /** Returns false if the box has no constraint on this dimension. */
        boolean widen(long[] box) {
            for (int at = 0; at < box.length; at = Box.next(box, at)) {
                if (Box.dimension(box, at) == dimension) {
                    low = Math.min(low, box[at + 1]);
                    high = Math.max(high, box[Box.next(box, at) - 1]);
                    return true;
                }
            }
            return false;
        }

        int select(long[] keys, int[] rows, int count, int[] into) {
            long first = low ^ Long.MIN_VALUE;
            long reach = (high - low) ^ Long.MIN_VALUE;
            int kept = 0;
            for (int i = 0; i < count; i++) {
                // Few pass, so a branch is quickest.
                if (keys[rows[i]] - first <= reach) {
                    into[kept++] = rows[i];
                }
            }
            return kept;
        }
    }

    private final List<Bound> bounds = new ArrayList<>(0);
    private boolean hasTerms;

    /** Only columns of numbers are bounded, since any other dimension may cost more to work out than the node would. */
    void admit(long[] box, int ownDimension, Dimensions dimensions) {
        for (int at = 0; !hasTerms && at < box.length; at = Box.next(box, at)) {
            Dimension dimension = dimensions.get(Box.dimension(box, at));
            if (dimension.id != ownDimension
                    && dimension.holdsNumbers()
                    && dimension.source.value() instanceof Expr.Input) {
                bounds.add(new Bound(dimension.id));
            }
        }
        hasTerms = true;
        bounds.removeIf(bound -> !bound.widen(box));
    }

    /** Lists the rows that are within some bound and returns their number, or returns -1 if no bound stops nearly all. */
    int select(int[] rows, int count, BlockKeys block, int[] into) {
        for (Bound bound : bounds) {
            long[] keys = block.keys(bound.dimension);
            if (bound.select(keys, rows, Math.min(count, SAMPLED_ROWS), into) <= SAMPLED_ROWS / 8) {
                return bound.select(keys, rows, count, into);
            }
        }
        return -1;
    }
}
