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
    private static final List<StateKind> KINDS = List.of(StateKind.values());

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
            states[i] = kinds.get(i).newState();
            ordinals[i] = (byte) KINDS.indexOf(kinds.get(i));
            offsets[i] = words;
            words += states[i].wordCount();
        }
        wordCount = words;
        description = Bytes.of(ordinals);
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

    /** Adds the value of each {@code rows[i]}, which is not NULL, to one state of the cell at {@code cells[i]}. */
    public void accumulate(int state, ColumnVector values, int[] rows, int[] cells, int count, Cells into) {
        states[state].accumulate(values, rows, cells, count, into, offsets[state]);
    }

    public void merge(Cells from, int fromCell, Cells into, int cell) {
        for (int i = 0; i < states.length; i++) {
            states[i].merge(from, fromCell + offsets[i], into, cell + offsets[i]);
        }
    }

    public void write(Cells cells, int cell, ByteWriter out) {
        for (int i = 0; i < states.length; i++) {
            states[i].write(cells, cell + offsets[i], out);
        }
    }

    public void mergeWritten(ByteReader in, Cells into, int cell) {
        for (int i = 0; i < states.length; i++) {
            states[i].mergeWritten(in, into, cell + offsets[i]);
        }
    }

    /** Sets a row to an aggregate of one state. Returns false if it is NULL because it does not fit its type. */
    public boolean finish(int state, Aggregate.Kind aggregate, Cells cells, int cell, ColumnVector result, int row) {
        return states[state].finish(aggregate, cells, cell + offsets[state], result, row);
    }
}
