package dev.millrace.engine.aggregate;

import dev.millrace.engine.expression.TextOrder;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;

/** MIN or MAX of text, by code point. The best value so far is attached to an otherwise unused word. */
final class TextExtreme extends AggregateState {
    private final int direction;

    TextExtreme(boolean greatest) {
        direction = greatest ? 1 : -1;
    }

    @Override
    int wordCount() {
        return 1;
    }

    @Override
    void accumulate(ColumnVector values, int[] rows, int[] cells, int count, Cells into, int offset) {
        for (int i = 0; i < count; i++) {
            offer(into, cells[i] + offset, values.texts[rows[i]]);
        }
    }

    @Override
    void merge(Cells from, int fromAt, Cells into, int at) {
        if (from.attachment(fromAt) instanceof String text) {
            offer(into, at, text);
        }
    }

    @Override
    void write(Cells cells, int at, ByteWriter out) {
        if (cells.attachment(at) instanceof String text) {
            out.putByte(1).putText(text);
        } else {
            out.putByte(0);
        }
    }

    @Override
    void mergeWritten(ByteReader in, Cells into, int at) {
        if (in.getByte() != 0) {
            offer(into, at, in.getText());
        }
    }

    @Override
    boolean finish(Aggregate.Kind aggregate, Cells cells, int at, ColumnVector result, int row) {
        if (cells.attachment(at) instanceof String text) {
            result.texts[row] = text;
        } else {
            result.setNull(row);
        }
        return true;
    }

    private void offer(Cells cells, int at, String text) {
        if (!(cells.attachment(at) instanceof String best) || TextOrder.compare(text, best) * direction > 0) {
            cells.attach(at, text);
        }
    }
}
