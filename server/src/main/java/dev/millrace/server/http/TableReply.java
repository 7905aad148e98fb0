package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.engine.table.TableCursor;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.text.JsonValues;
import java.io.IOException;

/** Streams a table's rows as they were at one instant. */
final class TableReply implements Reply.Streamed, LineStream.Source {
    private final SerializableString[] names;
    private final TableCursor cursor;
    private ColumnBatch block;
    private int nextRow;

    TableReply(TableVersion version) {
        names = JsonValues.fieldNames(version.table().schema().declaredColumns().stream()
                .map(column -> column.name().written())
                .toList());
        cursor = version.table().rowsAt(version.time());
        block = cursor.next();
    }

    @Override
    public void start(LineStream out) {
        out.send(this, out::end);
    }

    /** Nothing to do: rows are rendered only as the socket takes them. */
    @Override
    public void cancel() {}

    @Override
    public boolean writeNext(JsonGenerator out) throws IOException {
        if (nextRow == block.rowCount()) {
            block = cursor.next();
            nextRow = 0;
        }
        if (block.rowCount() == 0) {
            return false;
        }
        out.writeStartObject();
        JsonValues.writeFields(names, block, nextRow++, out);
        out.writeEndObject();
        out.writeRaw('\n');
        return true;
    }
}
