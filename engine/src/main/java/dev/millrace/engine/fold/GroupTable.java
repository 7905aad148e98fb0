package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.Arguments;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Aggregates a template's matches by entry and keys, in a cell for each group. */
final class GroupTable extends FoldTable {
    /** What a group takes in the table of each key. */
    final int keyCount;

    private final Grouping grouping;
    private final BandCells bands;

    /** Null while the table is spare. */
    private @Nullable CellArena arena;

    /** By entry, in a mixed template. The slot may go to another fold before the entry is written, though a swept one never does. */
    private CellLayout[] layouts = {};

    /** The states that one entry passes on to a looser one. In a family, each fold's bands are its own. */
    private final int[] inheritedStates;

    /** Of the groups that were made for a row. Those that were set aside beforehand have a limit of their own. */
    private long heldWords;

    /** With those that were set aside. */
    private long groupCount;

    /** Of all the text that has been given to keys and states, and the longest value. */
    private long textChars;

    private long longestText;

    /** How many groups there were before any was copied down a ladder. */
    private long groupsOfRows;

    GroupTable(Template template, KeyRange keys) {
        super(template, keys);
        keyCount = template.shape.columns().size();
        grouping = template.stamping == null
                ? Grouping.of(template.shape.columns(), this)
                : new PanedKeys(template.shape.columns(), template.stamping.panes(), this);
        bands = new BandCells(template.forms, template.layout.wordCount());
        inheritedStates = template.isExact
                ? IntStream.range(0, template.shape.states().size()).toArray()
                : template.forms.evaluated.stream().mapToInt(form -> form.state).toArray();
    }

    @Override
    void begin(CellArena cells) {
        arena = cells;
    }

    @Override
    void open(int entry, int slot) {
        if (template.isMixed && !template.isSwept) {
            layouts = ObjectArrays.grow(layouts, entry + 1);
            layouts[entry] = template.layoutOfSlot[slot];
        }
        grouping.open(entry, slot);
    }

    @Override
    void close(int slot) {
        grouping.close(slot);
    }

    @Override
    void accumulate(RowBlock block, int[] rows, int[] slots, int count, FoldWorkspace work) {
        if (!findCells(evaluateColumns(block, rows, slots, count, work), rows, slots, count, work)) {
            return;
        }
        work.evaluator.release();
        if (template.isMixed) {
            blameWork(slots, count, work);
            work.queueOf(template.lane).add(this, block, rows, slots, work.cells, count);
        } else if (template.forms.gauges.isEmpty() || accumulateBands(block, rows, slots, count, work)) {
            accumulateStates(block, rows, slots, count, work);
        }
    }

    @Override
    void drain(int entry, int looserEntry, ByteWriter out, FoldWorkspace work) {
        IntArrayList groups = work.groups;
        groups.clear();
        grouping.list(entry, groups);
        if (groups.isEmpty()) {
            return;
        }
        BandPlan plan = bands.findPlan(entry);
        boolean fits = (plan == null || giveBands(plan, entry, groups, work))
                && (looserEntry == NO_ENTRY || copy(entry, groups, looserEntry, work));
        if (fits) {
            writeBody(entry, groups, out);
        }
    }

    @Override
    long bytesOf(int entry, FoldWorkspace work) {
        work.groups.clear();
        grouping.list(entry, work.groups);
        return work.groups.size()
                * (groupBytes(entry) + bands.bytesOfGroupIn(entry) + textBytes() / Math.max(1, groupsOfRows));
    }

    @Override
    long retainedBytes() {
        return super.retainedBytes() + grouping.retainedBytes() + bands.retainedBytes();
    }

    @Override
    void clear() {
        arena = null;
        bands.clear();
        grouping.clear();
        heldWords = 0;
        groupCount = 0;
        textChars = 0;
        longestText = 0;
    }

    /** Sets the workspace's cells to those of the rows' groups. Returns false if there is no room for them. */
    boolean findCells(ColumnVector[] keyColumns, int[] rows, int[] slots, int count, FoldWorkspace work) {
        grouping.assign(keyColumns, rows, slots, count, work.cells, work);
        groupsOfRows = groupCount;
        for (ColumnVector column : keyColumns) {
            if (column.type == ColumnType.VARCHAR) {
                noteTexts(column, rows, 0, count, work);
            }
        }
        return makeRoom(0, work);
    }

