package dev.millrace.records.text;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Schema;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Gives columns to those fields of a file's header whose names did not find any. */
final class FieldColumns {
    private static final Pattern PLACE = Pattern.compile("#[1-9]\\d{0,3}");

    private final Schema schema;
    private final CsvHeader header;
    private final int[] columns;

    private FieldColumns(Schema schema, CsvHeader header) {
        this.schema = schema;
        this.header = header;
        columns = header.columns();
    }

    /** Changes the header's columns. */
    static void complete(Schema schema, Dialect dialect, CsvHeader header, ColumnFinder finder) {
        FieldColumns fields = new FieldColumns(schema, header);
        dialect.sources().forEach(source -> fields.place(source, finder));
        fields.findTime();
    }

    private void place(Dialect.Source source, ColumnFinder finder) {
        boolean byPlace = PLACE.matcher(source.field()).matches();
        int field = byPlace ? Integer.parseInt(source.field().substring(1)) - 1 : fieldNamed(source.field());
        if (field < 0 || field >= columns.length) {
            throw TextBody.fault(header.line(), "the header has no field " + TextBody.quote(source.field()));
        }
        columns[field] = finder.columnNamed(source.column());
    }

    /**
     * The stream's first time, if the header lacks it, is in fields named date and time. Or it is in a first field with no
     * name, where a data frame puts its index.
     */
    private void findTime() {
        int time = schema.types().indexOf(ColumnType.TIMESTAMP);
        if (time < 0 || schema.columns().get(time).name().key().equals("accepted_at")) {
            return;
        }
        int dateField = fieldNamed("date");
        int timeField = fieldNamed("time");
        if (isFreeFor(dateField, time) && isFreeFor(timeField, time) && !isElsewhere(time, dateField, timeField)) {
            columns[dateField] = time;
            columns[timeField] = time;
        } else if (header.names().get(0).isEmpty() && isFreeFor(0, time) && !isElsewhere(time, 0, 0)) {
            columns[0] = time;
        }
    }

    private boolean isFreeFor(int field, int column) {
        return field >= 0 && (columns[field] == ColumnFinder.NONE || columns[field] == column);
    }

    private boolean isElsewhere(int column, int field, int otherField) {
        return IntStream.range(0, columns.length)
                .anyMatch(index -> columns[index] == column && index != field && index != otherField);
    }

    private int fieldNamed(String name) {
        return IntStream.range(0, columns.length)
                .filter(field -> header.names().get(field).equalsIgnoreCase(name))
                .findFirst()
                .orElse(-1);
    }
}
