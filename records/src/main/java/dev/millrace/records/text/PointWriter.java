package dev.millrace.records.text;

import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.EpochMillis;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.KeyChecker;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.LineScanner.Kind;
import dev.millrace.records.text.LineScanner.Pair;
import dev.millrace.records.text.LineScanner.Span;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the points of one body of line protocol into rows of one stream. */
final class PointWriter {
    private static final Set<String> TRUE = Set.of("t", "T", "true", "True", "TRUE", "1", "1i", "1u", "1.0");
    private static final Set<String> FALSE = Set.of("f", "F", "false", "False", "FALSE", "0", "0i", "0u", "0.0");

    /** A key as the body spells it, and the column that it means. */
    private record KnownKey(byte[] spelling, int column) {}

    private final Schema schema;
    private final LineScanner line;
    private final ColumnType[] types;
    private final ColumnFinder finder;
    private final RowsWriter rows;
    private final int timeColumn;

    /** By place in the last point. Most points repeat the keys of the one before. */
    private final List<KnownKey> knownKeys = new ArrayList<>();

    /** The unfinished row's values, by column: a text, or else a number, with a DOUBLE as its bits. */
    private final String[] texts;

    private final long[] numbers;
    private final KeyHashes keys;
    private final BitSet lineFields = new BitSet();
    private long stamp;
    private char[] digits = new char[32];

    PointWriter(Schema schema, LineScanner line) {
        this.schema = schema;
        this.line = line;
        types = schema.types().toArray(new ColumnType[0]);
        finder = new ColumnFinder(schema, Dialect.PLAIN);
        rows = new RowsWriter(schema.types());
        timeColumn = timeColumnOf(schema);
        texts = new String[types.length];
        numbers = new long[types.length];
        keys = new KeyHashes(schema);
    }

    /** The watermark's column, or else a TIMESTAMP named {@code time}, or else the first TIMESTAMP, if any. */
    private static int timeColumnOf(Schema schema) {
        if (schema.watermark() != null) {
            return schema.watermark().column();
        }
        List<ColumnType> types = schema.types();
        int named = schema.indexOf(Name.unquoted("time"));
        return named >= 0 && types.get(named) == ColumnType.TIMESTAMP ? named : types.indexOf(ColumnType.TIMESTAMP);
    }

    /** Begins a row with the line that the scanner has just read, or throws {@link MillraceException} and adds none of it. */
    void begin(Precision precision, long nowMs) {
        lineFields.clear();
        try {
            for (int index = 0; index < line.pairCount(); index++) {
                put(index, line.pair(index));
            }
            boolean keepsTime = timeColumn >= 0 && !rows.has(timeColumn);
            long time = line.stamp.isEmpty() ? nowMs : stampMs(precision, keepsTime);
            if (keepsTime) {
                numbers[timeColumn] = time;
                rows.putLong(timeColumn, time);
            }
            KeyChecker.check(schema, rows);
            if (isDeletion()) {
                lineFields.set(0, types.length);
            }
        } catch (MillraceException fault) {
            rows.discardRow();
            throw fault;
        }
    }

    /** Adds another line of the same point, which is sound by itself. If it contradicts the row, this adds none of it and says why. */
    @Nullable
    String join() {
        if (isDeletion() != lineDeletes()) {
            return "an earlier line of its series has this timestamp, and only one of the two deletes the row";
        }
        for (int index = 0; index < line.pairCount(); index++) {
            Pair pair = line.pair(index);
            int column = columnOf(index, pair.key);
            if (column != ColumnFinder.NONE && rows.has(column) && !agrees(column, pair)) {
                return "an earlier line of its series with this timestamp gives " + TextBody.quote(line.name(pair.key))
                        + " another value. Tell different points apart by a tag";
            }
        }
        lineFields.clear();
        for (int index = 0; index < line.pairCount(); index++) {
            Pair pair = line.pair(index);
            int column = columnOf(index, pair.key);
            noteField(column, pair);
            if (column != ColumnFinder.NONE && !rows.has(column)) {
                putValue(column, pair);
            }
        }
        return null;
    }

    /** Whether the unfinished row deletes a table's. That speaks for all of its fields. */
    boolean isDeletion() {
        return schema.isTable() && rows.has(schema.deletedPlace()) && numbers[schema.deletedPlace()] != 0;
    }

    private boolean lineDeletes() {
        return schema.isTable()
                && IntStream.range(0, line.pairCount())
                        .anyMatch(index -> columnOf(index, line.pair(index).key) == schema.deletedPlace()
                                && parseBoolean(line.pair(index)));
    }

    /** Ends the row. Returns how much the encoded rows grew. */
    int end() {
        int before = rows.encodedBytes();
        rows.endRow();
        return rows.encodedBytes() - before;
    }

    /** Of the unfinished row, if it has one, in the body's precision. */
    long stamp() {
        return stamp;
    }

    /** Of the unfinished row of a table. */
    long keyHash() {
        return keys.of(texts, numbers);
    }

    /** The columns for which the line that was last taken has fields, apart from a table's key. The set lasts until the next line. */
    BitSet fieldColumns() {
        return lineFields;
    }

    private void noteField(int column, Pair pair) {
        if (column != ColumnFinder.NONE
                && pair.kind != Kind.TAG
                && !schema.key().contains(column)) {
            lineFields.set(column);
        }
    }

