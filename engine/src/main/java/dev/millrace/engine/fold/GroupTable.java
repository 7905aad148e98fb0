package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.Arguments;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Merges;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Aggregates a template's matches by entry and keys, in a cell for each group. */
final class GroupTable extends FoldTable {
    /** What a group takes in the table of each key. */
    private static final int KEY_BYTES = 24;

    private final FoldShape shape;
    private final CellLayout layout;
    private final Grouping grouping;
    private final Cells cells = new Cells(0);

    private final long groupBytes;

    /** Of all the text that has been given to keys and states, and the longest value. */
    private long textChars;

    private long longestText;
    private final int textColumns;

    /** How many groups there were before any was copied down a ladder. */
    private int groupsOfRows;

    GroupTable(Template template, KeyRange keys) {
        super(template, keys);
        shape = template.shape;
        layout = shape.newLayout();
        grouping = Grouping.of(shape.columns());
        groupBytes =
                (long) layout.wordCount() * Long.BYTES + (long) shape.columns().size() * KEY_BYTES;
        textColumns = (int) shape.expressions().stream()
                .filter(expr -> expr.type() == ColumnType.VARCHAR)
                .count();
    }

    @Override
    void open(int entry, int slot) {
        grouping.open(entry, slot);
    }

    @Override
    void accumulate(RowBlock block, int[] rows, int[] entries, int count, FoldWorkspace work) {
        int[] rowCells = work.cells;
        ColumnVector[] keyColumns = evaluateColumns(block, rows, entries, count, work);
        for (ColumnVector column : keyColumns) {
            noteText(column, rows, count);
        }
        grouping.assign(keyColumns, rows, entries, count, rowCells, work);
        groupsOfRows = grouping.limit();
        if (!mayHold(heldBytes(), work)) {
            return;
        }
        makeRoom();
        int stride = layout.wordCount();
        for (int i = 0; i < count; i++) {
            rowCells[i] *= stride;
        }
        for (int state = 0; state < shape.states().size(); state++) {
            ColumnVector values = evaluate(shape.states().get(state).argument(), block, rows, entries, count, work);
            if (shape.states().get(state).kind() != StateKind.COUNT) {
                noteText(values, rows, count);
            }
            Arguments arguments = new Arguments(values, block::stampOf, block::offsetOf);
            if (values.mayHaveNulls) {
                Pairs known = work.known;
                known.selectKnown(values, rows, rowCells, count);
                layout.accumulate(state, arguments, known.rows, known.ids, known.count, cells);
            } else {
                layout.accumulate(state, arguments, rows, rowCells, count, cells);
            }
            work.evaluator.release();
        }
        mayHold(heldBytes(), work);
    }

    @Override
    Bytes drain(int entry, int looserEntry, FoldWorkspace work) {
        IntArrayList groups = work.groups;
        groups.clear();
        grouping.list(entry, groups);
        if (looserEntry != NO_ENTRY) {
            if (!mayHold(heldBytes() + groups.size() * groupBytes, work)) {
                return Bytes.EMPTY;
            }
            copy(entry, groups, looserEntry, work.merges);
        }
        return groups.isEmpty() ? Bytes.EMPTY : bodyOf(entry, groups, work);
    }

    @Override
    long bytesOf(int entry, FoldWorkspace work) {
        work.groups.clear();
        grouping.list(entry, work.groups);
        return work.groups.size() * (groupBytes + textBytes() / Math.max(1, groupsOfRows));
    }

    @Override
    long retainedBytes() {
        return super.retainedBytes() + (long) cells.capacity() * Long.BYTES + grouping.retainedBytes();
    }

    @Override
    long clear(long roomBytes) {
        int used = Math.min(grouping.limit() * layout.wordCount(), cells.capacity());
        if (KeyColumn.isMostlyUnused(used, cells.capacity())) {
            cells.resize(used);
        }
        cells.clear(0, used);
        textChars = 0;
        longestText = 0;
        long cellBytes = (long) layout.wordCount() * Long.BYTES + 1;
        grouping.clear(roomBytes / cellBytes);
        return grouping.limit() * cellBytes;
    }

    /** Groups that were set aside beforehand have a limit of their own. */
    private long heldBytes() {
        return (grouping.limit() - grouping.setAside()) * groupBytes + textBytes();
    }

    /** No less than the groups' text will take once it is written, where it is not shared. */
    private long textBytes() {
        return Math.min(textChars, longestText * textColumns * grouping.limit());
    }

    private void noteText(ColumnVector values, int[] rows, int count) {
        for (int i = 0; values.type == ColumnType.VARCHAR && i < count; i++) {
            int length = values.isNull(rows[i]) ? 0 : values.texts[rows[i]].length();
            textChars += length;
            longestText = Math.max(longestText, length);
        }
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
