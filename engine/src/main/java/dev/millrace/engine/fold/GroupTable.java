package dev.millrace.engine.fold;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.Arguments;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.aggregate.Merges;
import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.aggregate.StateKind;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.match.Residual;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Aggregate;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import java.util.stream.IntStream;

/** Aggregates a template's matches by entry and keys, in a cell for each group. */
final class GroupTable extends FoldTable {
    /** What a group takes in the table of each key. */
    private static final int KEY_BYTES = 24;

    private final FoldShape shape;
    private final CellLayout layout;
    private final Grouping grouping;
    private final Cells cells = new Cells(0);
    private final BandCells bands;

    /** The states that one entry passes on to a looser one. In a family, each fold's bands are its own. */
    private final int[] inheritedStates;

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
        bands = new BandCells(template.forms);
        inheritedStates = template.isExact
                ? IntStream.range(0, shape.states().size()).toArray()
                : template.forms.evaluated.stream().mapToInt(form -> form.state).toArray();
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
            noteText(column, rows, count, work);
        }
        grouping.assign(keyColumns, rows, entries, count, rowCells, work);
        groupsOfRows = grouping.limit();
        if (!template.forms.gauges.isEmpty()) {
            bands.reserve(entries, rowCells, count, grouping.limit(), entry -> template.planOf(slotOf(entry), layout));
        }
        if (!mayHold(heldBytes(), work)) {
            return;
        }
        for (int gauge = 0; gauge < template.forms.gauges.size(); gauge++) {
            accumulateBands(gauge, block, rows, entries, count, work);
        }
        makeRoom();
        int stride = layout.wordCount();
        for (int i = 0; i < count; i++) {
            rowCells[i] *= stride;
        }
        for (StateForms.Evaluated form : template.forms.evaluated) {
            if (form.differ()) {
                accumulateLifted(form, block, rows, entries, count, work);
            } else if (form.ordered != null) {
                accumulateOrdered(form.state, form.ordered, block, rows, entries, count, work);
            } else {
                ColumnVector values = evaluate(form.example, block, rows, entries, count, work);
                accumulateState(form.state, new Arguments(values, block::stampOf, block::offsetOf), rows, count, work);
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
        BandPlan plan = bands.findPlan(entry);
        if (plan != null && !giveBands(plan, entry, groups, work)) {
            return Bytes.EMPTY;
        }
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
        return work.groups.size()
                * (groupBytes + bands.bytesOfGroupIn(entry) + textBytes() / Math.max(1, groupsOfRows));
    }

    @Override
    long retainedBytes() {
        return super.retainedBytes()
                + (long) cells.capacity() * Long.BYTES
                + grouping.retainedBytes()
                + bands.retainedBytes();
    }

    @Override
    long clear(long roomBytes) {
        int used = Math.min(grouping.limit() * layout.wordCount(), cells.capacity());
        if (KeyColumn.isMostlyUnused(used, cells.capacity())) {
            cells.resize(used);
        }
        cells.clear(0, used);
        bands.clear();
        textChars = 0;
        longestText = 0;
        long cellBytes = (long) layout.wordCount() * Long.BYTES + 1;
        grouping.clear(roomBytes / cellBytes);
        return grouping.limit() * cellBytes;
    }

    private void accumulateBands(int gauge, RowBlock block, int[] rows, int[] entries, int count, FoldWorkspace work) {
        StateForms.Gauged gauged = template.forms.gauges.get(gauge);
        // Each of the states would have met the probe's faults.
        ColumnVector probe = work.evaluator.evaluate(
                gauged.gauge().probe(),
                block.batch,
                rows,
                count,
                (at, faults) -> chargeFaults(entries[at], faults * gauged.states().length));
        bands.findSteps(gauge, probe, rows, entries, work.cells, count, work);
        for (int side = 0; side < (gauged.gauge().hasOutside() ? 2 : 1); side++) {
            if (side > 0) {
                bands.moveOutside(gauge, entries, count, work);
            }
            ColumnVector values = evaluate(
                    side == 0 ? gauged.gauge().inside() : gauged.gauge().outside(), block, rows, entries, count, work);
            work.known.selectKnown(values, rows, work.steps, count);
            gauged.layout()
                    .accumulate(
                            0,
                            new Arguments(values, block::stampOf, block::offsetOf),
                            work.known.rows,
                            work.known.ids,
                            work.known.count,
                            bands.cells());
        }
        work.evaluator.release();
    }

    /** What the rows are ordered by stands in for their stamps. */
    private void accumulateOrdered(
            int state,
            Aggregate.Ordered ordered,
            RowBlock block,
            int[] rows,
            int[] entries,
            int count,
            FoldWorkspace work) {
        ColumnVector by = evaluate(ordered.by(), block, rows, entries, count, work);
        ColumnVector values = evaluate(ordered.value(), block, rows, entries, count, work);
        long inversion = ordered.isFalling() ? -1 : 0;
        noteText(values, rows, count, work);
        Pairs known = work.known;
        known.selectKnown(by, rows, work.cells, count);
        known.selectKnown(values, known.rows, known.ids, known.count);
        layout.accumulate(
                state,
                new Arguments(values, row -> OrderedLongs.of(by, row) ^ inversion, block::offsetOf),
                known.rows,
                known.ids,
                known.count,
                cells);
    }

    /** Each match has a row of its own, with its fold's constants. */
    private void accumulateLifted(
            StateForms.Evaluated form, RowBlock block, int[] rows, int[] entries, int count, FoldWorkspace work) {
        Residual lifted = Objects.requireNonNull(form.lifted);
        int[] uses = work.steps;
        for (int i = 0; i < count; i++) {
            uses[i] = form.useOfSlot[slotOf(entries[i])];
        }
        ColumnBatch operands = lifted.gather(block.batch, rows, uses, count, work.matching.operands);
        ColumnVector values = work.evaluator.evaluate(
                lifted.shape.condition(),
                operands,
                work.everyRow,
                count,
                (at, faults) -> chargeFaults(entries[at], faults));
        accumulateState(
                form.state,
                new Arguments(values, at -> block.stampOf(rows[at]), at -> block.offsetOf(rows[at])),
                work.everyRow,
                count,
                work);
    }

    private void accumulateState(int state, Arguments arguments, int[] rows, int count, FoldWorkspace work) {
        ColumnVector values = arguments.values();
        if (shape.states().get(state).kind() != StateKind.COUNT) {
            noteText(values, rows, count, work);
        }
        if (values.mayHaveNulls) {
            Pairs known = work.known;
            known.selectKnown(values, rows, work.cells, count);
            layout.accumulate(state, arguments, known.rows, known.ids, known.count, cells);
        } else {
            layout.accumulate(state, arguments, rows, work.cells, count, cells);
        }
    }

    /** Gives the entry, and those of the rest of its family, their bands. Returns false if there is no room. */
    private boolean giveBands(BandPlan plan, int entry, IntArrayList groups, FoldWorkspace work) {
        bands.mergeRuns(plan, groups, work.merges);
        work.targets.size(groups.size());
        int[] targets = work.targets.elements();
        for (int fold = 0, taker = entry; fold < plan.foldCount; fold++, taker = looserThan(taker)) {
            if (fold > 0 && !mayHold(heldBytes() + groups.size() * groupBytes, work)) {
                return false;
            }
            for (int i = 0; i < groups.size(); i++) {
                targets[i] = layout.wordCount()
                        * (fold == 0 ? groups.getInt(i) : grouping.sameKeysIn(taker, entry, groups.getInt(i)));
            }
            makeRoom();
            bands.mergeBands(plan, fold, groups, targets, cells, work.merges);
        }
        return true;
    }

    /** Groups that were set aside beforehand have a limit of their own. */
    private long heldBytes() {
        return (grouping.limit() - grouping.setAside()) * groupBytes + textBytes() + bands.heldBytes();
    }

    /** No less than the groups' text will take once it is written, where it is not shared. */
    private long textBytes() {
        return Math.min(textChars, longestText * textColumns * grouping.limit());
    }

    private void noteText(ColumnVector values, int[] rows, int count, FoldWorkspace work) {
        for (int i = 0; values.type == ColumnType.VARCHAR && i < count; i++) {
            int length = values.isNull(rows[i]) ? 0 : values.texts[rows[i]].length();
            textChars += length;
            work.effort.add(length);
            longestText = Math.max(longestText, length);
        }
    }

    private void copy(int entry, IntArrayList groups, int toEntry, Merges merges) {
        int stride = layout.wordCount();
        for (int i = 0; i < groups.size(); i++) {
            merges.add(groups.getInt(i) * stride, grouping.sameKeysIn(toEntry, entry, groups.getInt(i)) * stride);
        }
        makeRoom();
        merges.run(layout, inheritedStates, cells);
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
