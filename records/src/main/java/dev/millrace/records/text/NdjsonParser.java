package dev.millrace.records.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.KeyChecker;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Parses one body of JSON objects into encoded rows. */
final class NdjsonParser {
    private static final JsonFactory JSON = new JsonFactoryBuilder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .build();

    private final Schema schema;
    private final Dialect dialect;
    private final ColumnType[] types;
    private final ColumnFinder finder;
    private final RowsWriter rows;
    private final NullMarks nullMarks;

    /** For each column, the number of the last record that named it, from 1. */
    private final int[] lastNamedIn;

    private int records;

    private JsonParser parser;

    /** The line on which the record being read began, or 0 between records. */
    private int line;

    @SuppressWarnings("NullAway.Init") // Each body brings its own parser.
    NdjsonParser(Schema schema, Dialect dialect, RowsWriter rows) {
        this.dialect = dialect;
        this.schema = schema;
        this.rows = rows;
        nullMarks = new NullMarks(dialect, Dialect.PLAIN);
        types = schema.types().toArray(new ColumnType[0]);
        finder = new ColumnFinder(schema, dialect);
        lastNamedIn = new int[types.length];
    }

    static EncodedRows parse(Schema schema, Bytes body, Dialect dialect) {
        EncodedRows regular =
                dialect.equals(Dialect.PLAIN) ? new NdjsonScanner(schema, TextBody.checked(body)).scan() : null;
        return regular != null ? regular : parseFully(schema, body, dialect);
    }

    static EncodedRows parseFully(Schema schema, Bytes body, Dialect dialect) {
        RowsWriter rows = new RowsWriter(schema.types());
        NdjsonParser reader = new NdjsonParser(schema, dialect, rows);
        reader.read(body, () -> {
            while (reader.readRecord()) {
                TextBody.endRow(rows);
            }
        });
        return TextBody.finish(rows);
    }

    /** Puts the values of a text that must be one record, and leaves the row for the caller to end or discard. */
    void readOne(Bytes message) {
        read(message, () -> {
            if (!readRecord() || parser.nextToken() != null) {
                throw new MillraceException(ErrorCode.BAD_RECORD, "expected exactly one JSON object");
            }
        });
        KeyChecker.check(schema, rows);
    }

    private interface Reading {
        void run() throws IOException;
    }

    private void read(Bytes body, Reading reading) {
        Bytes text = TextBody.checked(body);
        line = 0;
        try (JsonParser opened = JSON.createParser(text.array(), text.offset(), text.length())) {
            parser = opened;
            try {
                reading.run();
            } catch (JsonProcessingException e) {
                throw notJson(e);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** False at the end of the text. */
    private boolean readRecord() throws IOException {
        JsonToken token = parser.nextToken();
        if (token == null) {
            return false;
        }
        line = parser.currentTokenLocation().getLineNr();
        if (token != JsonToken.START_OBJECT) {
            throw TextBody.fault(line, "expected one JSON object on each line, and found " + describe(token));
        }
        records++;
        readFields("");
        line = 0;
        return true;
    }

    /** @param path the names of the objects around these fields, each followed by a dot */
    private void readFields(String path) throws IOException {
        int likelyColumn = 0;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            int column = readValue(path.isEmpty() ? field : path + field, parser.nextToken(), likelyColumn);
            likelyColumn = column == ColumnFinder.NONE ? likelyColumn : column + 1;
        }
    }

    /** Returns the column that it went to, if any. */
    private int readValue(String name, JsonToken value, int likelyColumn) throws IOException {
        int column = finder.find(name, likelyColumn);
        if (value == JsonToken.START_OBJECT && dialect.looksInto(name + ".")) {
            readFields(name + ".");
        } else if (value == JsonToken.START_ARRAY && dialect.looksInto(name + "[")) {
            for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
                readValue(name + "[" + index + "]", parser.currentToken(), 0);
            }
        } else if (column == ColumnFinder.NONE) {
            if (!schema.ignoresUnknownFields()) {
                throw TextBody.fault(line, name, finder.noSuchColumn(name));
            }
            parser.skipChildren();
        } else if (lastNamedIn[column] == records) {
            throw TextBody.fault(line, name, "the record has this column twice");
        } else {
            lastNamedIn[column] = records;
            put(name, column, value);
        }
        return column;
    }

    private void put(String name, int column, JsonToken value) throws IOException {
        try {
            if (dialect.passesOver(types[column])) {
                parser.skipChildren();
            } else if (value != JsonToken.VALUE_NULL && !isNullMark(column)) {
                putPresent(column, value);
            }
        } catch (MillraceException e) {
            throw TextBody.fault(line, name, e.getMessage());
        }
    }

    private boolean isNullMark(int column) throws IOException {
        return !nullMarks.areNone() && nullMarks.include(parser.getText(), types[column]);
    }

    private void putPresent(int column, JsonToken value) throws IOException {
        ColumnType type = types[column];
        boolean accepted = switch (type) {
            case INT, DOUBLE, BIGINT, TIMESTAMP -> value.isNumeric() || value == JsonToken.VALUE_STRING;
            case BOOLEAN -> value.isBoolean() || value == JsonToken.VALUE_STRING;
            case VARCHAR -> value == JsonToken.VALUE_STRING;
        };
        if (!accepted) {
            throw new MillraceException(ErrorCode.BAD_RECORD, "expected " + type + ", and found " + describe(value));
        }
        if (type == ColumnType.BOOLEAN) {
            rows.putLong(
                    column,
                    (value.isBoolean() ? value == JsonToken.VALUE_TRUE : TextValues.parseBoolean(parser.getText()))
                            ? 1
                            : 0);
        } else if (type == ColumnType.VARCHAR) {
            rows.putText(column, parser.getText());
        } else if (value == JsonToken.VALUE_NUMBER_FLOAT && type != ColumnType.DOUBLE) {
            char[] plain = TextValues.ofDouble(parser.getText()).toCharArray();
            putNumber(column, plain, 0, plain.length);
        } else {
            putNumber(column, parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
        }
    }

    private void putNumber(int column, char[] text, int offset, int length) {
        if (types[column] == ColumnType.DOUBLE) {
            rows.putDouble(column, TextValues.parseDouble(text, offset, length));
        } else if (types[column] == ColumnType.TIMESTAMP) {
            rows.putLong(column, dialect.parseTime(column, text, offset, length));
        } else {
            rows.putLong(column, TextValues.parseLong(text, offset, length));
        }
    }

    private String describe(JsonToken value) throws IOException {
        return switch (value) {
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> "the string " + TextBody.quote(parser.getText());
            default -> TextBody.quote(parser.getText());
        };
    }

    private MillraceException notJson(JsonProcessingException error) {
        // Jackson's messages go on to advise on its own settings, which are not the user's to change.
        String cause = error instanceof JsonEOFException
                ? "the body ends in the middle of a record"
                : error.getOriginalMessage().replaceAll("(?s)(: enable `|, from `| \\((for|start|not recog)).*", "");
        String message = "not valid JSON: " + cause;
        if (line == 0) {
            return TextBody.fault(parser.currentLocation().getLineNr(), message);
        }
        String field = parser.getParsingContext().getCurrentName();
        return TextBody.fault(line, field == null ? message : message + ", at or after field " + TextBody.quote(field));
    }
}
