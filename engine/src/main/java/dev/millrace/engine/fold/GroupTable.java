package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.Arguments;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Merges;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Aggregates a template's matches by entry and keys, in a cell for each group. */
final class GroupTable extends FoldTable {
    private final FoldShape shape;
    private final CellLayout layout;
    private final Grouping grouping;
    private final Cells cells = new Cells(0);

    GroupTable(Template template) {
        super(template);
        shape = template.shape;
        layout = shape.newLayout();
        grouping = Grouping.of(shape.columns());
    }

    @Override
    void open(int entry, int slot) {
        grouping.open(entry, slot);
    }

    @Override
    void accumulate(RowBlock block, int[] rows, int[] entries, int count, FoldWorkspace work) {
        int[] rowCells = work.cells;
        grouping.assign(evaluateColumns(block, rows, entries, count, work), rows, entries, count, rowCells, work);
        makeRoom();
        int stride = layout.wordCount();
        for (int i = 0; i < count; i++) {
            rowCells[i] *= stride;
        }
        for (int state = 0; state < shape.states().size(); state++) {
            ColumnVector values = evaluate(shape.states().get(state).argument(), block, rows, entries, count, work);
            Arguments arguments = new Arguments(values, block::stampOf, block::offsetOf);
            if (values.mayHaveNulls) {
                Pairs known = work.known;
                known.selectKnown(values, rows, rowCells, count);
                layout.accumulate(state, arguments, known.rows, known.ids, known.count, cells);
            } else {
                layout.accumulate(state, arguments, rows, rowCells, count, cells);
            }
        }
    }

    @Override
    Bytes drain(int entry, int looserEntry, FoldWorkspace work) {
        IntArrayList groups = work.groups;
        groups.clear();
        grouping.list(entry, groups);
        if (looserEntry != NO_ENTRY) {
            copy(entry, groups, looserEntry, work.merges);
        }
        return groups.isEmpty() ? Bytes.EMPTY : bodyOf(entry, groups, work);
    }

    @Override
    void clear() {
        int used = Math.min(grouping.limit() * layout.wordCount(), cells.capacity());
        if (KeyColumn.isMostlyUnused(used, cells.capacity())) {
            cells.resize(used);
        }
        cells.clear(0, used);
        grouping.clear();
    }

    private void copy(int entry, IntArrayList groups, int toEntry, Merges merges) {
        int stride = layout.wordCount();
        for (int i = 0; i < groups.size(); i++) {
            merges.add(groups.getInt(i) * stride, grouping.sameKeysIn(toEntry, entry, groups.getInt(i)) * stride);
        }
        makeRoom();
        merges.run(layout, cells, cells);
    }

    private Bytes bodyOf(int entry, IntArrayList groups, FoldWorkspace work) {
        int[] listed = groups.elements();
        work.keys.truncate(0);
        for (int i = 0; i < groups.size(); i++) {
            grouping.writeKey(entry, listed[i], work.keys);
            listed[i] *= layout.wordCount();
        }
        work.body.truncate(0);
        work.body.putBytes(layout.description()).putBytes(work.keys.view());
        layout.write(cells, listed, groups.size(), work.body);
        return work.body.view();
    }

    private void makeRoom() {
        int needed = Math.multiplyExact(grouping.limit(), layout.wordCount());
        if (needed > cells.capacity()) {
            cells.resize(needed + needed / 2);
        }
    }
}
