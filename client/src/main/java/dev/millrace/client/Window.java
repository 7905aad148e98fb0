package dev.millrace.client;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.MalformedBytesException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One whole window of one query. The subscription reuses this object, so copy what must outlive the listener's call, for
 * example with {@link #rows}. A getter throws {@link IllegalStateException} on a value of another kind.
 */
public final class Window {
    /** What a value is. A TIMESTAMP is a LONG of epoch milliseconds. */
    public enum Kind {
        NULL,
        BOOLEAN,
        LONG,
        DOUBLE,
        TEXT
    }

    private static final int USUAL_CAPACITY = 64;
    private static final int MOST_KEPT_CAPACITY = 1 << 14;

    private static final Kind[] KINDS = Kind.values();

    private List<String> columns = List.of();
    private int columnCount;
    private final List<String> texts = new ArrayList<>();

    /** Places in {@link #KINDS}, since the collector would have to go through millions of references. */
    private byte[] kinds = new byte[USUAL_CAPACITY];

    /** Row after row: a number's bits, or a text's place in {@link #texts}. */
    private long[] values = new long[USUAL_CAPACITY];

    private int valueCount;
    private int rowCount;
    private String query = "";
    private int queryIndex;
    private long start;
    private long end;
    private boolean partial;
    private boolean gap;

    Window() {}

    /** The name as its cursor gave it. */
    public String query() {
        return query;
    }

    /** The place of the query among the cursors that the subscription was given. */
    public int queryIndex() {
        return queryIndex;
    }

    public long start() {
        return start;
    }

    public long end() {
        return end;
    }

    /** Whether the window began before its query did, so that it lacks the records from before then. */
    public boolean partial() {
        return partial;
    }

    /** Whether the cluster stood still for over a second in the window, so that it has too few records or too many. */
    public boolean gap() {
        return gap;
    }

    public List<String> columns() {
        return columns;
    }

    public int columnCount() {
        return columnCount;
    }

    public int rowCount() {
        return rowCount;
    }

    public Kind kind(int row, int column) {
        return KINDS[kinds[indexOf(row, column)]];
    }

    public boolean isNull(int row, int column) {
        return kind(row, column) == Kind.NULL;
    }

    public boolean getBoolean(int row, int column) {
        return bits(row, column, Kind.BOOLEAN) != 0;
    }

    public long getLong(int row, int column) {
        return bits(row, column, Kind.LONG);
    }

    public double getDouble(int row, int column) {
        return Double.longBitsToDouble(bits(row, column, Kind.DOUBLE));
    }

    public String getText(int row, int column) {
        return texts.get((int) bits(row, column, Kind.TEXT));
    }

    /** A Boolean, Long, Double or String, or null. */
    public @Nullable Object get(int row, int column) {
        return switch (kind(row, column)) {
            case NULL -> null;
            case BOOLEAN -> getBoolean(row, column);
            case LONG -> getLong(row, column);
            case DOUBLE -> getDouble(row, column);
            case TEXT -> getText(row, column);
        };
    }

    /** A copy of the rows, each from column name to value, in the columns' order. */
    public List<Map<String, @Nullable Object>> rows() {
        List<Map<String, @Nullable Object>> rows = new ArrayList<>(rowCount);
        for (int row = 0; row < rowCount; row++) {
            Map<String, @Nullable Object> fields = new LinkedHashMap<>();
            for (int column = 0; column < columns.size(); column++) {
                fields.put(columns.get(column), get(row, column));
            }
            rows.add(fields);
        }
        return rows;
    }

    private long bits(int row, int column, Kind expected) {
        int index = indexOf(row, column);
        if (KINDS[kinds[index]] != expected) {
            throw new IllegalStateException(
                    columns.get(column) + " in row " + row + " is " + KINDS[kinds[index]] + ", not " + expected);
        }
        return values[index];
    }

    private int indexOf(int row, int column) {
        return Objects.checkIndex(row, rowCount) * columnCount + Objects.checkIndex(column, columnCount);
    }

    void describe(String queryName, int index, long windowStart, long windowEnd, boolean isPartial, boolean hasGap) {
        query = queryName;
        queryIndex = index;
        start = windowStart;
        end = windowEnd;
        partial = isPartial;
        gap = hasGap;
    }

    /** Replaces the rows with the array at which the parser stands. */
    void readRows(JsonParser parser) throws IOException {
        clear();
        List<String> names = new ArrayList<>();
        for (rowCount = 0; parser.nextToken() == JsonToken.START_OBJECT; rowCount++) {
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (rowCount == 0) {
                    names.add(name);
                }
                readValue(parser);
            }
        }
        columns = Collections.unmodifiableList(names);
        columnCount = names.size();
        if (valueCount != rowCount * columnCount) {
            throw new JsonParseException(parser, "a window's rows have different columns");
        }
    }

    /** Replaces the rows with some {@link ResultValues}. The list must be immutable. */
    void readRows(List<String> names, int count, ByteReader in) {
        clear();
        columns = names;
        columnCount = names.size();
        rowCount = count;
        while (in.remaining() > 0) {
            int tag = in.getByte();
            switch (tag) {
                case ResultValues.NULL -> add(Kind.NULL, 0);
                case ResultValues.FALSE, ResultValues.TRUE -> add(Kind.BOOLEAN, tag == ResultValues.TRUE ? 1 : 0);
                case ResultValues.INTEGER -> add(Kind.LONG, in.getSigned());
                case ResultValues.DOUBLE -> add(Kind.DOUBLE, in.getLong());
                case ResultValues.TEXT -> addText(in.getText());
                default -> throw new MalformedBytesException("unknown value tag " + tag);
            }
        }
        if (valueCount != (long) rowCount * columnCount) {
            throw new MalformedBytesException("a window's values do not make its rows");
        }
    }

    private void clear() {
        if (values.length > MOST_KEPT_CAPACITY && valueCount < values.length / 4) {
            resize(USUAL_CAPACITY);
        }
        texts.clear();
        valueCount = 0;
    }

    private void addText(String text) {
        add(Kind.TEXT, texts.size());
        texts.add(text);
    }

    private void readValue(JsonParser parser) throws IOException {
        switch (parser.nextToken()) {
            case VALUE_NULL -> add(Kind.NULL, 0);
            case VALUE_FALSE -> add(Kind.BOOLEAN, 0);
            case VALUE_TRUE -> add(Kind.BOOLEAN, 1);
            case VALUE_NUMBER_INT -> add(Kind.LONG, parser.getLongValue());
            case VALUE_NUMBER_FLOAT -> add(Kind.DOUBLE, Double.doubleToRawLongBits(parser.getDoubleValue()));
            case VALUE_STRING -> addText(parser.getText());
            default -> throw new JsonParseException(parser, "a row holds something other than a value");
        }
    }

    @SuppressWarnings("EnumOrdinal") // The numbers never leave this object.
    private void add(Kind kind, long bits) {
        if (valueCount == values.length) {
            resize(2 * valueCount);
        }
        kinds[valueCount] = (byte) kind.ordinal();
        values[valueCount++] = bits;
    }

    private void resize(int capacity) {
        kinds = Arrays.copyOf(kinds, capacity);
        values = Arrays.copyOf(values, capacity);
    }
}