    EncodedRows finish() {
        return rows.finish();
    }

    private long stampMs(Precision precision, boolean isKept) {
        try {
            stamp = parseLong(line.stamp, 0);
            return isKept ? precision.toCheckedMillis(stamp) : precision.toMillis(stamp);
        } catch (MillraceException fault) {
            throw new MillraceException(ErrorCode.BAD_RECORD, "the timestamp " + fault.getMessage());
        }
    }

    private void put(int place, Pair pair) {
        int column = columnOf(place, pair.key);
        noteField(column, pair);
        try {
            if (column != ColumnFinder.NONE) {
                putValue(column, pair);
            } else if (!schema.ignoresUnknownFields()) {
                throw new MillraceException(ErrorCode.BAD_RECORD, finder.noSuchColumn());
            }
        } catch (MillraceException fault) {
            String kind = pair.kind == Kind.TAG ? "tag " : "field ";
            throw new MillraceException(
                    ErrorCode.BAD_RECORD, kind + TextBody.quote(line.name(pair.key)) + ": " + fault.getMessage());
        }
    }

    private int columnOf(int place, Span key) {
        if (place < knownKeys.size() && line.matches(key, knownKeys.get(place).spelling())) {
            return knownKeys.get(place).column();
        }
        KnownKey found = new KnownKey(line.copy(key), finder.find(line.name(key), place));
        if (place < knownKeys.size()) {
            knownKeys.set(place, found);
        } else {
            knownKeys.add(found);
        }
        return found.column();
    }

    /** A tag can only be text, so it is read as its column's type. A field has a type of its own, which must fit. */
    private void putValue(int column, Pair pair) {
        Span value = pair.value;
        ColumnType type = types[column];
        if (pair.kind == Kind.STRING
                ? type != ColumnType.VARCHAR && type != ColumnType.TIMESTAMP
                : pair.kind == Kind.BARE && type == ColumnType.VARCHAR) {
            String found = (pair.kind == Kind.STRING ? "the string " : "") + TextBody.quote(line.string(value));
            throw new MillraceException(ErrorCode.BAD_RECORD, "expected " + type + ", and found " + found);
        }
        if (type == ColumnType.VARCHAR) {
            texts[column] = parseText(pair);
            rows.putText(column, texts[column]);
            return;
        }
        numbers[column] = parseNumber(type, pair);
        if (type == ColumnType.DOUBLE) {
            rows.putDouble(column, Double.longBitsToDouble(numbers[column]));
        } else {
            rows.putLong(column, numbers[column]);
        }
    }

    private boolean agrees(int column, Pair pair) {
        return types[column] == ColumnType.VARCHAR
                ? parseText(pair).equals(texts[column])
                : parseNumber(types[column], pair) == numbers[column];
    }

    private String parseText(Pair pair) {
        return pair.kind == Kind.TAG ? line.name(pair.value) : line.string(pair.value);
    }

    private long parseNumber(ColumnType type, Pair pair) {
        return switch (type) {
            case BOOLEAN -> parseBoolean(pair) ? 1 : 0;
            case DOUBLE -> Double.doubleToRawLongBits(parseDouble(pair) + 0.0); // The addition turns -0.0 into 0.0.
            case TIMESTAMP -> EpochMillis.checked(parseTime(pair));
            default -> parseWhole(pair);
        };
    }

    private boolean parseBoolean(Pair pair) {
        String word = line.name(pair.value);
        if (pair.kind != Kind.BARE) {
            return TextValues.parseBoolean(word);
        }
        if (!TRUE.contains(word) && !FALSE.contains(word)) {
            throw TextValues.refuse(word, "is not true or false");
        }
        return TRUE.contains(word);
    }

    private double parseDouble(Pair pair) {
        if (suffixLength(pair) > 0) {
            return (double) parseLong(pair.value, 1);
        }
        int length = copyDigits(pair.value, 0);
        return TextValues.parseDouble(digits, 0, length);
    }

    private long parseTime(Pair pair) {
        if (pair.kind == Kind.BARE) {
            return parseWhole(pair);
        }
        char[] text = line.name(pair.value).toCharArray();
        return Timestamps.parse(text, 0, text.length);
    }

    private long parseWhole(Pair pair) {
        int length = copyDigits(pair.value, suffixLength(pair));
        if (pair.kind != Kind.BARE || Timestamps.isWholeNumber(digits, 0, length)) {
            return TextValues.parseLong(digits, 0, length);
        }
        char[] plain = TextValues.ofDouble(new String(digits, 0, length)).toCharArray();
        return TextValues.parseLong(plain, 0, plain.length);
    }

    private long parseLong(Span value, int suffixLength) {
        int length = copyDigits(value, suffixLength);
        return TextValues.parseLong(digits, 0, length);
    }

    /** An integer field ends in {@code i}, or in {@code u} if it has no sign. */
    private int suffixLength(Pair pair) {
        byte last = line.bytes[pair.value.end - 1];
        return pair.kind == Kind.BARE && (last == 'i' || last == 'u') ? 1 : 0;
    }

    private int copyDigits(Span value, int suffixLength) {
        int length = value.end - value.start - suffixLength;
        if (length > digits.length) {
            digits = new char[length];
        }
        for (int index = 0; index < length; index++) {
            digits[index] = (char) (line.bytes[value.start + index] & 0xFF);
        }
        return length;
    }
}
