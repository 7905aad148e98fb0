package dev.millrace.bench.driver;

import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.ReadingGenerator;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.StreamColumn;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** Turns a request into the bytes to send. It reuses its buffers, so each thread needs its own. */
public final class BodyEncoder {
    private final ReadingGenerator generator;
    private final Subject subject;
    private final RecordFormat format;
    private final List<StreamColumn> columns;
    private final Readings readings = new Readings();
    private final ColumnBatch batch;
    private final RowsWriter binary;
    private final StringBuilder text = new StringBuilder();
    private final String header;

    /** What comes before each value of a row. */
    private final String[] joints;

    /** Ten to the power of each column's decimals. */
    private final long[] scales;

    public BodyEncoder(ReadingGenerator generator, Subject subject, RecordFormat format) {
        this.generator = generator;
        this.subject = subject;
        this.format = format;
        columns = subject.columns();
        List<ColumnType> types = columns.stream().map(StreamColumn::type).toList();
        batch = new ColumnBatch(types);
        binary = new RowsWriter(types);
        boolean csv = format == RecordFormat.CSV;
        header = csv ? columns.stream().map(StreamColumn::name).collect(Collectors.joining(",", "", "\n")) : "";
        joints = columns.stream()
                .map(column -> csv ? "," : ",\"" + column.name() + "\":")
                .toArray(String[]::new);
        joints[0] = (csv ? "" : "{") + joints[0].substring(1);
        scales = columns.stream()
                .mapToLong(column -> Math.round(Math.pow(10, column.decimals())))
                .toArray();
    }

    /** {@code startedAt} is the time from which the request's due time counts. */
    public Bytes encode(Request request, long startedAt) {
        text.setLength(0);
        text.append(header);
        for (int done = 0; done < request.rows(); done += readings.count) {
            generator.fill(request, done, readings);
            subject.fill(readings, startedAt + request.dueMs(), batch);
            if (format == RecordFormat.BINARY) {
                binary.write(batch);
            } else {
                appendRows();
            }
        }
        return format == RecordFormat.BINARY
                ? binary.finish().bytes()
                : Bytes.of(text.toString().getBytes(StandardCharsets.ISO_8859_1));
    }

    private void appendRows() {
        boolean csv = format == RecordFormat.CSV;
        for (int row = 0; row < readings.count; row++) {
            for (int column = 0; column < joints.length; column++) {
                ColumnVector values = batch.column(column);
                text.append(joints[column]);
                if (values.isNull(row)) {
                    text.append(csv ? "" : "null");
                } else if (values.type == ColumnType.DOUBLE) {
                    appendDecimal(values.doubles[row], scales[column]);
                } else if (values.type == ColumnType.VARCHAR) {
                    appendText(values.texts[row], csv);
                } else {
                    text.append(values.longs[row]);
                }
            }
            text.append(csv ? "\n" : "}\n");
        }
    }

    /** Subjects' texts are printable ASCII with no backslash. */
    private void appendText(String value, boolean csv) {
        if (csv && value.indexOf('"') < 0 && value.indexOf(',') < 0) {
            text.append(value);
        } else {
            text.append('"').append(value.replace("\"", csv ? "\"\"" : "\\\"")).append('"');
        }
    }

    /** Printing a double the general way would cost more than all the rest of the row. */
    private void appendDecimal(double value, long scale) {
        long scaled = Math.round(Math.abs(value) * (double) scale);
        if (value < 0) {
            text.append('-');
        }
        text.append(scaled / scale);
        int point = text.length();
        // Adding the scale keeps the fraction's leading zeros, and its 1 makes room for the point.
        text.append(scale + scaled % scale).setCharAt(point, '.');
    }
}
