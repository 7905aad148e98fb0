package dev.millrace.simulator.workload;

import dev.millrace.cluster.log.LogPage;
import dev.millrace.engine.LoggedRows;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.history.Logged;
import dev.millrace.simulator.history.Row;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Rows to request bodies, and pages of the log back to rows. */
final class RowCodec {
    private final RowsWriter writer = new RowsWriter(Row.TYPES);
    private final RowsReader reader = new RowsReader(Row.TYPES);
    private final ColumnBatch batch = new ColumnBatch(Row.TYPES);

    Bytes encode(List<Row> rows, RecordFormat format) {
        if (format == RecordFormat.BINARY) {
            for (Row row : rows) {
                writer.putLong(0, row.id());
                writer.putLong(1, row.k());
                writer.putDouble(2, row.v());
                if (row.tag() != null) {
                    writer.putText(3, row.tag());
                }
                writer.endRow();
            }
            return Bytes.of(writer.finish().bytes().toArray());
        }
        StringBuilder text = new StringBuilder();
        for (Row row : rows) {
            String tag = row.tag() == null ? "" : ",\"tag\":\"" + row.tag() + "\"";
            text.append("{\"id\":" + row.id() + ",\"k\":" + row.k() + ",\"v\":" + row.v() + tag + "}\n");
        }
        return Bytes.of(text.toString().getBytes(StandardCharsets.UTF_8));
    }

    List<Logged> decode(LogPage page) {
        List<Logged> records = new ArrayList<>();
        for (LoggedRows logged : page.batches()) {
            List<Row> rows = decode(logged.rows());
            for (int pair = logged.skipped().length - 2; pair >= 0; pair -= 2) {
                rows.subList(logged.skipped()[pair], logged.skipped()[pair + 1]).clear();
            }
            for (int i = 0; i < rows.size(); i++) {
                records.add(new Logged(logged.firstOffset() + i, logged.acceptedAt(), rows.get(i)));
            }
        }
        return records;
    }

    private List<Row> decode(Bytes bytes) {
        List<Row> rows = new ArrayList<>();
        reader.reset(bytes);
        while (reader.next(batch, new boolean[] {true, true, true, true})) {
            for (int i = 0; i < batch.rowCount(); i++) {
                rows.add(new Row(
                        batch.column(0).longs[i],
                        batch.column(1).longs[i],
                        Row.unitsOf(batch.column(2).doubles[i]),
                        batch.column(3).isNull(i) ? null : batch.column(3).texts[i]));
            }
        }
        return rows;
    }
}
