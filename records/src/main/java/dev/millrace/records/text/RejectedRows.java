package dev.millrace.records.text;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.encoding.Utf8;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.stream.Stream;

/** Gathers what a connector could not read, as rows of the stream {@code <stream>_rejected}. For one thread. */
public final class RejectedRows {
    public static final Schema SCHEMA = new Schema(
            Stream.of("source", "reason", "content")
                    .map(name -> new Column(Name.unquoted(name), ColumnType.VARCHAR))
                    .toList(),
            false);

    private static final String SUFFIX = "_rejected";
    private static final int MOST_CONTENT_BYTES = 1 << 20;

    private final RowsWriter rows = new RowsWriter(SCHEMA.types());

    /** A stream of rejected rows is its own companion, so that no chain of them can grow. */
    public static Name companionOf(Name stream) {
        return stream.key().endsWith(SUFFIX) ? stream : new Name(stream.written() + SUFFIX, stream.quoted());
    }

    /** The other way. */
    public static Name streamOf(Name companion) {
        String written = companion.written();
        return new Name(written.substring(0, written.length() - SUFFIX.length()), companion.quoted());
    }

    /** Whether a stream is some stream's companion. */
    public static boolean areKeptIn(Name stream, Schema schema) {
        return stream.key().endsWith(SUFFIX) && fit(schema);
    }

    /** Columns may have been added since. */
    public static boolean fit(Schema schema) {
        return !schema.isTable() && schema.asOf(0).types().equals(SCHEMA.types());
    }

    /** Returns no less than the bytes that the row takes. */
    public int add(String source, String reason, Bytes content) {
        String why = reason;
        Bytes kept = content;
        boolean isText = Utf8.validLength(content) == content.length();
        if (content.length() > MOST_CONTENT_BYTES) {
            kept = content.slice(0, MOST_CONTENT_BYTES);
            kept = isText ? kept.slice(0, Utf8.validLength(kept)) : kept;
            why += " (the content is cut from " + content.length() + " bytes)";
        }
        if (!isText) {
            kept = Bytes.of(Base64.getEncoder().encode(kept.toArray()));
            why += " (the content is in base64)";
        }
        rows.putText(0, source);
        // A reason may quote half of a surrogate pair, which no column can hold.
        byte[] wellFormed = why.getBytes(StandardCharsets.UTF_8);
        rows.putText(1, new String(wellFormed, StandardCharsets.UTF_8));
        rows.putText(2, new String(kept.array(), kept.offset(), kept.length(), StandardCharsets.UTF_8));
        rows.endRow();
        return 3 * source.length() + wellFormed.length + kept.length() + 32;
    }

    /** Hands over the rows, and starts afresh. */
    public EncodedRows finish() {
        return rows.finish();
    }
}
