package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Aggregates a template's matches by entry and keys. Each key column splits the groups of the one before, starting from
 * the entries, so one primitive loop serves any number and type of keys.
 */
final class GroupTable extends FoldTable {
    private final FoldShape shape;
    private final CellLayout layout;
    private final KeyColumn[] keys;
    private final Cells cells = new Cells(0);

    /** Without keys an entry is a group, but only once it has had a row and not just faults. */
    private boolean[] hasRows = new boolean[0];

    /** Once sealed: the groups sorted by entry, and where each entry's end. */
    private int[] groupsByEntry = IntArrays.EMPTY_ARRAY;

    private int[] entryEnds = IntArrays.EMPTY_ARRAY;

    GroupTable(Template template) {
        super(template);
        shape = template.shape;
        layout = shape.newLayout();
        keys = new KeyColumn[shape.columns().size()];
        Arrays.setAll(keys, key -> new KeyColumn());
    }

    @Override
    void accumulate(RowBlock block, int[] rows, int[] entries, int count, FoldWorkspace work) {
        int[] groups = entries;
        for (int key = 0; key < keys.length; key++) {
            ColumnVector values = evaluate(shape.columns().get(key), block, rows, entries, count, work);
            keys[key].split(values, rows, groups, count, work.cells, work.longs);
            groups = work.cells;
        }
        if (keys.length == 0) {
            markHavingRows(entries, count);
        }
        int[] rowCells = locateCells(groups, count, work.cells);
        for (int state = 0; state < shape.states().size(); state++) {
            ColumnVector values = evaluate(shape.states().get(state).argument(), block, rows, entries, count, work);
            if (values.mayHaveNulls) {
                Pairs known = work.known;
                known.selectKnown(values, rows, rowCells, count);
                layout.accumulate(state, values, known.rows, known.ids, known.count, cells);
            } else {
                layout.accumulate(state, values, rows, rowCells, count, cells);
            }
        }
    }

    /** A counting sort of the groups by entry. */
    @Override
    void seal() {
        if (keys.length == 0) {
            return;
        }
        int groupCount = groupCount();
        groupsByEntry = IntArrays.grow(groupsByEntry, groupCount, 0);
        entryEnds = new int[entryCount() + 1];
        for (int group = 0; group < groupCount; group++) {
            entryEnds[entryOf(group) + 1]++;
        }
        for (int entry = 0; entry < entryCount(); entry++) {
            entryEnds[entry + 1] += entryEnds[entry];
        }
        for (int group = 0; group < groupCount; group++) {
            groupsByEntry[entryEnds[entryOf(group)]++] = group;
        }
    }

    @Override
    Bytes bodyOf(int entry, FoldWorkspace work) {
        ByteWriter body = work.body;
        body.truncate(0);
        int headerSize = body.putBytes(layout.description()).size();
        if (keys.length > 0) {
            for (int i = entry == 0 ? 0 : entryEnds[entry - 1]; i < entryEnds[entry]; i++) {
                work.item.truncate(0);
                writeKey(keys.length - 1, groupsByEntry[i], work.item);
                layout.write(cells, groupsByEntry[i] * layout.wordCount(), body.putBytes(work.item.view()));
            }
        } else if (entry < hasRows.length && hasRows[entry]) {
            layout.write(cells, entry * layout.wordCount(), body.putBytes(Bytes.EMPTY));
        }
        return body.size() == headerSize ? Bytes.EMPTY : body.view();
    }

    @Override
    void clear() {
        int used = Math.min(groupCount() * layout.wordCount(), cells.capacity());
        if (KeyColumn.isMostlyUnused(used, cells.capacity())) {
            cells.resize(used);
            groupsByEntry = IntArrays.EMPTY_ARRAY;
        }
        cells.clear(0, used);
        Arrays.fill(hasRows, 0, Math.min(entryCount(), hasRows.length), false);
        for (KeyColumn key : keys) {
            key.clear();
        }
    }

    private int groupCount() {
        return keys.length == 0 ? entryCount() : keys[keys.length - 1].size();
    }

    private void markHavingRows(int[] entries, int count) {
        if (hasRows.length < entryCount()) {
            hasRows = Arrays.copyOf(hasRows, 2 * entryCount());
        }
        for (int i = 0; i < count; i++) {
            hasRows[entries[i]] = true;
        }
    }

    private int[] locateCells(int[] groups, int count, int[] into) {
        int stride = layout.wordCount();
        int needed = Math.multiplyExact(groupCount(), stride);
        if (needed > cells.capacity()) {
            cells.resize(needed + needed / 2);
        }
        for (int i = 0; i < count; i++) {
            into[i] = groups[i] * stride;
        }
        return into;
    }

    private int entryOf(int group) {
        int id = group;
        for (int key = keys.length - 1; key >= 0; key--) {
            id = keys[key].parentOf(id);
        }
        return id;
    }

    private void writeKey(int lastKey, int group, ByteWriter out) {
        if (lastKey > 0) {
            writeKey(lastKey - 1, keys[lastKey].parentOf(group), out);
        }
        keys[lastKey].writeValue(group, out);
    }
}
