package dev.millrace.records.encoding;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.millrace.records.Column;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.List;

/**
 * The columns for which a binary body was encoded. Its values go by place, so without this they would land in other columns of a
 * stream that was created again. It may come before the body's first chunk, and is not stored.
 *
 * <pre>claim = 0x80, or 0x81 if the stream may have no later column | columns (4 bytes) | XXH3 of their names and types (8 bytes)</pre>
 */
public final class ColumnClaim {
    private static final int OF_FIRST_COLUMNS = 0x80;
    private static final int OF_ALL_COLUMNS = 0x81;
    private static final int BYTES = 1 + Integer.BYTES + Long.BYTES;

    private final Bytes encoded;

    private ColumnClaim(int kind, List<Column> columns) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        columns.forEach(column ->
                hash.putString(column.name().key()).putString(column.type().name()));
        encoded = new ByteWriter(BYTES)
                .putByte(kind)
                .putInt(columns.size())
                .putLong(hash.getAsLong())
                .view();
    }

    /** For rows that have nothing to put in a column that is added later. */
    public static ColumnClaim ofFirstColumns(Schema schema) {
        return new ColumnClaim(OF_FIRST_COLUMNS, schema.columns());
    }

    /** For rows that were read from text. If unknown fields were left out, one of them may belong in a column that is added later. */
    public static ColumnClaim ofText(Schema readAs) {
        return new ColumnClaim(readAs.ignoresUnknownFields() ? OF_ALL_COLUMNS : OF_FIRST_COLUMNS, readAs.columns());
    }

    /** The body with this claim, unless it has one or is empty. */
    public Bytes on(Bytes body) {
        return body.length() == 0 || isIn(body)
                ? body
                : new ByteWriter(BYTES + body.length())
                        .putRaw(encoded)
                        .putRaw(body)
                        .view();
    }

    public EncodedRows on(EncodedRows rows) {
        return new EncodedRows(on(rows.bytes()), rows.rowCount());
    }

    /**
     * The body's chunks.
     *
     * @throws MillraceException if it claims other columns than the schema has
     */
    public static Bytes check(Schema schema, Bytes body) {
        if (!isIn(body)) {
            return body;
        }
        ByteReader in = new ByteReader(body);
        int kind = in.getByte() & 0xFF;
        int count = in.getInt();
        List<Column> columns = schema.columns();
        List<Column> claimed =
                kind == OF_ALL_COLUMNS ? columns : columns.subList(0, Math.max(0, Math.min(count, columns.size())));
        if (!new ColumnClaim(kind, claimed).encoded.equals(body.slice(0, BYTES))) {
            throw new MillraceException(
                    ErrorCode.COLUMNS_CHANGED,
                    "the stream's columns have changed since these rows were encoded; nothing was applied");
        }
        return body.slice(BYTES, body.length() - BYTES);
    }

    private static boolean isIn(Bytes body) {
        int first = body.length() < BYTES ? 0 : body.array()[body.offset()] & 0xFF;
        return first == OF_FIRST_COLUMNS || first == OF_ALL_COLUMNS;
    }
}
