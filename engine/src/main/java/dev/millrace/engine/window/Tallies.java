package dev.millrace.engine.window;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.group.SlidingGroups;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A short way for the entries of folds without keys, which are most of a partial's. Reaching a fold costs eight cache
 * misses, and its pane usually lasts for many partials. So once an entry has gone the long way, the fold gets a
 * <em>tally</em> here, where later entries that name the same query are added up until the pane ends. The fold settles
 * its tally before it does anything else.
 */
final class Tallies extends Cells {
    static final int NONE = -1;

    private static final int QUERY_ID = 0;

    /** The tally takes the rows of epochs that start before this. */
    private static final int UNTIL = 1;

    private static final int LAYOUT = 2;
    private static final int HAS_ROWS = 3;
    private static final int CELL = 4;

    private final Long2IntOpenHashMap byQuery = new Long2IntOpenHashMap(0, 0.5f);
    private final List<CellLayout> layouts = new ArrayList<>();

    /** For each of the layouts, the tallies that are free. */
    private final List<IntArrayList> free = new ArrayList<>();

    private final Map<Bytes, Integer> layoutNumbers = new HashMap<>();
    private final int[] cell = new int[1];
    private final int[] scratch = new int[1];
    private int top;

    Tallies() {
        super(0);
        byQuery.defaultReturnValue(NONE);
    }

    /** A tally that takes nothing until it is opened. */
    int create(long queryId, CellLayout layout) {
        int number = layoutNumbers.computeIfAbsent(layout.description(), absent -> {
            layouts.add(layout);
            free.add(new IntArrayList());
            return layouts.size() - 1;
        });
        int tally = free.get(number).isEmpty() ? top : free.get(number).popInt();
        if (tally == top) {
            top += CELL + layout.wordCount();
            if (top > capacity()) {
                resize(top + top / 2);
            }
        }
        words[tally + QUERY_ID] = queryId;
        words[tally + UNTIL] = Long.MIN_VALUE;
        words[tally + LAYOUT] = number;
        byQuery.put(queryId, tally);
        return tally;
    }

    /** It has been settled. */
    void destroy(int tally) {
        byQuery.remove(words[tally + QUERY_ID]);
        free.get((int) words[tally + LAYOUT]).add(tally);
    }

    long queryOf(int tally) {
        return words[tally + QUERY_ID];
    }

    void open(int tally, long until) {
        words[tally + UNTIL] = until;
    }

    /** The tally that takes this query's rows of this epoch, or {@link #NONE}. */
    int find(long queryId, long epochStart) {
        int tally = byQuery.get(queryId);
        return tally != NONE && epochStart < words[tally + UNTIL] ? tally : NONE;
    }

    void add(int tally, Bytes body) {
        CellLayout layout = layouts.get((int) words[tally + LAYOUT]);
        ByteReader in = PartialEntry.afterLayout(body, layout);
        in.getBytes();
        words[tally + HAS_ROWS] = 1;
        cell[0] = tally + CELL;
        layout.mergeWritten(in, cell, 1, this);
    }

    /** Moves what it has taken to the newest pane of the only group, and takes no more. */
    void settle(int tally, SlidingGroups groups) {
        words[tally + UNTIL] = Long.MIN_VALUE;
        if (words[tally + HAS_ROWS] != 0) {
            cell[0] = tally + CELL;
            groups.addToOnlyGroup(this, cell, scratch);
            clear(tally + HAS_ROWS, tally + CELL + groups.wordCount());
        }
    }
}
