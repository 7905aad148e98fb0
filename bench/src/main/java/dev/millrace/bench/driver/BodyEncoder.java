package dev.millrace.bench.driver;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.ReadingGenerator;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.Request;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.util.List;

/** Turns a request into the bytes to send. It reuses its buffers, so each thread needs its own. */
final class BodyEncoder {
    static final String COLUMNS_SQL =
            "meter_id BIGINT, feeder_id INT, substation_id INT, region INT, kw DOUBLE, voltage DOUBLE";

    private static final List<ColumnType> TYPES = List.of(
            ColumnType.BIGINT, ColumnType.INT, ColumnType.INT, ColumnType.INT, ColumnType.DOUBLE, ColumnType.DOUBLE);
    private static final int KW = 4;
    private static final int VOLTAGE = 5;
    private static final String CSV_HEADER = "meter_id,feeder_id,substation_id,region,kw,voltage\n";

    /** What comes before each value of a row, and after the last. */
    private static final String[] CSV_JOINTS = {"", ",", ",", ",", ",", ",", "\n"};

    private static final String[] NDJSON_JOINTS = {
        "{\"meter_id\":", ",\"feeder_id\":", ",\"substation_id\":", ",\"region\":", ",\"kw\":", ",\"voltage\":", "}\n"
    };

    private final ReadingGenerator generator;
    private final RecordFormat format;
    private final Readings readings = new Readings();
    private final ColumnBatch batch = new ColumnBatch(TYPES);
    private final RowsWriter binary = new RowsWriter(TYPES);
    private final StringBuilder text = new StringBuilder();

    BodyEncoder(ReadingGenerator generator, RecordFormat format) {
        this.generator = generator;
        this.format = format;
    }

    Bytes encode(Request request) {
        text.setLength(0);
        text.append(format == RecordFormat.CSV ? CSV_HEADER : "");
        for (int done = 0; done < request.rows(); done += readings.count) {
            generator.fill(request, done, readings);
            fillBatch();
            switch (format) {
                case BINARY -> binary.write(batch);
                case CSV -> appendText(CSV_JOINTS);
                case NDJSON -> appendText(NDJSON_JOINTS);
            }
        }
        return format == RecordFormat.BINARY
                ? binary.finish().bytes()
                : Bytes.of(text.toString().getBytes(US_ASCII));
    }

    private void fillBatch() {
        long[] meters = batch.column(0).longs;
        long[] feeders = batch.column(1).longs;
        long[] substations = batch.column(2).longs;
        long[] regions = batch.column(3).longs;
        for (int row = 0; row < readings.count; row++) {
            int meter = readings.region[row] * Grid.METERS_PER_REGION + readings.meter[row];
            meters[row] = meter;
            feeders[row] = meter / Grid.METERS_PER_FEEDER;
            substations[row] = meter / Grid.METERS_PER_SUBSTATION;
            regions[row] = readings.region[row];
        }
        System.arraycopy(readings.kw, 0, batch.column(KW).doubles, 0, readings.count);
        System.arraycopy(readings.voltage, 0, batch.column(VOLTAGE).doubles, 0, readings.count);
        batch.setRowCount(readings.count);
    }

    private void appendText(String[] joints) {
        for (int row = 0; row < readings.count; row++) {
            for (int column = 0; column < KW; column++) {
                text.append(joints[column]).append(batch.column(column).longs[row]);
            }
            text.append(joints[KW]);
            appendDecimal(readings.kw[row], 1000);
            text.append(joints[VOLTAGE]);
            appendDecimal(readings.voltage[row], 10);
            text.append(joints[VOLTAGE + 1]);
        }
    }

    /** Printing a double the general way would cost more than all the rest of the row. */
    private void appendDecimal(double value, int scale) {
        int scaled = (int) Math.round(value * scale);
        text.append(scaled / scale);
        int point = text.length();
        // Adding the scale keeps the fraction's leading zeros, and its 1 makes room for the point.
        text.append(scale + scaled % scale).setCharAt(point, '.');
    }
}
