package dev.millrace.bench.driver;

import com.fasterxml.jackson.core.io.NumberOutput;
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
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Turns a request into the bytes to send. It reuses its buffers, so each thread needs its own. */
public final class BodyEncoder {
    private static final int LONGEST_NUMBER = 48;

    private final ReadingGenerator generator;
    private final Subject subject;
    private final RecordFormat format;
    private final List<StreamColumn> columns;
    private final Readings readings = new Readings();
    private final ColumnBatch batch;
    private final RowsWriter binary;
    private final byte[] header;

    /** What comes before each value of a row. */
    private final byte[][] joints;

    /** Ten to the power of each column's decimals. */
    private final long[] scales;

    private byte[] text = new byte[0];
    private int length;

    public BodyEncoder(ReadingGenerator generator, Subject subject, RecordFormat format) {
        this.generator = generator;
        this.subject = subject;
        this.format = format;
        columns = subject.columns();
        List<ColumnType> types = columns.stream().map(StreamColumn::type).toList();
        batch = new ColumnBatch(types);
        binary = new RowsWriter(types);
        boolean csv = format == RecordFormat.CSV;
        header =
                bytesOf(csv ? columns.stream().map(StreamColumn::name).collect(Collectors.joining(",", "", "\n")) : "");
        joints = new byte[columns.size()][];
        for (int column = 0; column < joints.length; column++) {
            String name = "\"" + columns.get(column).name() + "\":";
            joints[column] = bytesOf(column == 0 ? (csv ? "" : "{" + name) : (csv ? "," : "," + name));
        }
        scales = columns.stream()
                .mapToLong(column -> Math.round(Math.pow(10, column.decimals())))
                .toArray();
    }

    /** {@code startedAt} is the time from which the request's due time counts. */
    public Bytes encode(Request request, long startedAt) {
        length = 0;
        append(header);
        for (int done = 0; done < request.rows(); done += readings.count) {
            generator.fill(request, done, readings);
            subject.fill(readings, startedAt + request.dueMs(), batch);
            if (format == RecordFormat.BINARY) {
                binary.write(batch);
            } else {
                appendRows();
            }
        }
        return format == RecordFormat.BINARY ? binary.finish().bytes() : Bytes.of(Arrays.copyOf(text, length));
    }

    private void appendRows() {
        boolean csv = format == RecordFormat.CSV;
        byte[] nothing = bytesOf(csv ? "" : "null");
        byte[] end = bytesOf(csv ? "\n" : "}\n");
        for (int row = 0; row < readings.count; row++) {
            for (int column = 0; column < joints.length; column++) {
                ColumnVector values = batch.column(column);
                append(joints[column]);
                if (values.isNull(row)) {
                    append(nothing);
                } else if (values.type == ColumnType.DOUBLE) {
                    appendDecimal(values.doubles[row], scales[column]);
                } else if (values.type == ColumnType.VARCHAR) {
                    append(bytesOf(spelled(values.texts[row], csv)));
                } else {
                    length = NumberOutput.outputLong(values.longs[row], text, length);
                }
            }
            append(end);
        }
    }

    /** Subjects' texts are printable ASCII with no backslash. */
    private static String spelled(String value, boolean csv) {
        return csv && value.indexOf('"') < 0 && value.indexOf(',') < 0
                ? value
                : '"' + value.replace("\"", csv ? "\"\"" : "\\\"") + '"';
    }

    /** Printing a double the general way would cost more than all the rest of the row. */
    private void appendDecimal(double value, long scale) {
        long scaled = Math.round(Math.abs(value) * (double) scale);
        if (value < 0) {
            text[length++] = '-';
        }
        int point = NumberOutput.outputLong(scaled / scale, text, length);
        // Adding the scale keeps the fraction's leading zeros, and its 1 makes room for the point.
        length = NumberOutput.outputLong(scale + scaled % scale, text, point);
        text[point] = '.';
    }

    /** Leaves room for a number after them. */
    private void append(byte[] bytes) {
        if (length + bytes.length + LONGEST_NUMBER > text.length) {
            text = Arrays.copyOf(text, 2 * (length + bytes.length + LONGEST_NUMBER));
        }
        if (bytes.length == 1) {
            text[length] = bytes[0];
        } else {
            System.arraycopy(bytes, 0, text, length, bytes.length);
        }
        length += bytes.length;
    }

    private static byte[] bytesOf(String ascii) {
        return ascii.getBytes(StandardCharsets.ISO_8859_1);
    }
}
