package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.Seeds;
import dev.millrace.bench.workload.StreamColumn;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A mix's fields, and how each is drawn. It is filled in once, and then safe for any number of threads. */
public final class Layout {
    /** Measured times are up to this much before their request is due. */
    static final int OLDEST_STAMP_MS = 250;

    static final int WATERMARK_DELAY_MS = 1400;
    static final String TABLE_SUFFIX = "_assets";
    private static final int TABLE_ROWS_PER_REQUEST = 2500;
    private static final int HOT_SITES = 3;

    /** Gives a field's value, or NaN for NULL. {@code chance} is from 0 to 1, and new for each record and field. */
    interface Draw {
        double at(int slot, int member, double chance);
    }

    /** If it has {@code words}, the draw picks one of them. A TIMESTAMP is drawn relative to the request's due time. */
    private record Field(StreamColumn column, Draw draw, String[] words, boolean inTable) {}

    private final List<Field> fields = new ArrayList<>();
    private final int members;
    private final double hotShare;
    private int tableKey = -1;
    private int stampField = -1;
    private String watermark = "";

    /** {@code hotShare} of each region's records come from the first member of its first three sites. */
    Layout(int members, double hotShare) {
        this.members = members;
        this.hotShare = hotShare;
    }

    int members() {
        return members;
    }

    Num integer(String name, ColumnType type, Draw draw) {
        return number(new Field(new StreamColumn(name, type, 0), draw, new String[0], false));
    }

    Num decimal(String name, int decimals, Draw draw) {
        double scale = Math.pow(10, decimals);
        Draw rounded = (slot, member, chance) -> Math.rint(draw.at(slot, member, chance) * scale) / scale + 0.0;
        return number(new Field(new StreamColumn(name, ColumnType.DOUBLE, decimals), rounded, new String[0], false));
    }

    Text text(String name, int count, IntFunction<String> word, Draw which) {
        int index = fields.size();
        String[] words = IntStream.range(0, count).mapToObj(word).toArray(String[]::new);
        fields.add(new Field(new StreamColumn(name, ColumnType.VARCHAR, 0), which, words, false));
        return new Text(name, row -> row.texts[index]);
    }

    /** Adds the stream's measured time. */
    Num stamp(String name) {
        stampField = fields.size();
        watermark = ", WATERMARK FOR " + name + " AS accepted_at - " + Query.interval(WATERMARK_DELAY_MS);
        return integer(name, ColumnType.TIMESTAMP, (slot, member, chance) -> -Math.floor(chance * OLDEST_STAMP_MS));
    }

    boolean hasStamp() {
        return stampField >= 0;
    }

    /** The measured time of the record that stands for a reading. */
    long stampOf(long bits, long dueAt) {
        return dueAt + (long) fields.get(stampField).draw.at(0, 0, chance(bits, stampField));
    }

    /** Adds a key to the stream, and a table with a row for each key. Returns the table's other column. */
    Num joined(String key, String name, Draw draw) {
        tableKey = fields.size();
        integer(key, ColumnType.BIGINT, (slot, member, chance) -> (slot * members + member) * 7919L % 100_000_007);
        return number(new Field(new StreamColumn(name, ColumnType.INT, 0), draw, new String[0], true));
    }

    /** What follows the source of a query that reads the table. */
    String join(String stream) {
        return " JOIN " + stream + TABLE_SUFFIX + " USING ("
                + fields.get(tableKey).column.name() + ")";
    }

    public List<StreamColumn> columns() {
        return fields.stream()
                .filter(field -> !field.inTable)
                .map(Field::column)
                .toList();
    }

    public String streamDefinition() {
        return StreamColumn.sql(columns()) + watermark;
    }

    public List<String> tableStatements(String stream) {
        if (tableKey < 0) {
            return List.of();
        }
        Field key = fields.get(tableKey);
        Field value = fields.get(tableKey + 1);
        String table = stream + TABLE_SUFFIX;
        List<String> statements = new ArrayList<>();
        statements.add("CREATE TABLE %s (%s BIGINT PRIMARY KEY, %s INT)"
                .formatted(table, key.column.name(), value.column.name()));
        List<String> rows = new ArrayList<>();
        for (int site = 0; site < Grid.FEEDERS; site++) {
            for (int member = 0; member < members; member++) {
                int slot = Place.slotOf(site);
                rows.add(
                        "(" + (long) key.draw.at(slot, member, 0) + ", " + (long) value.draw.at(slot, member, 0) + ")");
            }
        }
        for (int from = 0; from < rows.size(); from += TABLE_ROWS_PER_REQUEST) {
            List<String> some = rows.subList(from, Math.min(rows.size(), from + TABLE_ROWS_PER_REQUEST));
            statements.add("INSERT INTO " + table + " VALUES " + String.join(", ", some));
        }
        return statements;
    }

    /** Makes a record of each reading. */
    public void fill(Readings readings, long dueAt, ColumnBatch into) {
        into.clear();
        Row row = newRow();
        for (int at = 0; at < readings.count; at++) {
            draw(readings.region[at], readings.meter[at], readings.bits[at], dueAt, row);
            int column = 0;
            for (int index = 0; index < fields.size(); index++) {
                if (!fields.get(index).inTable) {
                    put(row, index, into.column(column++), at);
                }
            }
        }
        into.setRowCount(readings.count);
    }

    Row newRow() {
        return new Row(fields.size());
    }

    /** The record that stands for a reading of a region's meter. */
    void draw(int region, int meter, long bits, long dueAt, Row into) {
        boolean hot = chance(bits, fields.size()) < hotShare;
        int member = hot ? 0 : meter % Grid.METERS_PER_FEEDER % members;
        into.site = region * Grid.FEEDERS_PER_REGION + (hot ? meter % HOT_SITES : meter / Grid.METERS_PER_FEEDER);
        int slot = Place.slotOf(into.site);
        for (int index = 0; index < fields.size(); index++) {
            Field field = fields.get(index);
            double value = field.draw.at(slot, member, chance(bits, index));
            into.numbers[index] = field.column.type() == ColumnType.TIMESTAMP ? value + (double) dueAt : value;
            if (field.words.length > 0) {
                into.texts[index] = Double.isNaN(value) ? null : field.words[(int) value];
            }
        }
    }

    private static void put(Row row, int index, ColumnVector column, int at) {
        double value = row.numbers[index];
        if (Double.isNaN(value)) {
            column.setNull(at);
        } else if (column.type == ColumnType.VARCHAR) {
            column.texts[at] = Objects.requireNonNull(row.texts[index]);
        } else if (column.type == ColumnType.DOUBLE) {
            column.doubles[at] = value;
        } else {
            column.longs[at] = (long) value;
        }
    }

    private static double chance(long bits, int position) {
        return (double) (Seeds.at(bits, position) >>> 11) * 0x1p-53;
    }

    private Num number(Field field) {
        int index = fields.size();
        fields.add(field);
        return new Num(field.column.name(), row -> row.numbers[index]);
    }
}
