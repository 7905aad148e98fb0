package dev.millrace.records.text;

import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.Words;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Regular CSV has as many fields in each record as in its header, and no padding around values. */
final class CsvScanner extends RegularScanner {
    /** That of a byte order mark, with which a file that was joined to another may begin. */
    private static final byte FIRST_BYTE_OF_MARK = (byte) 0xEF;

    private final int[] columns;
    private final char separator;
    private final boolean ignoresUnknownFields;

    /** Whether the record so far is only separators, as a spreadsheet saves an empty row. */
    private boolean blank;

    /** Where the first record with a decimal point begins, and that number's field, start and end. */
    private record Point(int recordAt, int field, int from, int to) {}

    private final @Nullable HeaderLookalike lookalike;

    /** Where the first record that is not blank begins, or -1. */
    private int firstRecordAt = -1;

    private boolean seeksPoint;
    private @Nullable Point point;

    private CsvScanner(Schema schema, CsvHeader header, Bytes records, Dialect dialect) {
        super(schema, records, dialect);
        seeksPoint = dialect.ofPart() != null;
        lookalike = HeaderLookalike.of(schema, header, dialect);
        header.markLeftOut(schema, rows);
        columns = header.columns();
        separator = header.separator();
        ignoresUnknownFields = schema.ignoresUnknownFields();
    }

    /** Null if the full parser must read the body. */
    static @Nullable EncodedRows scan(Schema schema, CsvHeader header, Bytes body, Dialect dialect) {
        if (header.padded() || !dialect.isRegular() || (dialect.isOfFile() && couldRepeat(schema, header, dialect))) {
            return null;
        }
        Bytes records = header.recordsOf(body);
        CsvScanner scanner = new CsvScanner(schema, header, records, dialect);
        EncodedRows rows = scanner.scan();
        Point point = scanner.point;
        CsvStyle style = dialect.ofPart();
        if (rows == null || style == null) {
            return rows;
        }
        IntToLongFunction lineAt = place -> header.lastLine()
                + scanner.stringOf(records.offset(), place).lines().count()
                + 1;
        if (scanner.firstRecordAt >= 0) {
            style.onRecord(lineAt.applyAsLong(scanner.firstRecordAt), header.columns().length);
        }
        if (point != null) {
            style.decimalCommas()
                    .onPoint(
                            lineAt.applyAsLong(point.recordAt),
                            header.names().get(point.field),
                            scanner.stringOf(point.from, point.to).replace("\"", ""));
        }
        return rows;
    }

    /** A file may repeat its header, which the scanner must then give up at. */
    private static boolean couldRepeat(Schema schema, CsvHeader header, Dialect dialect) {
        String names = header.names().stream()
                .map(name -> '"' + name.replace("\"", "\"\"") + '"')
                .collect(Collectors.joining(String.valueOf(header.separator())));
        return header.isNoRecord(schema)
                && new CsvScanner(schema, header, Bytes.of(names.getBytes(StandardCharsets.UTF_8)), dialect).scan()
                        != null;
    }

    @Override
    void readRecords() {
        while (at < end) {
            if (isLineEnd(text[at])) {
                at++;
            } else {
                readRecord();
            }
        }
    }

    private void readRecord() {
        blank = true;
        int recordAt = at;
        require(text[at] != FIRST_BYTE_OF_MARK);
        for (int field = 0; field < columns.length; field++) {
            require(field == 0 || byteAt(at++) == separator);
            int column = columns[field];
            int from = at;
            if (column != ColumnFinder.NONE && tryNumber(column)) {
                blank = false;
            } else if (byteAt(at) == '"') {
                readQuoted(column);
            } else {
                readBare(column);
            }
            if (lookalike != null && lookalike.isOpen()) {
                lookalike.onField(stringOf(from, at));
            }
            if (seeksPoint
                    && column != ColumnFinder.NONE
                    && types[column] == ColumnType.DOUBLE
                    && Words.indexOf(text, from, at, '.') < at) {
                point = new Point(recordAt, field, from, at);
                seeksPoint = false;
            }
        }
        require(at == end || isLineEnd(text[at]));
        require(lookalike == null || !lookalike.endRecord());
        if (!blank) {
            firstRecordAt = firstRecordAt < 0 ? recordAt : firstRecordAt;
            TextBody.endRow(rows);
        }
    }

    @Override
    boolean endsValue(int next) {
        return next == separator || isLineEnd(next) || next == '"' || next == 0;
    }

    private void readBare(int column) {
        int from = at;
        at = find(from, separator, '"');
        if (at > from) {
            // Whether a row of nothing but spaces is blank is left to the full parser.
            require(!blank || (text[from] != ' ' && text[from] != (byte) 0xC2));
            blank = false;
            put(column, from, at);
        }
    }

    private void readQuoted(int column) {
        blank = false;
        int from = ++at;
        if (column != ColumnFinder.NONE && tryNumber(column)) {
            require(byteAt(at++) == '"');
            return;
        }
        boolean doubled = false;
        int to = find(from, '"', '"');
        while (byteAt(to) != '"' || byteAt(to + 1) == '"') {
            require(to < end);
            doubled |= text[to] == '"';
            to = find(to + (text[to] == '"' ? 2 : 1), '"', '"');
        }
        at = to + 1;
        // A file may guard a number as ="0017".
        require(!doubled || text[from] != '=');
        boolean isText = column != ColumnFinder.NONE && types[column] == ColumnType.VARCHAR;
        if (isText && doubled) {
            rows.putText(column, stringOf(from, to).replace("\"\"", "\""));
        } else if (isText || to > from) {
            put(column, from, to);
        }
    }

    private void put(int column, int from, int to) {
        if (column == ColumnFinder.NONE) {
            require(ignoresUnknownFields);
        } else if (types[column] == ColumnType.VARCHAR) {
            rows.putText(column, text, from, to);
        } else if (text[from] <= '9' || !CsvParser.isNullWord(charsOf(from, to), 0, to - from)) {
            putSpelled(column, from, to);
        }
    }

    private static boolean isLineEnd(int character) {
        return character == '\n' || character == '\r';
    }
}
