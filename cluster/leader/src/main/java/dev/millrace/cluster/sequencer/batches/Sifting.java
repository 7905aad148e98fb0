package dev.millrace.cluster.sequencer.batches;

import dev.millrace.engine.time.StampSummary;
import dev.millrace.records.RefusedLines;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * What is left out of one request of points. The rest must be taken, since they have been noted.
 *
 * @param rows pairs of a first row and an end
 * @param continued those that add fields to an earlier row's point, numbered among the rows that are taken
 */
record Sifting(IntList rows, List<RefusedLines> refused, IntList continued) {
    Sifting() {
        this(new IntArrayList(), new ArrayList<>(), new IntArrayList());
    }

    static Sifting ofAll(int rowCount) {
        return new Sifting(IntList.of(0, rowCount), List.of(), IntList.of());
    }

    /** A row that is left out must not count towards believing its stamp. */
    StampSummary narrow(StampSummary whole, long[] stamps) {
        if (rows.isEmpty()) {
            return whole;
        }
        LongArrayList taken = new LongArrayList();
        for (int pair = 0; pair <= rows.size(); pair += 2) {
            int from = pair == 0 ? 0 : rows.getInt(pair - 1);
            int to = pair < rows.size() ? rows.getInt(pair) : stamps.length;
            taken.addElements(taken.size(), stamps, from, to - from);
        }
        return whole.ofOnly(taken.toLongArray());
    }

    /** Rows come in order. */
    void leaveOut(int row) {
        if (rows.isEmpty() || rows.getInt(rows.size() - 1) < row) {
            rows.addAll(IntList.of(row, row));
        }
        rows.set(rows.size() - 1, row + 1);
    }

    /** Lines come in order. */
    void refuse(int line, RefusedLines.Cause cause) {
        int from = line;
        int last = refused.size() - 1;
        if (last >= 0 && refused.get(last).to() == line && refused.get(last).cause() == cause) {
            from = refused.remove(last).from();
        }
        refused.add(new RefusedLines(from, line + 1, cause));
    }
}
