package dev.millrace.engine.table;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** What rows will take in a {@link Table}, which may be hundreds of times what they take encoded. */
public final class TableSizes {
    /** Its link to the row that it replaces, and its slots in the index. */
    private static final int INDEX_BYTES = 12;

    /** Shorter texts cannot make a block large. */
    private static final int LONG_TEXT_CHARS = 32;

    private static final int BLOCK_CHARS = 1 << 20;

    private TableSizes() {}

    /** Apart from its texts. A NULL takes as much as a value. */
    public static long rowBytes(Schema schema) {
        return INDEX_BYTES
                + schema.types().stream().mapToLong(StoredColumn::rowBytes).sum();
    }

    public static boolean hasTexts(Schema schema) {
        return schema.types().contains(ColumnType.VARCHAR);
    }

    /** If each row is new. */
    public static long bytesOf(Schema schema, EncodedRows rows) {
        List<ColumnType> types = schema.types();
        boolean[] isText = new boolean[types.size()];
        int[] textColumns = IntStream.range(0, types.size())
                .filter(column -> types.get(column) == ColumnType.VARCHAR)
                .toArray();
        IntStream.of(textColumns).forEach(column -> isText[column] = true);
        long bytes = rows.rowCount() * rowBytes(schema);
        if (textColumns.length == 0) {
            return bytes;
        }
        ColumnBatch block = new ColumnBatch(types);
        RowsReader reader = new RowsReader(types);
        reader.reset(rows.bytes());
        Set<String> common = new HashSet<>();
        while (reader.next(block, isText)) {
            for (int column : textColumns) {
                ColumnVector texts = block.column(column);
                for (int row = 0; row < block.rowCount(); row++) {
                    if (!texts.isNull(row) && !common.contains(texts.texts[row])) {
                        bytes += StoredColumn.bytesOf(texts.texts[row]);
                        if (common.size() <= rows.rowCount() / StoredColumn.ROWS_PER_COMMON_TEXT) {
                            common.add(texts.texts[row]);
                        }
                    }
                }
            }
        }
        return bytes;
    }

    /** How many of the rows from this one on to encode together, so that no reader needs much room for them. At least one. */
    static int rowsInBlock(ColumnBatch batch, int from) {
        int[] textColumns = IntStream.range(0, batch.columnCount())
                .filter(column -> batch.column(column).type == ColumnType.VARCHAR)
                .toArray();
        Set<String> seen = new HashSet<>();
        long chars = 0;
        int row = from;
        for (; row < batch.rowCount() && chars < BLOCK_CHARS; row++) {
            for (int column : textColumns) {
                String text = batch.column(column).texts[row];
                chars += text.length() >= LONG_TEXT_CHARS && seen.add(text) ? text.length() : 0;
            }
        }
        return row - from;
    }
}
