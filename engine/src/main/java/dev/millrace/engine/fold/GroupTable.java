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

    /** Once sealed, each entry's groups are a chain. A link is one more than a group's number, and 0 ends it. */
    private int[] firstGroups = IntArrays.EMPTY_ARRAY;

    private int[] nextGroups = IntArrays.EMPTY_ARRAY;
    private int chainedGroups;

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
        makeRoom();
        if (keys.length == 0) {
            for (int i = 0; i < count; i++) {
                hasRows[entries[i]] = true;
            }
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

    @Override
    void seal() {
        firstGroups = new int[entryCount()];
        chainedGroups = 0;
        makeRoom();
        for (int entry = 0; keys.length == 0 && entry < entryCount(); entry++) {
            firstGroups[entry] = hasRows[entry] ? entry + 1 : 0;
        }
        chainNewGroups();
    }

    @Override
    void copyRows(int fromEntry, int toEntry) {
        int stride = layout.wordCount();
        for (int link = firstGroups[fromEntry]; link != 0; link = nextGroups[link - 1]) {
            int copy = sameKeysIn(toEntry, keys.length - 1, link - 1);
            makeRoom();
            layout.merge(cells, (link - 1) * stride, cells, copy * stride);
            if (keys.length == 0) {
                firstGroups[toEntry] = toEntry + 1;
            }
        }
        chainNewGroups();
    }

    @Override
    Bytes bodyOf(int entry, FoldWorkspace work) {
        if (firstGroups[entry] == 0) {
            return Bytes.EMPTY;
        }
        work.keys.truncate(0);
        for (int link = firstGroups[entry]; link != 0; link = nextGroups[link - 1]) {
            work.item.truncate(0);
            writeKey(keys.length - 1, link - 1, work.item);
            work.keys.putBytes(work.item.view());
        }
        work.body.truncate(0);
        work.body.putBytes(layout.description()).putBytes(work.keys.view());
        for (int link = firstGroups[entry]; link != 0; link = nextGroups[link - 1]) {
            layout.write(cells, (link - 1) * layout.wordCount(), work.body);
        }
        return work.body.view();
    }

    @Override
    void clear() {
        int used = Math.min(groupCount() * layout.wordCount(), cells.capacity());
        if (KeyColumn.isMostlyUnused(used, cells.capacity())) {
            cells.resize(used);
            nextGroups = IntArrays.EMPTY_ARRAY;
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

    private void makeRoom() {
        int needed = Math.multiplyExact(groupCount(), layout.wordCount());
        if (needed > cells.capacity()) {
            cells.resize(needed + needed / 2);
        }
        if (keys.length == 0 && hasRows.length < entryCount()) {
            hasRows = Arrays.copyOf(hasRows, 2 * entryCount());
        }
    }

    private void chainNewGroups() {
        nextGroups = IntArrays.grow(nextGroups, groupCount());
        for (; keys.length > 0 && chainedGroups < groupCount(); chainedGroups++) {
            int entry = entryOf(chainedGroups);
            nextGroups[chainedGroups] = firstGroups[entry];
            firstGroups[entry] = chainedGroups + 1;
        }
    }

    private int sameKeysIn(int entry, int lastKey, int group) {
        return lastKey < 0
                ? entry
                : keys[lastKey].sameValueIn(sameKeysIn(entry, lastKey - 1, keys[lastKey].parentOf(group)), group);
    }

    private int[] locateCells(int[] groups, int count, int[] into) {
        int stride = layout.wordCount();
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
        if (lastKey >= 0) {
            writeKey(lastKey - 1, keys[lastKey].parentOf(group), out);
            keys[lastKey].writeValue(group, out);
        }
    }
}
