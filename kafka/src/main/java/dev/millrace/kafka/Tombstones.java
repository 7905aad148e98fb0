package dev.millrace.kafka;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.Utf8;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;

/** Turns a message with no value into the change that deletes its key's row from a table. */
final class Tombstones {
    private Tombstones() {}

    /** The key is a JSON object of the table's key columns or, if there is only one, its value as JSON or plain text. */
    static Bytes deletion(byte[] key, Schema table) {
        String text = new String(key, StandardCharsets.UTF_8);
        if (Utf8.validLength(Bytes.of(key)) < key.length || text.chars().anyMatch(Tombstones::isBinary)) {
            throw new MillraceException(ErrorCode.BAD_RECORD, "the key is not text");
        }
        String fields =
                text.stripLeading().startsWith("{") ? text.stripLeading().substring(1) : field(text, table) + "}";
        String change = "{" + quoted(Schema.DELETED.name().written()) + ":true," + fields;
        return Bytes.of(change.getBytes(StandardCharsets.UTF_8));
    }

    private static String field(String value, Schema table) {
        if (table.key().size() > 1) {
            throw new MillraceException(ErrorCode.BAD_RECORD, "the key is not a JSON object of the key's columns");
        }
        Column column = table.columns().get(table.key().get(0));
        boolean isJson = (value.length() > 1 && value.startsWith("\"") && value.endsWith("\""))
                || (column.type() != ColumnType.VARCHAR && value.matches("-?\\d+|true|false"));
        return quoted(column.name().written()) + ":" + (isJson ? value : quoted(value));
    }

    private static boolean isBinary(int character) {
        return Character.isISOControl(character) && !Character.isWhitespace(character);
    }

    private static String quoted(String text) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    }
}
