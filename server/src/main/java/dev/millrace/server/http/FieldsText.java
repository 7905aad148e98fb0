package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.text.JsonValues;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Renders a row of a batch as the fields of an object, a few kB at a time however long it is. */
final class FieldsText {
    private final SerializableString[] names;
    private @Nullable ColumnBatch batch;
    private int row;
    private int column;
    private int charsWritten;

    FieldsText(List<Column> columns) {
        names = JsonValues.fieldNames(
                columns.stream().map(each -> each.name().written()).toList());
    }

    boolean isInRow() {
        return batch != null;
    }

    /** Starts the object. The batch must not change until the row has been written. */
    void begin(ColumnBatch from, int position, JsonGenerator out) throws IOException {
        batch = from;
        row = position;
        column = 0;
        out.writeStartObject();
    }

    /** True if that was the last of the fields. The caller ends the object. */
    boolean writeMore(JsonGenerator out) throws IOException {
        ColumnBatch from = Objects.requireNonNull(batch);
        for (int end = Math.min(names.length, column + ValuesText.VALUES_AT_ONCE); column < end; column++) {
            ColumnVector values = from.column(column);
            if (charsWritten == 0) {
                out.writeFieldName(names[column]);
            }
            if (values.type != ColumnType.VARCHAR
                    || values.isNull(row)
                    || values.texts[row].length() <= LongText.SHORT) {
                JsonValues.writeValue(values, row, out);
            } else if (!writePiece(values.texts[row], out)) {
                return false;
            }
        }
        batch = column < names.length ? from : null;
        return batch == null;
    }

    private boolean writePiece(String text, JsonGenerator out) throws IOException {
        if (charsWritten == 0) {
            LongText.begin(out);
        }
        charsWritten = LongText.write(text, charsWritten, out) % text.length();
        if (charsWritten == 0) {
            LongText.end(out);
        }
        return charsWritten == 0;
    }
}
