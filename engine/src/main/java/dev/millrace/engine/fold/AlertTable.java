package dev.millrace.engine.fold;

import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.Expr;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes each matching row as it will stand in the result, behind its offset. */
final class AlertTable extends FoldTable {
    private final List<Expr> outputs;
    private final List<ByteWriter> bodies = new ArrayList<>();

    AlertTable(Template template) {
        super(template);
        outputs = template.shape.columns();
    }

    @Override
    void accumulate(RowBlock block, int[] rows, int[] entries, int count, FoldWorkspace work) {
        giveEachEntryABody();
        ColumnVector[] columns = new ColumnVector[outputs.size()];
        Arrays.setAll(columns, column -> evaluate(outputs.get(column), block, rows, entries, count, work));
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
    void seal() {
        giveEachEntryABody();
    }

    @Override
    void copyRows(int fromEntry, int toEntry) {
        bodies.get(toEntry).putRaw(bodies.get(fromEntry).view());
    }

    @Override
    Bytes bodyOf(int entry, FoldWorkspace work) {
        return bodies.get(entry).view();
    }

    @Override
    void clear() {
        bodies.clear();
    }

    private void giveEachEntryABody() {
        while (bodies.size() < entryCount()) {
            bodies.add(new ByteWriter());
        }
    }
}
