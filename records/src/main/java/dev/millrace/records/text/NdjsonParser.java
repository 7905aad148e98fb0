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
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Parses one body of JSON objects into encoded rows. */
final class NdjsonParser {
    private static final JsonFactory JSON = new JsonFactoryBuilder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .build();

    private final Schema schema;
    private final JsonParser parser;
    private final ColumnType[] types;
    private final ColumnFinder finder;
    private final RowsWriter rows;

    /** For each column, the number of the last row that named it, from 1. */
    private final int[] lastNamedIn;

    /** The line on which the record being read began, or 0 between records. */
    private int line;

    private NdjsonParser(Schema schema, JsonParser parser) {
        this.schema = schema;
        this.parser = parser;
        List<ColumnType> typeList = schema.types();
        types = typeList.toArray(new ColumnType[0]);
        finder = new ColumnFinder(schema);
        rows = new RowsWriter(typeList);
        lastNamedIn = new int[types.length];
    }

    static EncodedRows parse(Schema schema, Bytes body) {
        Bytes text = TextBody.checked(body);
        try (JsonParser parser = JSON.createParser(text.array(), text.offset(), text.length())) {
            return new NdjsonParser(schema, parser).readRecords();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private EncodedRows readRecords() throws IOException {
        try {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                line = parser.currentTokenLocation().getLineNr();
                if (token != JsonToken.START_OBJECT) {
                    throw TextBody.fault(line, "expected one JSON object on each line, and found " + describe(token));
                }
                readFields();
                TextBody.endRow(rows);
                line = 0;
            }
        } catch (JsonProcessingException e) {
            throw notJson(e);
        }
        return TextBody.finish(rows);
    }

    private void readFields() throws IOException {
        int row = rows.rowCount() + 1;
        int likelyColumn = 0;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int column = finder.find(name, likelyColumn);
            JsonToken value = parser.nextToken();
            if (column == ColumnFinder.NONE) {
                if (!schema.ignoresUnknownFields()) {
                    throw TextBody.fault(line, name, finder.noSuchColumn());
                }
                parser.skipChildren();
            } else if (lastNamedIn[column] == row) {
                throw TextBody.fault(line, name, "the record has this column twice");
            } else {
                lastNamedIn[column] = row;
                likelyColumn = column + 1;
                put(column, value);
            }
        }
    }

    private void put(int column, JsonToken value) throws IOException {
        try {
            if (value != JsonToken.VALUE_NULL) {
                putPresent(column, value);
            }
        } catch (MillraceException e) {
            throw TextBody.fault(line, parser.currentName(), e.getMessage());
        }
    }

    private void putPresent(int column, JsonToken value) throws IOException {
        ColumnType type = types[column];
        boolean accepted = switch (type) {
            case INT, DOUBLE -> value.isNumeric();
            case BIGINT, TIMESTAMP -> value.isNumeric() || value == JsonToken.VALUE_STRING;
            case BOOLEAN -> value.isBoolean();
            case VARCHAR -> value == JsonToken.VALUE_STRING;
        };
        if (!accepted) {
            throw new MillraceException(ErrorCode.BAD_RECORD, "expected " + type + ", and found " + describe(value));
        }
        if (type == ColumnType.BOOLEAN) {
            rows.putLong(column, value == JsonToken.VALUE_TRUE ? 1 : 0);
        } else if (type == ColumnType.VARCHAR) {
            rows.putText(column, parser.getText());
        } else {
            putNumber(column, value, parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
        }
    }

    private void putNumber(int column, JsonToken value, char[] text, int offset, int length) {
        if (types[column] == ColumnType.DOUBLE) {
            rows.putDouble(column, TextValues.parseDouble(text, offset, length));
        } else if (types[column] == ColumnType.TIMESTAMP && !value.isNumeric()) {
            rows.putLong(column, Timestamps.parse(text, offset, length));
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
