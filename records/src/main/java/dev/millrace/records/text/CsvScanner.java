package dev.millrace.records.text;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;

/** Regular CSV has as many fields in each record as in its header, and no padding around values. */
final class CsvScanner extends RegularScanner {
    private final int[] columns;
    private final char separator;
    private final boolean ignoresUnknownFields;

    /** Whether the record so far is only separators, as a spreadsheet saves an empty row. */
    private boolean blank;

    CsvScanner(Schema schema, CsvHeader header, Bytes records) {
        super(schema, records);
        columns = header.columns();
        separator = header.separator();
        ignoresUnknownFields = schema.ignoresUnknownFields();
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
        for (int field = 0; field < columns.length; field++) {
            require(field == 0 || byteAt(at++) == separator);
            int column = columns[field];
            if (column != ColumnFinder.NONE && tryNumber(column)) {
                blank = false;
            } else if (byteAt(at) == '"') {
                readQuoted(column);
            } else {
                readBare(column);
            }
        }
        require(at == end || isLineEnd(text[at]));
        if (!blank) {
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
