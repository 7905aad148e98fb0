package dev.millrace.records.text;

import dev.millrace.records.EncodedRows;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.KeyChecker;
import dev.millrace.records.encoding.RowsChecker;
import dev.millrace.records.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** The formats of an ingest body. */
public enum RecordFormat {
    NDJSON("application/x-ndjson"),
    CSV("text/csv"),
    BINARY("application/x-millrace-rows");

    private final String mediaType;

    RecordFormat(String mediaType) {
        this.mediaType = mediaType;
    }

    public String mediaType() {
        return mediaType;
    }

    /** The format that a {@code Content-Type} header names. Parameters such as the charset are ignored. */
    public static @Nullable RecordFormat ofMediaType(String contentType) {
        int parameters = contentType.indexOf(';');
        String name = (parameters < 0 ? contentType : contentType.substring(0, parameters)).strip();
        for (RecordFormat format : values()) {
            if (format.mediaType.equalsIgnoreCase(name)) {
                return format;
            }
        }
        return null;
    }

    /**
     * Checks everything, so that no later step can fail on these rows. A binary body is not copied.
     *
     * @throws MillraceException naming the place of the first fault
     */
    public EncodedRows parse(Schema schema, Bytes body) {
        return parse(schema, body, Dialect.PLAIN);
    }

    public EncodedRows parse(Schema schema, Bytes body, Dialect dialect) {
        EncodedRows rows = switch (this) {
            case NDJSON -> NdjsonParser.parse(schema, body, dialect);
            case CSV -> CsvParser.parse(schema, body, dialect);
            case BINARY -> RowsChecker.checkBody(schema, body);
        };
        if (schema.isTable()) {
            KeyChecker.check(schema, rows.bytes());
        }
        return rows;
    }
}
