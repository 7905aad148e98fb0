package dev.millrace.records.encoding;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.EpochMillis;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Seeded rows of every type, with the values that strain an encoding. NULL is null, and BOOLEAN is 0 or 1. */
public final class RandomRows {
    private static final String[] TEXTS = {"", "a", " padded ", "é", "日本", "😀", "a,b", "say \"hi\"", "two\nlines", "\\"
    };
    private static final double[] DOUBLES = {0, Double.MIN_VALUE, Double.MAX_VALUE, -Double.MAX_VALUE, 0.1 + 0.2, 1e22};

    private RandomRows() {}

    public static Schema schema(SplittableRandom random) {
        return schemaOf(Stream.generate(() -> List.of(ColumnType.values()).get(random.nextInt(6)))
                .limit(1 + random.nextInt(8))
                .toArray(ColumnType[]::new));
    }

    /** Its columns are named c0, c1 and so on. */
    public static Schema schemaOf(ColumnType... types) {
        return new Schema(
                IntStream.range(0, types.length)
                        .mapToObj(index -> new Column(Name.unquoted("c" + index), types[index]))
                        .toList(),
                false);
    }

    public static List<List<Object>> rows(Schema schema, int count, SplittableRandom random) {
        List<List<Object>> rows =
                Stream.<List<Object>>generate(ArrayList::new).limit(count).toList();
        for (ColumnType type : schema.types()) {
            double nullShare = new double[] {0, 0, 0.01, 0.5, 1}[random.nextInt(5)];
            int bits = random.nextInt(65);
            rows.forEach(row -> row.add(random.nextDouble() < nullShare ? null : value(type, bits, random)));
        }
        return rows;
    }

    private static Object value(ColumnType type, int bits, SplittableRandom random) {
        long integer = bits == 0 ? 7 : random.nextLong() >> (Long.SIZE - bits);
        return switch (type) {
            case BIGINT -> integer;
            // A time that is plainly in another unit is refused, and no negative one is.
            case TIMESTAMP -> isInAnotherUnit(integer) ? -integer : integer;
            case INT -> (long) (int) integer;
            case BOOLEAN -> integer & 1;
            case VARCHAR -> bits % 2 == 0 ? TEXTS[random.nextInt(TEXTS.length)] : "t" + integer;
            case DOUBLE -> bits % 7 == 0 ? DOUBLES[random.nextInt(DOUBLES.length)] : integer / Math.pow(10, bits % 17);
        };
    }

    private static boolean isInAnotherUnit(long time) {
        return EpochMillis.isDayNumber(time)
                || LongStream.of(time * 1000, time / 1000, time / 1_000_000).anyMatch(EpochMillis::isRecent);
    }

    public static EncodedRows encode(RowsWriter writer, List<List<Object>> rows) {
        for (List<Object> row : rows) {
            for (int column = 0; column < row.size(); column++) {
                if (row.get(column) instanceof Long integer) {
                    writer.putLong(column, integer);
                } else if (row.get(column) instanceof Double real) {
                    writer.putDouble(column, real);
                } else if (row.get(column) instanceof String text) {
                    writer.putText(column, text);
                }
            }
            writer.endRow();
        }
        return writer.finish();
    }

    public static List<List<Object>> decode(Schema schema, Bytes bytes) {
        RowsReader reader = new RowsReader(schema.types());
        ColumnBatch batch = new ColumnBatch(schema.types());
        boolean[] all = allColumns(schema);
        List<List<Object>> rows = new ArrayList<>();
        reader.reset(bytes);
        while (reader.next(batch, all)) {
            for (int row = 0; row < batch.rowCount(); row++) {
                List<Object> values = new ArrayList<>();
                for (int column = 0; column < all.length; column++) {
                    values.add(valueAt(batch.column(column), row));
                }
                rows.add(values);
            }
        }
        return rows;
    }

    public static boolean[] allColumns(Schema schema) {
        boolean[] all = new boolean[schema.columns().size()];
        Arrays.fill(all, true);
        return all;
    }

    private static Object valueAt(ColumnVector column, int row) {
        if (column.isNull(row)) {
            return null;
        }
        return switch (column.type) {
            case DOUBLE -> column.doubles[row];
            case VARCHAR -> column.texts[row];
            default -> column.longs[row];
        };
    }
}
