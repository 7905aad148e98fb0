package dev.millrace.engine;

import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableChange;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** A folder that {@code millrace bench storm --export} wrote, for {@link EngineBenchmark}. */
final class ExportedWorkload {
    private static final Pattern MEASURED = Pattern.compile("(HOP|TUMBLE|CUMULATE)\\(s, (?!accepted_at)");
    private static final Pattern TABLE_ROW = Pattern.compile("\\((\\d+), (\\d+)\\)");

    private ExportedWorkload() {}

    /** Queries on measured time are left out, since the benchmark sends the same records again and has no watermark. */
    static Workload read(Path folder) {
        try {
            String columns = Files.readString(folder.resolve("columns.sql"));
            List<String> queries = Files.readAllLines(folder.resolve("queries.sql")).stream()
                    .filter(query -> !MEASURED.matcher(query).find())
                    .map(query -> query.replaceFirst("^AS ", ""))
                    .toList();
            List<Object[]> records = decode(TestStream.of(0, columns).schema(), folder.resolve("records.ndjson"));
            Tables tables = tables(Files.readAllLines(folder.resolve("tables.sql")));
            int[] taken = {0};
            return new Workload(
                    folder.getFileName().toString(),
                    columns,
                    queries.size(),
                    Integer.getInteger("rate", 2_000_000),
                    (index, random) -> queries.get(index),
                    random -> records.get(taken[0]++ % records.size()),
                    () -> tables);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Object[]> decode(Schema schema, Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        List<Object[]> records = new ArrayList<>();
        ColumnBatch batch = new ColumnBatch(schema.types());
        boolean[] wanted = new boolean[batch.columnCount()];
        Arrays.fill(wanted, true);
        for (int from = 0; from < lines.size(); from += ColumnBatch.MAX_ROWS) {
            String body = String.join("\n", lines.subList(from, Math.min(lines.size(), from + ColumnBatch.MAX_ROWS)));
            RowsReader reader = new RowsReader(schema.types());
            reader.reset(RecordFormat.NDJSON
                    .parse(schema, Bytes.of(body.getBytes(StandardCharsets.UTF_8)))
                    .bytes());
            reader.next(batch, wanted);
            for (int row = 0; row < batch.rowCount(); row++) {
                Object[] values = new Object[wanted.length];
                for (int column = 0; column < values.length; column++) {
                    values[column] = valueOf(batch.column(column), row);
                }
                records.add(values);
            }
        }
        return records;
    }

    private static Object valueOf(ColumnVector column, int row) {
        if (column.isNull(row)) {
            return null;
        } else if (column.type.heldAsLong()) {
            return column.longs[row];
        }
        return column.type == ColumnType.DOUBLE ? (Object) column.doubles[row] : column.texts[row];
    }

    private static Tables tables(List<String> statements) {
        if (statements.isEmpty()) {
            return Tables.NONE;
        }
        Statement.CreateStream created = (Statement.CreateStream)
                SqlCompiler.compile(statements.get(0), name -> null).get(0);
        List<Object[]> rows = statements.stream()
                .flatMap(statement -> TABLE_ROW.matcher(statement).results())
                .map(row -> new Object[] {Long.valueOf(row.group(1)), Long.valueOf(row.group(2))})
                .toList();
        Bytes encoded = new TestStream(1, created.schema()).encode(rows);
        return new Tables(
                Map.of(created.name().key(), Table.empty(created.schema()).with(TableChange.of(0, encoded))));
    }
}
