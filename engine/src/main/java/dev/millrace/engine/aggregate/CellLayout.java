package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Aggregate;
import java.util.ArrayList;
import java.util.List;

/** The states that make up a cell, and where each lies in it. Immutable. */
public final class CellLayout {
    public static final int RUN = 128;

    private static final List<StateKind> KINDS = List.of(StateKind.values());

    /** By kind. All layouts share them, so that they stay in the cache. */
    private static final List<AggregateState> STATES =
            KINDS.stream().map(StateKind::newState).toList();

    private final AggregateState[] states;
    private final int[] offsets;
    private final int wordCount;
    private final Bytes description;

    public CellLayout(List<StateKind> kinds) {
        states = new AggregateState[kinds.size()];
        offsets = new int[states.length];
        byte[] ordinals = new byte[states.length];
        int words = 0;
        for (int i = 0; i < states.length; i++) {
            states[i] = stateOf(kinds.get(i));
            ordinals[i] = (byte) KINDS.indexOf(kinds.get(i));
            offsets[i] = words;
            words += states[i].wordCount();
        }
        wordCount = words;
        description = Bytes.of(ordinals);
    }

    public static AggregateState stateOf(StateKind kind) {
        return STATES.get(KINDS.indexOf(kind));
    }

    public static CellLayout describedBy(Bytes description) {
        List<StateKind> kinds = new ArrayList<>();
        for (byte ordinal : description.toArray()) {
            kinds.add(KINDS.get(ordinal));
        }
        return new CellLayout(kinds);
    }

    /** One byte for each state's kind: all that is needed to merge written cells. */
    public Bytes description() {
        return description;
    }

    public int wordCount() {
        return wordCount;
    }

    public StateKind kindOf(int state) {
        return KINDS.get(description.array()[state]);
    }

    public int offsetOf(int state) {
        return offsets[state];
    }

    /** Adds the value of each {@code rows[i]}, which is not NULL, to one state of the cell at {@code cells[i]}. */
    public void accumulate(int state, Arguments arguments, int[] rows, int[] cells, int count, Cells into) {
        states[state].accumulate(arguments, rows, cells, count, into, offsets[state]);
    }

    /** Merges each {@code fromCells[i]} into {@code cells[i]}, in order. */
    public void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into) {
        for (int i = 0; i < states.length; i++) {
            states[i].merge(from, fromCells, cells, count, into, offsets[i]);
        }
    }

    void merge(int state, Cells from, int[] fromCells, int[] cells, int count, Cells into) {
        states[state].merge(from, fromCells, cells, count, into, offsets[state]);
    }

    /** Writes runs of {@link #RUN} cells. In a run, all the first states come first, then all the second ones. */
    public void write(Cells from, int[] cells, int count, ByteWriter out) {
        for (int first = 0; first < count; first += RUN) {
            from.warmCells(cells, first, Math.min(count, first + RUN), wordCount);
            for (int i = 0; i < states.length; i++) {
                states[i].write(from, cells, first, Math.min(count, first + RUN), offsets[i], out);
            }
        }
    }

    /** Merges written cells, which may be taken a whole run at a time. */
    public void mergeWritten(ByteReader in, int[] cells, int count, Cells into) {
        for (int first = 0; first < count; first += RUN) {
            for (int i = 0; i < states.length; i++) {
                states[i].mergeWritten(in, cells, first, Math.min(count, first + RUN), into, offsets[i]);
            }
        }
    }

    /** Sets each row {@code i} to an aggregate of one state of {@code cells[i]}. Returns how many did not fit their type. */
    public int finish(int state, Aggregate.Kind aggregate, Cells from, int[] cells, int count, ColumnVector result) {
        return states[state].finish(aggregate, from, cells, count, offsets[state], result);
    }
}
