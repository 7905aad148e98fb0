package dev.millrace.cli.local;

import static dev.millrace.cli.local.WarmUpQueries.AREAS;
import static dev.millrace.cli.local.WarmUpQueries.SITES;
import static dev.millrace.cli.local.WarmUpQueries.ZONES;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Made-up rows for the streams of {@link WarmUpQueries}. Most producers have the ids of one zone, and some of those go round them in order. */
final class WarmUpRows {
    private static final List<String> COLUMNS = List.of("id", "site", "area", "zone", "amount", "level", "name");
    private static final int IDS = 50_000;
    private static final int ROWS_IN_A_RUN = 100;

    private WarmUpRows() {}

    static Bytes binary(Schema schema, SplittableRandom random, int producer, int rows) {
        RowsWriter writer = new RowsWriter(schema.types());
        for (int row = 0; row < rows; row++) {
            put(writer, row(random, producer, row));
        }
        return writer.finish().bytes();
    }

    /** Most producers' rows come in runs with one stamp, a moment old. Some have theirs from any time in the second before. */
    static Bytes stamped(Schema schema, SplittableRandom random, int producer, int rows, long nowMs) {
        RowsWriter writer = new RowsWriter(schema.types());
        for (int row = 0; row < rows; row++) {
            List<Object> values = new ArrayList<>(row(random, producer, row));
            values.add(nowMs - (producer % 4 == 3 ? random.nextInt(1000) : 40L * ((rows - row) / ROWS_IN_A_RUN % 8)));
            put(writer, values);
        }
        return writer.finish().bytes();
    }

    static Bytes csv(SplittableRandom random, int producer, int rows) {
        StringBuilder text = new StringBuilder(String.join(",", COLUMNS));
        for (int row = 0; row < rows; row++) {
            char before = '\n';
            for (Object value : row(random, producer, row)) {
                text.append(before).append(value);
                before = ',';
            }
        }
        return Bytes.of(text.append('\n').toString().getBytes(UTF_8));
    }

    static Bytes ndjson(SplittableRandom random, int producer, int rows) {
        StringBuilder text = new StringBuilder();
        for (int row = 0; row < rows; row++) {
            List<Object> values = row(random, producer, row);
            for (int column = 0; column < values.size(); column++) {
                String quote = values.get(column) instanceof String ? "\"" : "";
                text.append(column == 0 ? "{\"" : ",\"").append(COLUMNS.get(column));
                text.append("\":").append(quote).append(values.get(column)).append(quote);
            }
            text.append("}\n");
        }
        return Bytes.of(text.toString().getBytes(UTF_8));
    }

    /** Rows of every area, measured at any time in the second before. */
    static Bytes timed(Schema schema, SplittableRandom random, long nowMs) {
        RowsWriter writer = new RowsWriter(schema.types());
        for (int row = 0; row < AREAS; row++) {
            long id = random.nextInt(20 * AREAS);
            double level = random.nextInt(1000);
            put(writer, List.of(id, id / AREAS % 4, id % AREAS, 1L, 1.5, level, nowMs - random.nextInt(1000)));
        }
        return writer.finish().bytes();
    }

    private static List<Object> row(SplittableRandom random, int producer, int row) {
        int inZone = producer % 3 == 1 ? (97 * producer + row) % (IDS / ZONES) : random.nextInt(IDS / ZONES);
        long id = producer % 7 == 0 ? random.nextInt(IDS) : producer % ZONES * (IDS / ZONES) + inZone;
        long site = id / (IDS / SITES);
        long area = id / (IDS / AREAS);
        return List.of(
                id,
                site,
                area,
                id / (IDS / ZONES),
                random.nextInt(100_000) / 1000.0,
                random.nextInt(10_000) / 10.0,
                "area/" + area + "/" + site);
    }

    static void put(RowsWriter writer, List<? extends @Nullable Object> values) {
        for (int column = 0; column < values.size(); column++) {
            Object value = values.get(column);
            if (value instanceof Long whole) {
                writer.putLong(column, whole);
            } else if (value instanceof Double real) {
                writer.putDouble(column, real);
            } else if (value instanceof String text) {
                writer.putText(column, text);
            }
        }
        writer.endRow();
    }
}
