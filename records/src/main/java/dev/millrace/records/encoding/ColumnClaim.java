package dev.millrace.records.encoding;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.millrace.records.Column;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns for which a binary body was encoded. Its values go by place, so without this they would land in other columns of a
 * stream that was created again. It may come before the body's first chunk, and is not stored.
 *
 * <pre>claim = kind | columns (4 bytes) | XXH3 of their names and types (8 bytes)
 * kind = 0x80, plus 1 if the stream may have no later column, plus 2 if the rows were read from text</pre>
 */
public final class ColumnClaim {
    private static final int CLAIM = 0x80;
    private static final int OF_ALL_COLUMNS = 1;
    private static final int OF_TEXT = 2;
    private static final int BYTES = 1 + Integer.BYTES + Long.BYTES;

    private record Passed(Schema schema, Bytes claim) {}

    /** Request after request makes the same claim, and hashing the names would cost more than checking a few rows. */
    private static volatile @Nullable Passed lastPassed;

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
        return new ColumnClaim(CLAIM, schema.columns());
    }

    /** For rows that were read from text. If unknown fields were left out, one of them may belong in a column that is added later. */
    public static ColumnClaim ofText(Schema readAs) {
        return new ColumnClaim(
                CLAIM | OF_TEXT | (readAs.ignoresUnknownFields() ? OF_ALL_COLUMNS : 0), readAs.columns());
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
        Bytes claim = body.slice(0, BYTES);
        Passed known = lastPassed;
        if (known == null || !known.claim().equals(claim) || !known.schema().equals(schema)) {
            checkClaim(schema, claim);
            lastPassed = new Passed(
                    schema, Bytes.of(Arrays.copyOfRange(body.array(), body.offset(), body.offset() + BYTES)));
        }
        return body.slice(BYTES, body.length() - BYTES);
    }

    private static void checkClaim(Schema schema, Bytes claim) {
        ByteReader in = new ByteReader(claim);
        int kind = in.getByte() & 0xFF;
        int count = in.getInt();
        if (count < 1 || count > Limits.COLUMNS + 1) {
            throw new MillraceException(ErrorCode.BAD_RECORD, "the body claims " + count + " columns");
        }
        List<Column> columns = schema.columns();
        List<Column> claimed =
                (kind & OF_ALL_COLUMNS) != 0 ? columns : columns.subList(0, Math.min(count, columns.size()));
        if (count < schema.widthAt(0) || !new ColumnClaim(kind, claimed).encoded.equals(claim)) {
            throw new MillraceException(
                    ErrorCode.COLUMNS_CHANGED,
                    "the stream's columns have changed since these rows were encoded; nothing was applied");
        }
    }

    /** Whether a parser of text has checked the units of the body's times, while it could still tell a date from a number. */
    public static boolean isOfText(Bytes body) {
        return isIn(body) && (body.array()[body.offset()] & OF_TEXT) != 0;
    }

    private static boolean isIn(Bytes body) {
        int first = body.length() < BYTES ? 0 : body.array()[body.offset()] & 0xFF;
        return (first & ~(OF_ALL_COLUMNS | OF_TEXT)) == CLAIM;
    }
}
