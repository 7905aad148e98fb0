package dev.millrace.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.engine.LoggedRows;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.records.encoding.RowsReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Renders the records of log pages whose offsets are in a span. */
final class LogText implements LineStream.Source {
    private static final SerializableString OFFSET = new SerializedString("_offset");
    private static final SerializableString ACCEPTED_AT = new SerializedString("accepted_at");

    private final FieldsText fields;
    private final boolean[] allColumns;
    private final List<ColumnType> types;
    private final long endOffset;
    private final @Nullable Watermark onlyLateBy;
    private RowsReader reader;

    /** Null while there is no page. */
    private @Nullable ColumnBatch columns;

    private long decodedBytes;
    private long steps;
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
        fields = new FieldsText(schema.columns());
        allColumns = new boolean[schema.columns().size()];
        Arrays.fill(allColumns, true);
        types = schema.types();
        reader = new RowsReader(types);
    }

    /** The previous page must have been written out. */
    void turnTo(LogPage page) {
        batches = page.batches().iterator();
    }

    /** Rises as it renders. */
    long steps() {
        return steps;
    }

    /** The rows that it has decoded, beside the page. */
    long heldBytes() {
        return columns == null && !fields.isInRow() ? 0 : decodedBytes;
    }

    @Override
    public boolean writeNext(JsonGenerator out) throws IOException {
        steps++;
        if (!fields.isInRow() && !beginRow(out)) {
            return false;
        }
        if (fields.writeMore(out)) {
            out.writeFieldName(OFFSET);
            out.writeNumber(offset - 1);
            out.writeFieldName(ACCEPTED_AT);
            out.writeNumber(acceptedAt);
            out.writeEndObject();
            out.writeRaw('\n');
        }
        return true;
    }

    private boolean beginRow(JsonGenerator out) throws IOException {
        while (offset < endOffset && !isFull() && hasRow()) {
            ColumnBatch block = Objects.requireNonNull(columns);
            int row = rowInColumns++;
            if (!isRepeat(rowInBatch++) && offset++ >= fromOffset && isWanted(block, row)) {
                rowsLeft--;
                fields.begin(block, row, out);
                return true;
            }
        }
        return false;
    }

    /** Lets go of the page after the row that it is in, and gives the offset that the next must begin at or before. */
    long dropPage() {
        batches = Collections.emptyIterator();
        reader = new RowsReader(types);
        columns = null;
        rowInColumns = 0;
        fromOffset = Math.max(fromOffset, offset);
        return fromOffset;
    }

    boolean isFull() {
        return rowsLeft == 0;
    }

    private boolean isWanted(ColumnBatch block, int row) {
        return onlyLateBy == null || onlyLateBy.isLate(block, row, acceptedAt, watermark);
    }

    private boolean hasRow() {
        if (columns == null && !batches.hasNext()) {
            return false;
        }
        ColumnBatch block = columns == null ? new ColumnBatch(types) : columns;
        columns = block;
        while (rowInColumns == block.rowCount()) {
            rowInColumns = 0;
            block.releaseTexts(block.rowCount());
            if (reader.next(block, allColumns)) {
                decodedBytes = bytesOf(block);
            } else if (batches.hasNext()) {
                begin(batches.next());
            } else {
                var unused = dropPage();
                return false;
            }
        }
        return true;
    }

    private static long bytesOf(ColumnBatch block) {
        long bytes = (1L + Long.BYTES) * block.capacity() * block.columnCount();
        for (int column = 0; column < block.columnCount(); column++) {
            ColumnVector values = block.column(column);
            for (int row = 0; values.type == ColumnType.VARCHAR && row < block.rowCount(); row++) {
                bytes += values.isNull(row) ? 0 : 2L * values.texts[row].length();
            }
        }
        return bytes;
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
