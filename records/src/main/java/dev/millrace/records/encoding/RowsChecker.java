package dev.millrace.records.encoding;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.EpochMillis;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.MalformedBytesException;
import java.util.List;

/** Checks encoded rows from outside, in place. {@link RowsReader} cannot fail on bytes that pass. */
public final class RowsChecker {
    private static final long NEGATIVE_ZERO = Double.doubleToRawLongBits(-0.0);

    private final List<Column> columns;
    private final int firstWidth;

    /** A query's results, and times that were read from text, are in the right unit whatever they look like. */
    private final boolean doubtsUnits;

    private final ByteReader in;
    private final EncodedColumn column = new EncodedColumn();
    private int rowCount;
    private long textBytes;

    private RowsChecker(Schema schema, Bytes rows, boolean ofText) {
        columns = schema.columns();
        firstWidth = schema.widthAt(0);
        doubtsUnits = !schema.isDerived() && !ofText;
        in = new ByteReader(rows);
    }

    /** Returns the same bytes, or throws {@link MillraceException}. */
    public static EncodedRows check(Schema schema, Bytes rows) {
        return check(new RowsChecker(schema, rows, false), rows);
    }

    /** As {@link #check}, for a body that may begin with a {@link ColumnClaim}. Returns its chunks. */
    public static EncodedRows checkBody(Schema schema, Bytes body) {
        Bytes rows = ColumnClaim.check(schema, body);
        return check(new RowsChecker(schema, rows, ColumnClaim.isOfText(body)), rows);
    }

    private static EncodedRows check(RowsChecker checker, Bytes rows) {
        while (checker.in.remaining() > 0) {
            checker.checkChunk();
        }
        return new EncodedRows(rows, checker.rowCount);
    }

    private void checkChunk() {
        int index = -1;
        try {
            int width = ChunkFormat.readColumnCount(in, firstWidth, columns.size());
            int rows = ChunkFormat.readRowCount(in);
            for (index = 0; index < width; index++) {
                checkColumn(columns.get(index).type(), rows);
            }
            rowCount += rows;
        } catch (MalformedBytesException | MillraceException e) {
            String place = "the chunk from row " + (rowCount + 1)
                    + (index < 0 ? "" : ", column " + columns.get(index).name().written());
            throw new MillraceException(ErrorCode.BAD_RECORD, place + ": " + e.getMessage());
        }
        if (rowCount > Limits.INGEST_ROWS) {
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED, "a request may hold at most " + Limits.INGEST_ROWS + " rows");
        }
        if (textBytes > Limits.INGEST_EXPANDED_BYTES) {
            throw new MillraceException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a request may hold at most " + Limits.INGEST_EXPANDED_BYTES + " bytes of text");
        }
    }

    private void checkColumn(ColumnType type, int rows) {
        column.read(in, type, rows);
        switch (type) {
            case DOUBLE -> checkDoubles();
            case VARCHAR -> checkTexts();
            case TIMESTAMP -> checkTimes();
            case BIGINT, INT, BOOLEAN -> checkRange(ChunkFormat.least(type), ChunkFormat.greatest(type), "value");
        }
    }

    private void checkRange(long least, long greatest, String what) {
        PackedLongs values = column.values();
        if (values.provenWithin(least, greatest)) {
            return;
        }
        for (int i = 0; i < values.count(); i++) {
            long value = values.get(i);
            if (value < least || value > greatest) {
                throw new MalformedBytesException(what + " " + value + " is not from " + least + " to " + greatest);
            }
        }
    }

    private void checkTimes() {
        PackedLongs values = column.values();
        if (doubtsUnits && !values.provenWithin(EpochMillis.FIRST_BEYOND_DOUBT, EpochMillis.LAST_BEYOND_DOUBT)) {
            for (int i = 0; i < values.count(); i++) {
                EpochMillis.checked(values.get(i));
            }
        }
    }

    private void checkDoubles() {
        if (column.scale() != DecimalScale.RAW) {
            return; // An integer over a power of ten is finite, and is never -0.0.
        }
        PackedLongs values = column.values();
        for (int i = 0; i < values.count(); i++) {
            long bits = values.get(i);
            if (bits == NEGATIVE_ZERO || !Double.isFinite(Double.longBitsToDouble(bits))) {
                throw new MalformedBytesException(Double.longBitsToDouble(bits) + " is not allowed");
            }
        }
    }

    private void checkTexts() {
        ByteReader entries = column.dictionaryEntries();
        int[] lengths = new int[column.dictionarySize()];
        for (int code = 0; code < lengths.length; code++) {
            Bytes text = entries.getBytes();
            if (Utf8.validLength(text) < text.length()) {
                throw new MalformedBytesException("its text is not UTF-8");
            }
            lengths[code] = text.length();
        }
        if (entries.remaining() != 0) {
            throw new MalformedBytesException("its dictionary is longer than its entries");
        }
        checkRange(0, lengths.length - 1L, "dictionary code");
        PackedLongs codes = column.values();
        for (int i = 0; i < codes.count(); i++) {
            textBytes += lengths[(int) codes.get(i)];
        }
    }
}
