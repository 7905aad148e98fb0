package dev.millrace.engine.aggregate;

import dev.millrace.engine.expression.TextOrder;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.plan.Aggregate;

/** MIN or MAX of text, by code point. The best value so far is attached to an otherwise unused word. */
final class TextExtreme implements AggregateState {
    private final int direction;

    TextExtreme(boolean greatest) {
        direction = greatest ? 1 : -1;
    }

    @Override
    public int wordCount() {
        return 1;
    }

    @Override
    public void accumulate(Arguments arguments, int[] rows, int[] cells, int count, Cells into, int offset) {
        ColumnVector values = arguments.values();
        for (int i = 0; i < count; i++) {
            offer(into, cells[i] + offset, values.texts[rows[i]]);
        }
    }

    @Override
    public void merge(Cells from, int[] fromCells, int[] cells, int count, Cells into, int offset) {
        for (int i = 0; i < count; i++) {
            int fromAt = fromCells[i] + offset;
            int at = cells[i] + offset;
            if (from.attachment(fromAt) instanceof String text) {
                offer(into, at, text);
            }
        }
    }

    @Override
    public void write(Cells from, int[] cells, int first, int end, int offset, ByteWriter out) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            if (from.attachment(at) instanceof String text) {
                out.putByte(1).putText(text);
            } else {
                out.putByte(0);
            }
        }
    }

    @Override
    public void mergeWritten(ByteReader in, int[] cells, int first, int end, Cells into, int offset) {
        for (int i = first; i < end; i++) {
            int at = cells[i] + offset;
            if (in.getByte() != 0) {
                offer(into, at, in.getText());
            }
        }
    }

    @Override
    public int finish(Aggregate.Kind aggregate, Cells from, int[] cells, int count, int offset, ColumnVector result) {
        for (int row = 0; row < count; row++) {
            int at = cells[row] + offset;
            if (from.attachment(at) instanceof String text) {
                result.texts[row] = text;
            } else {
                result.setNull(row);
            }
        }
        return 0;
    }

    private void offer(Cells cells, int at, String text) {
        if (!(cells.attachment(at) instanceof String best) || TextOrder.compare(text, best) * direction > 0) {
            cells.attach(at, text);
        }
    }
}
