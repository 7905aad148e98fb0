package dev.millrace.cluster.view;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Invariants;
import dev.millrace.records.Name;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table that answers SHOW, DESCRIBE or EXPLAIN.
 *
 * @param values row after row, in the encoding of {@link ResultValues}
 */
public record Listing(List<Column> columns, Bytes values) {
    /** Each value is null, or a Boolean, Long, Double or String. */
    public List<List<@Nullable Object>> rows() {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (ByteReader in = new ByteReader(values); in.remaining() > 0; ) {
            List<@Nullable Object> row = new ArrayList<>(columns.size());
            columns.forEach(column -> row.add(ResultValues.read(in)));
            rows.add(row);
        }
        return rows;
    }

    /** Takes the columns, and then the rows. */
    public static final class Builder {
        private final List<Column> columns = new ArrayList<>();
        private final ByteWriter values = new ByteWriter();

        public Builder columns(ColumnType type, String... names) {
            Stream.of(names).forEach(name -> columns.add(new Column(Name.unquoted(name), type)));
            return this;
        }

        public void add(@Nullable Object... row) {
            Invariants.check(row.length == columns.size(), "a row has a value for each column");
            for (Object value : row) {
                if (value instanceof String text) {
                    values.putByte(ResultValues.TEXT).putText(text);
                } else if (value instanceof Boolean flag) {
                    values.putByte(flag ? ResultValues.TRUE : ResultValues.FALSE);
                } else if (value instanceof Double real) {
                    values.putByte(ResultValues.DOUBLE).putDouble(real);
                } else if (value == null) {
                    values.putByte(ResultValues.NULL);
                } else {
                    values.putByte(ResultValues.INTEGER).putSigned(((Number) value).longValue());
                }
            }
        }

        public int bytes() {
            return values.view().length();
        }

        public Listing build() {
            return new Listing(List.copyOf(columns), values.view());
        }
    }
}