    /** As {@link #add}, for rows of the subtotals' tile, whose first is of this group. Its keys cannot fault. */
    void addSubtotals(Subtotals totals, int firstGroup, int[] rows, int[] slots, int count, FoldWorkspace work) {
        ColumnVector[] keyColumns = new ColumnVector[keyCount];
        Arrays.setAll(
                keyColumns,
                key -> work.evaluator.evaluate(
                        template.sourceOf(key), totals.tile.batch, rows, count, (at, faults) -> {}));
        boolean fits = findCells(keyColumns, rows, slots, count, work);
        work.evaluator.release();
        for (int state = 0; fits && state < template.shape.states().size(); state++) {
            FoldShape.State own = template.shape.states().get(state);
            int offset = template.layout.offsetOf(state);
            int shift = totals.layout.offsetOf(totals.states.indexOf(own)) - offset;
            for (int i = 0; i < count; i++) {
                work.steps[i] = (firstGroup + rows[i]) * totals.layout.wordCount() + shift;
            }
            CellLayout.stateOf(own.kind()).merge(totals.cells, work.steps, work.cells, count, cells(), offset);
        }
    }

    CellArena cells() {
        return Objects.requireNonNull(arena);
    }

    boolean sharesCellsWith(GroupTable other) {
        return cells().equals(other.arena);
    }

    /** Of each of the entry's groups. */
    int cellWords(int entry) {
        return template.isSwept
                ? template.wordsOfSlot[slotOf(entry)]
                : layoutOf(entry).wordCount() + bands.wordsInCell();
    }

    int newCell(int entry) {
        countGroup();
        return hold(cellWords(entry));
    }

    void countGroup() {
        groupCount++;
    }

    /** Reserves words for groups that have had a row, and returns where they start. */
    int hold(int words) {
        heldWords += words;
        return cells().reserve(words);
    }

    /** The first of so many cells in a row, for groups that are expected. It is {@link Grouping#NO_CELL} if there is no room. */
    int setAside(int entry, int count) {
        long words = (long) count * cellWords(entry);
        // Each also takes a byte.
        if (!cells().maySetAside(words + count / Long.BYTES)) {
            return Grouping.NO_CELL;
        }
        groupCount += count;
        return cells().reserve(words);
    }

    /** Counts the texts of {@code rows[from]} up to {@code rows[to]}, which a key or a state may keep. */
    void noteTexts(ColumnVector texts, int[] rows, int from, int to, FoldWorkspace work) {
        long chars = 0;
        int longest = 0;
        for (int i = from; i < to; i++) {
            int length = texts.isNull(rows[i]) ? 0 : texts.texts[rows[i]].length();
            chars += length;
            longest = Math.max(longest, length);
        }
        textChars += chars;
        longestText = Math.max(longestText, longest);
        work.effort.add(chars);
        mayHold(heldBytes(), work);
    }

    private void accumulateStates(RowBlock block, int[] rows, int[] slots, int count, FoldWorkspace work) {
        StateForm.Listener listener = new StateForm.Listener() {
            @Override
            public void faulted(int position, long faults) {
                chargeFaults(slots[position], faults);
            }

            @Override
            public void onTexts(ColumnVector texts, int[] textRows, int textCount) {
                noteTexts(texts, textRows, 0, textCount, work);
            }
        };
        int offset = 0;
        for (StateForms.Evaluated each : template.forms.evaluated) {
            shift(work.cells, count, template.layout.offsetOf(each.state) - offset);
            offset = template.layout.offsetOf(each.state);
            int[] uses = each.differ() ? usesOf(each.useOfSlot, slots, count, work.steps) : null;
            each.form.accumulate(block, rows, uses, work.cells, count, cells(), listener, work);
        }
    }

    private static void shift(int[] cells, int count, int words) {
        if (words != 0) {
            for (int i = 0; i < count; i++) {
                cells[i] += words;
            }
        }
    }

    private static int[] usesOf(int[] useOfSlot, int[] slots, int count, int[] into) {
        for (int i = 0; i < count; i++) {
            into[i] = useOfSlot[slots[i]];
        }
        return into;
    }

