package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The filters that have lately asked for an expression and gone without a dimension. Once enough have asked, it gets one, and they are
 * planned again. An expression is known by its hash.
 */
final class Demand {
    private static final int MOST_EXPRESSIONS = 2048;
    private static final int MOST_WAITING = 32;

    private final Int2ObjectOpenHashMap<List<Written>> waiting = new Int2ObjectOpenHashMap<>(0);

    // Of the filter in hand.
    private final IntSet refused = new IntLinkedOpenHashSet(0);
    private final IntArrayList granted = new IntArrayList();

    /** Returns whether so many filters have asked, with the one in hand. */
    boolean ask(int expression, int enough) {
        List<Written> earlier = waiting.get(expression);
        boolean isGranted = 1 + (earlier == null ? 0 : earlier.size()) >= enough;
        if (isGranted) {
            granted.add(expression);
        } else {
            refused.add(expression);
        }
        return isGranted;
    }

    /** Ends the asks of the filter in hand, and gives those that waited for what it was granted. */
    List<Written> finish(Written filter) {
        if (waiting.size() > MOST_EXPRESSIONS) {
            // Most have a literal of one query's own.
            waiting.values().removeIf(filters -> filters.size() == 1);
            if (waiting.size() > MOST_EXPRESSIONS / 2) {
                waiting.clear();
            }
        }
        refused.forEach((int expression) -> {
            List<Written> filters = waiting.computeIfAbsent(expression, absent -> new ArrayList<>(1));
            if (filters.size() < MOST_WAITING
                    && filters.stream().noneMatch(earlier -> earlier.term().equals(filter.term()))) {
                filters.add(filter);
            }
        });
        List<Written> served = new ArrayList<>(0);
        granted.forEach((int expression) -> {
            served.addAll(waiting.getOrDefault(expression, List.of()));
            waiting.remove(expression);
        });
        refused.clear();
        granted.clear();
        return served;
    }
}
