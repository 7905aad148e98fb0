package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** What is known of the rows that get to a node: a range of keys on each dimension, and some parts that their texts have. */
final class Cell {
    private static final int MOST_ENDS_OF_A_TERM = 8;

    private long[] lows = LongArrays.EMPTY_ARRAY;
    private long[] highs = LongArrays.EMPTY_ARRAY;

    /** For each step: a dimension and its range before, or the complement of a dimension, a part and 0. */
    private final LongArrayList steps = new LongArrayList();

    /** Becomes all of space. */
    void reset(int dimensionLimit) {
        undoTo(0);
        if (lows.length < dimensionLimit) {
            lows = new long[2 * dimensionLimit];
            highs = new long[lows.length];
            Arrays.fill(lows, Keys.NULL);
            Arrays.fill(highs, Keys.HIGHEST);
        }
    }

    long low(int dimension) {
        return lows[dimension];
    }

    long high(int dimension) {
        return highs[dimension];
    }

    boolean hasPart(int dimension, int part) {
        for (int at = 0; at < steps.size(); at += 3) {
            if (steps.getLong(at) == ~dimension && steps.getLong(at + 1) == part) {
                return true;
            }
        }
        return false;
    }

    void narrow(int dimension, long low, long high) {
        step(dimension, lows[dimension], highs[dimension]);
        lows[dimension] = Math.max(lows[dimension], low);
        highs[dimension] = Math.min(highs[dimension], high);
    }

    /** To the keys from the cut on, or to those below it. */
    void narrowToSide(int dimension, long cut, boolean upper) {
        narrow(dimension, upper ? cut : Keys.NULL, upper ? Keys.HIGHEST : cut - 1);
    }

    /** To one key, or to the texts that have one part. */
    void narrowTo(Dimension dimension, long keyOrPart) {
        if (dimension.hasParts) {
            step(~dimension.id, keyOrPart, 0);
        } else {
            narrow(dimension.id, keyOrPart, keyOrPart);
        }
    }

    /** Adds a constraint's ranges that reach into the cell, or a few of them, and those of their ends at which it could be cut. */
    void addRanges(long[] box, int at, LongArrayList ranges, LongArrayList ends) {
        int dimension = Box.dimension(box, at);
        int first = Box.firstReaching(box, at, low(dimension));
        int last = Box.firstReaching(box, at, high(dimension));
        for (int pair = first; pair <= last; pair += 2 * (1 + (last - first) / MOST_ENDS_OF_A_TERM)) {
            ranges.addElements(ranges.size(), box, pair, 2);
            if (box[pair] > low(dimension) && box[pair] <= high(dimension)) {
                ends.add(box[pair]);
            }
            if (box[pair + 1] >= low(dimension) && box[pair + 1] < high(dimension)) {
                ends.add(box[pair + 1] + 1);
            }
        }
    }

    int mark() {
        return steps.size();
    }

    void undoTo(int mark) {
        for (int at = steps.size() - 3; at >= mark; at -= 3) {
            int dimension = (int) steps.getLong(at);
            if (dimension >= 0) {
                lows[dimension] = steps.getLong(at + 1);
                highs[dimension] = steps.getLong(at + 2);
            }
        }
        steps.size(mark);
    }

    private void step(int dimension, long first, long second) {
        steps.add(dimension);
        steps.add(first);
        steps.add(second);
    }
}
