package dev.millrace.records;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.MalformedBytesException;
import org.jspecify.annotations.Nullable;

/** The encoding of result rows: values back to back, row after row, each behind a tag. */
public final class ResultValues {
    public static final int NULL = 0;
    public static final int FALSE = 1;
    public static final int TRUE = 2;

    /** Followed by {@link ByteWriter#putSigned}. */
    public static final int INTEGER = 3;

    /** Followed by {@link ByteWriter#putDouble}. */
    public static final int DOUBLE = 4;

    /** Followed by {@link ByteWriter#putText}. */
    public static final int TEXT = 5;

    private ResultValues() {}

    public static void write(ColumnVector column, int row, ByteWriter out) {
        if (column.isNull(row)) {
            out.putByte(NULL);
            return;
        }
        switch (column.type) {
            case BOOLEAN -> out.putByte(column.longs[row] != 0 ? TRUE : FALSE);
            case DOUBLE -> out.putByte(DOUBLE).putDouble(column.doubles[row]);
            case VARCHAR -> out.putByte(TEXT).putText(column.texts[row]);
            case BIGINT, INT, TIMESTAMP -> out.putByte(INTEGER).putSigned(column.longs[row]);
        }
    }

    /** Sets a row to the next value, which is of the column's type. */
    public static void read(ByteReader in, ColumnVector into, int row) {
        int tag = in.getByte();
        switch (tag) {
            case NULL -> into.setNull(row);
            case FALSE, TRUE -> into.longs[row] = tag == TRUE ? 1 : 0;
            case INTEGER -> into.longs[row] = in.getSigned();
            case DOUBLE -> into.doubles[row] = in.getDouble();
            case TEXT -> into.texts[row] = in.getText();
            default -> throw new MalformedBytesException("unknown value tag " + tag);
        }
    }

    /** Passes over the next value, and gives its tag. */
    public static int skip(ByteReader in) {
        int tag = in.getByte();
        switch (tag) {
            case INTEGER -> in.getUnsigned();
            case DOUBLE -> in.getLong();
            case TEXT -> in.getBytes();
            default -> {}
        }
        return tag;
    }

    /** The next value, as a Boolean, Long, Double or String. */
    public static @Nullable Object read(ByteReader in) {
        int tag = in.getByte();
        return switch (tag) {
            case NULL -> null;
            case FALSE, TRUE -> tag == TRUE;
            case INTEGER -> in.getSigned();
            case DOUBLE -> in.getDouble();
            case TEXT -> in.getText();
            default -> throw new MalformedBytesException("unknown value tag " + tag);
        };
    }
}
