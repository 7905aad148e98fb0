package dev.millrace.records.encoding;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.MalformedBytesException;

/** The constants of the layout that the package's description draws. */
final class ChunkFormat {
    static final int VERSION = 1;

    static final int TYPE_MASK = 0b0111;
    static final int HAS_NULLS = 0b1000;
    static final int SCALE_SHIFT = 4;

    /** The base of a column with no values that its writer left out. It is none that a careless writer would give. */
    static final long LEFT_OUT = 0x1EF7;

    private ChunkFormat() {}

    /** Reads the start of a chunk's header. */
    static int readColumnCount(ByteReader in, int least, int most) {
        int version = in.getByte();
        if (version != VERSION) {
            throw new MalformedBytesException("format version " + version + " is not supported");
        }
        long columns = in.getUnsigned();
        if (columns < least || columns > most) {
            throw new MalformedBytesException("it has " + columns + " columns, and the stream has " + most);
        }
        return (int) columns;
    }

    /** Reads the rest of the header. */
    static int readRowCount(ByteReader in) {
        long rows = in.getUnsigned();
        if (rows < 1 || rows > ColumnBatch.MAX_ROWS) {
            throw new MalformedBytesException("it claims " + rows + " rows, not 1 to " + ColumnBatch.MAX_ROWS);
        }
        return (int) rows;
    }

    static void writeHeader(int columnCount, int rows, ByteWriter out) {
        out.putByte(VERSION).putUnsigned(columnCount).putUnsigned(rows);
    }

    @SuppressWarnings("EnumOrdinal") // ColumnType promises to keep its order.
    static int typeCode(ColumnType type) {
        return type.ordinal();
    }

    @SuppressWarnings("EnumOrdinal") // As above.
    static ColumnType typeOf(int tag) {
        return ColumnType.values()[tag & TYPE_MASK];
    }

    static int bytesFor(int bits) {
        return (bits + 7) >>> 3;
    }

    /** The least value of a type that is held as a long. */
    static long least(ColumnType type) {
        return switch (type) {
            case BOOLEAN -> 0;
            case INT -> Integer.MIN_VALUE;
            default -> Long.MIN_VALUE;
        };
    }

    /** The greatest value of a type that is held as a long. */
    static long greatest(ColumnType type) {
        return switch (type) {
            case BOOLEAN -> 1;
            case INT -> Integer.MAX_VALUE;
            default -> Long.MAX_VALUE;
        };
    }
}
