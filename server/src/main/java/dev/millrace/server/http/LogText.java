package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.engine.LoggedRows;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.text.JsonValues;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Renders the records of log pages whose offsets are in a span. */
final class LogText implements LineStream.Source {
    private static final SerializableString OFFSET = new SerializedString("_offset");
    private static final SerializableString ACCEPTED_AT = new SerializedString("accepted_at");

    private final SerializableString[] names;
    private final boolean[] allColumns;
    private final List<ColumnType> types;
    private final long endOffset;
    private final @Nullable Watermark onlyLateBy;
    private RowsReader reader;
    private ColumnBatch columns;
    private long fromOffset;
    private long rowsLeft;

    private Iterator<LoggedRows> batches = Collections.emptyIterator();
    private long acceptedAt;
    private long watermark;
    private int[] skipped = {};
    private int nextSkip;
    private int rowInBatch;
    private int rowInColumns;
    private long offset;

    LogText(Schema schema, boolean onlyLate, long fromOffset, long endOffset, long limit) {
        onlyLateBy = onlyLate ? schema.watermark() : null;
        rowsLeft = limit;
        this.fromOffset = fromOffset;
        this.endOffset = endOffset;
        names = JsonValues.fieldNames(
                schema.columns().stream().map(column -> column.name().written()).toList());
        allColumns = new boolean[names.length];
        Arrays.fill(allColumns, true);
        types = schema.types();
        reader = new RowsReader(types);
        columns = new ColumnBatch(types);
    }

    /** The previous page must have been written out. */
    void turnTo(LogPage page) {
        batches = page.batches().iterator();
    }

    /** Rises as it renders. */
    long offset() {
        return offset;
    }

    @Override
    public boolean writeNext(JsonGenerator out) throws IOException {
        while (offset < endOffset && !isFull() && hasRow()) {
            int row = rowInColumns++;
            if (isRepeat(rowInBatch++) || offset++ < fromOffset || !isWanted(row)) {
                continue;
            }
            rowsLeft--;
            out.writeStartObject();
            JsonValues.writeFields(names, columns, row, out);
            out.writeFieldName(OFFSET);
            out.writeNumber(offset - 1);
            out.writeFieldName(ACCEPTED_AT);
            out.writeNumber(acceptedAt);
            out.writeEndObject();
            out.writeRaw('\n');
            return true;
        }
        return false;
    }

    /** Lets go of the rest of the page, and gives the offset that the next must begin at or before. */
    long dropPage() {
        batches = Collections.emptyIterator();
        reader = new RowsReader(types);
        columns = new ColumnBatch(types);
        rowInColumns = 0;
        fromOffset = Math.max(fromOffset, offset);
        return fromOffset;
    }

    boolean isFull() {
        return rowsLeft == 0;
    }

    private boolean isWanted(int row) {
        return onlyLateBy == null || onlyLateBy.isLate(columns, row, acceptedAt, watermark);
    }

    private boolean hasRow() {
        while (rowInColumns == columns.rowCount()) {
            rowInColumns = 0;
            if (!reader.next(columns, allColumns)) {
                if (!batches.hasNext()) {
                    return false;
                }
                begin(batches.next());
            }
        }
        return true;
    }

    private void begin(LoggedRows batch) {
        reader.reset(batch.rows());
        acceptedAt = batch.acceptedAt();
        offset = batch.firstOffset();
        watermark = batch.watermark();
        skipped = batch.skipped();
        nextSkip = 0;
        rowInBatch = 0;
    }

    private boolean isRepeat(int row) {
        while (nextSkip < skipped.length && row >= skipped[nextSkip + 1]) {
            nextSkip += 2;
        }
        return nextSkip < skipped.length && row >= skipped[nextSkip];
    }
}
