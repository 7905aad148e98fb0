package dev.millrace.cli.run;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * When a stream's rows are taken to arrive: at the file's own {@code accepted_at}, as a log that was read back has it, or else
 * at the time in one of the stream's columns. A record with neither arrives with its neighbour in the file, and such a row of a table holds from the start.
 */
final class Arrivals {
    static final long NO_TIME = -1;
    static final int NO_COLUMN = -1;

    /**
     * Some rows in order of arrival, as blocks with each row's arrival in the column after the stream's own.
     *
     * @param first NO_TIME if none has a time
     * @param byLog whether any has an {@code accepted_at} of its own
     * @param bottom when the row that was last in the file arrives
     * @param headless the rows as they were, if the first is a record with no time
     */
    record Sorted(
            List<Bytes> blocks,
            long first,
            long last,
            boolean byLog,
            long bottom,
            @Nullable EncodedRows headless) {}

    final Script.Source source;
    final int timeColumn;
    private final Schema fileSchema;
    private final List<ColumnType> blockTypes;

    /** @param chosen the column's name, if the user gave one */
    Arrivals(Script.Source source, @Nullable String chosen) {
        this(source, chosen, true);
    }

    private Arrivals(Script.Source source, @Nullable String chosen, boolean mayBeLog) {
        this.source = source;
        Schema schema = source.schema();
        timeColumn = schema.isTable() ? NO_COLUMN : timeColumnOf(schema, chosen);
        Schema timed = schema.plus(new Column(Name.unquoted("accepted_at"), ColumnType.TIMESTAMP));
        blockTypes = timed.types();
        fileSchema = mayBeLog ? timed.plus(new Column(Name.unquoted("_offset"), ColumnType.BIGINT)) : schema;
    }

    /** For a file in which a log's own fields are as unknown as any other. */
    static Arrivals byStampsAlone(Script.Source source) {
        return new Arrivals(source, null, false);
    }

    @Nullable
    String timeColumnName() {
        return timeColumn == NO_COLUMN
                ? null
                : source.schema().columns().get(timeColumn).name().written();
    }

    Schema fileSchema() {
        return fileSchema;
    }

    /** The stream's columns, and then the arrival. */
    List<ColumnType> blockTypes() {
        return blockTypes;
    }

    int arrivalColumn() {
        return source.schema().columns().size();
    }

    /** Rows of the same time keep their order. Any thread may call this. */
    Sorted sort(EncodedRows rows) {
        return sort(rows, NO_TIME);
    }

    /** A file's parts are sorted side by side, so one that begins with no time must be put in its place afterwards. */
    Sorted below(long above, Sorted part) {
        return part.headless() == null || above == NO_TIME ? part : sort(part.headless(), above);
    }

    private Sorted sort(EncodedRows rows, long above) {
        List<ColumnBatch> batches = decode(rows);
        long[] times = new long[rows.rowCount()];
        boolean byLog = false;
        for (int row = 0; row < times.length; row++) {
            ColumnBatch batch = batches.get(row / ColumnBatch.MAX_ROWS);
            long logged = timeIn(batch, arrivalColumn(), row % ColumnBatch.MAX_ROWS);
            byLog |= logged != NO_TIME;
            times[row] = logged != NO_TIME ? logged : timeIn(batch, timeColumn, row % ColumnBatch.MAX_ROWS);
        }
        boolean isTable = source.schema().isTable();
        EncodedRows headless = !isTable && times.length > 0 && times[0] == NO_TIME ? rows : null;
        long previous = above != NO_TIME
                ? above
                : Arrays.stream(times)
                        .filter(time -> time != NO_TIME)
                        .findFirst()
                        .orElse(NO_TIME);
        boolean isInOrder = true;
        for (int row = 0; row < times.length; row++) {
            previous = times[row] == NO_TIME && !isTable ? previous : times[row];
            isInOrder &= row == 0 || previous >= times[row - 1];
            times[row] = previous;
            ColumnVector arrivals = batches.get(row / ColumnBatch.MAX_ROWS).column(arrivalColumn());
            arrivals.longs[row % ColumnBatch.MAX_ROWS] = previous;
        }
        batches.forEach(batch -> batch.column(arrivalColumn()).mayHaveNulls = false);
        int[] order = IntStream.range(0, times.length).toArray();
        if (!isInOrder) {
            IntArrays.mergeSort(order, (one, other) -> Long.compare(times[one], times[other]));
        }
        return order.length == 0
                ? new Sorted(List.of(), NO_TIME, NO_TIME, false, above, null)
                : new Sorted(
                        encode(batches, order),
                        times[order[0]],
                        times[order[order.length - 1]],
                        byLog,
                        previous,
                        headless);
    }

    private static int timeColumnOf(Schema schema, @Nullable String chosen) {
        int[] times = IntStream.range(0, schema.columns().size())
                .filter(column -> schema.columns().get(column).type() == ColumnType.TIMESTAMP)
                .toArray();
        for (int column : times) {
            if (schema.columns().get(column).name().written().equalsIgnoreCase(chosen)) {
                return column;
            }
        }
        Watermark watermark = schema.watermark();
        return watermark != null ? watermark.column() : times.length == 1 ? times[0] : NO_COLUMN;
    }

    /** The log's clock cannot stand before 1970. */
    private static long timeIn(ColumnBatch batch, int column, int row) {
        return column == NO_COLUMN || batch.column(column).isNull(row)
                ? NO_TIME
                : Math.max(NO_TIME, batch.column(column).longs[row]);
    }

    /** Every batch but the last is full, since the parsers fill every chunk but the last. */
    private List<ColumnBatch> decode(EncodedRows rows) {
        RowsReader reader = new RowsReader(blockTypes());
        reader.reset(rows.bytes());
        boolean[] all = new boolean[arrivalColumn() + 1];
        Arrays.fill(all, true);
        List<ColumnBatch> batches = new ArrayList<>();
        for (ColumnBatch batch = new ColumnBatch(blockTypes());
                reader.next(batch, all);
                batch = new ColumnBatch(blockTypes())) {
            batches.add(batch);
        }
        return batches;
    }

    private List<Bytes> encode(List<ColumnBatch> batches, int[] order) {
        List<Bytes> blocks = new ArrayList<>();
        RowsWriter writer = new RowsWriter(blockTypes());
        for (int place = 0; place < order.length; ) {
            int row = order[place] % ColumnBatch.MAX_ROWS;
            int most = Math.min(
                    order.length - place,
                    Math.min(ColumnBatch.MAX_ROWS - row, SortedRun.BLOCK_ROWS - writer.rowCount()));
            int count = 1;
            while (count < most && order[place + count] == order[place] + count) {
                count++;
            }
            writer.write(batches.get(order[place] / ColumnBatch.MAX_ROWS), row, count);
            place += count;
            if (writer.rowCount() == SortedRun.BLOCK_ROWS || place == order.length) {
                blocks.add(writer.finish().bytes());
            }
        }
        return blocks;
    }
}
