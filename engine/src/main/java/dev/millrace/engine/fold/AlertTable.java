package dev.millrace.engine.fold;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.Invariants;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Encodes each matching row as it will stand in the result, behind its offset. */
final class AlertTable extends FoldTable {
    private final List<ByteWriter> bodies = new ArrayList<>();

    AlertTable(Template template) {
        super(template);
    }

    @Override
    void open(int entry, int slot) {
        bodies.add(new ByteWriter());
    }

    @Override
    void accumulate(RowBlock block, int[] rows, int[] entries, int count, FoldWorkspace work) {
        ColumnVector[] columns = evaluateColumns(block, rows, entries, count, work);
        ByteWriter values = work.item;
        for (int i = 0; i < count; i++) {
            if (i == 0 || rows[i] != rows[i - 1]) {
                values.truncate(0);
                for (ColumnVector column : columns) {
                    ResultValues.write(column, rows[i], values);
                }
            }
            bodies.get(entries[i]).putUnsigned(block.offsetOf(rows[i])).putBytes(values.view());
        }
    }

    @Override
    Bytes drain(int entry, int looserEntry, FoldWorkspace work) {
        Invariants.check(looserEntry == NO_ENTRY, "an alert is on no ladder");
        return bodies.get(entry).view();
    }

    @Override
    void clear() {
        bodies.clear();
    }
}