    /** Returns false if there is no room. */
    private boolean accumulateBands(RowBlock block, int[] rows, int[] slots, int count, FoldWorkspace work) {
        bands.reserve(this, slots, count, work);
        if (!makeRoom(0, work)) {
            return false;
        }
        for (int gauge = 0; gauge < template.forms.gauges.size(); gauge++) {
            StateForms.Gauged gauged = template.forms.gauges.get(gauge);
            // Each of the states would have met the probe's faults.
            ColumnVector probe = work.evaluator.evaluate(
                    gauged.gauge().probe(),
                    block.batch,
                    rows,
                    count,
                    (at, faults) -> chargeFaults(slots[at], faults * gauged.states().length));
            bands.findSteps(gauge, probe, rows, count, work);
            addToSteps(gauged, gauged.gauge().inside(), block, rows, slots, count, work);
            if (gauged.gauge().hasOutside()) {
                bands.moveOutside(gauge, count, work);
                addToSteps(gauged, gauged.gauge().outside(), block, rows, slots, count, work);
            }
            work.evaluator.release();
        }
        return true;
    }

    private void addToSteps(
            StateForms.Gauged gauged,
            Expr value,
            RowBlock block,
            int[] rows,
            int[] slots,
            int count,
            FoldWorkspace work) {
        Arguments arguments =
                new Arguments(evaluate(value, block, rows, slots, count, work), block.stamps, block.offsets);
        StateForm.addKnown(
                CellLayout.stateOf(gauged.gauge().kind()), arguments, rows, work.steps, count, cells(), 0, work.known);
    }

    /** Gives the entry, and those of the rest of its family, their bands. Returns false if there is no room. */
    private boolean giveBands(BandPlan plan, int entry, IntArrayList groups, FoldWorkspace work) {
        work.sources.size(groups.size());
        work.targets.size(groups.size());
        int[] sources = work.sources.elements();
        int[] targets = work.targets.elements();
        for (int i = 0; i < groups.size(); i++) {
            sources[i] = bands.startIn(grouping.cellOf(entry, groups.getInt(i)), cells());
        }
        bands.mergeRuns(plan, work.sources, cells(), work.merges);
        for (int fold = 0, taker = entry; fold < plan.foldCount; fold++, taker = looserThan(taker)) {
            if (fold > 0 && !makeRoom(groups.size() * groupBytes(entry), work)) {
                return false;
            }
            for (int i = 0; i < groups.size(); i++) {
                targets[i] = fold == 0
                        ? grouping.cellOf(entry, groups.getInt(i))
                        : grouping.sameKeysIn(taker, entry, groups.getInt(i));
            }
            cells().makeRoom();
            bands.mergeBands(plan, fold, work.sources, targets, cells(), work.merges);
        }
        return true;
    }

    /** Makes the cells that are reserved, unless they and so many more bytes are too much. Returns whether it did. */
    private boolean makeRoom(long moreBytes, FoldWorkspace work) {
        boolean fits = mayHold(heldBytes() + moreBytes, work);
        if (fits) {
            cells().makeRoom();
        }
        return fits;
    }

    private long groupBytes(int entry) {
        return (long) cellWords(entry) * Long.BYTES + keyBytes();
    }

    private long keyBytes() {
        return (long) keyCount * FoldShape.KEY_BYTES;
    }

    private long heldBytes() {
        return heldWords * Long.BYTES + grouping.hashedCount() * keyBytes() + textBytes() + bands.heldBytes();
    }

    /** No less than the groups' text will take once it is written, where it is not shared. */
    private long textBytes() {
        return Math.min(textChars, longestText * template.mostTextColumns * groupCount);
    }

    /** Returns false if there is no room. */
    private boolean copy(int entry, IntArrayList groups, int toEntry, FoldWorkspace work) {
        if (!makeRoom(groups.size() * groupBytes(entry), work)) {
            return false;
        }
        for (int i = 0; i < groups.size(); i++) {
            int group = groups.getInt(i);
            work.merges.add(grouping.cellOf(entry, group), grouping.sameKeysIn(toEntry, entry, group));
        }
        cells().makeRoom();
        work.merges.run(template.layout, inheritedStates, cells());
        return true;
    }

    private void writeBody(int entry, IntArrayList groups, ByteWriter out) {
        CellLayout layout = layoutOf(entry);
        int[] listed = groups.elements();
        int from = Lengths.begin(out.putBytes(layout.description()));
        for (int i = 0; i < groups.size(); i++) {
            grouping.writeKey(entry, listed[i], out);
            listed[i] = grouping.cellOf(entry, listed[i]);
        }
        Lengths.end(out, from);
        layout.write(cells(), listed, groups.size(), out);
    }

    private CellLayout layoutOf(int entry) {
        if (template.isSwept) {
            return template.layoutOfSlot[slotOf(entry)];
        }
        return template.isMixed ? layouts[entry] : template.layout;
    }
}
