package dev.millrace.records.encoding;

import dev.millrace.records.ColumnType;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.MalformedBytesException;

/** A reusable view of one column of one chunk. Reading it finds where its parts lie, and decodes none of them. */
final class EncodedColumn {
    private final PackedLongs values = new PackedLongs();
    private int scale;
    private Bytes nullMask = Bytes.EMPTY;
    private Bytes dictionary = Bytes.EMPTY;
    private int dictionarySize;

    /** Becomes a view of the next column, and moves the reader past it. */
    void read(ByteReader in, ColumnType type, int rows) {
        read(in, in.getByte(), type, rows);
    }

    private void read(ByteReader in, int tag, ColumnType type, int rows) {
        scale = tag >>> ChunkFormat.SCALE_SHIFT;
        if ((tag & ChunkFormat.TYPE_MASK) != ChunkFormat.typeCode(type) || (scale != 0 && type != ColumnType.DOUBLE)) {
            throw new MalformedBytesException("it is not encoded as " + type);
        }
        int valueCount = rows;
        if ((tag & ChunkFormat.HAS_NULLS) != 0) {
            nullMask = in.getRaw(ChunkFormat.bytesFor(rows));
            valueCount -= countNulls(rows);
        }
        if (type == ColumnType.VARCHAR) {
            dictionarySize = in.getCount();
            dictionary = in.getBytes();
            if (dictionarySize > valueCount) {
                throw new MalformedBytesException("its dictionary has more entries than it has values");
            }
        }
        values.read(in, valueCount);
    }

    /** Moves the reader past a column of whatever type, and gives that type. */
    ColumnType skip(ByteReader in, int rows) {
        int tag = in.getByte();
        ColumnType type = ChunkFormat.typeOf(tag);
        read(in, tag, type, rows);
        return type;
    }

    private int countNulls(int rows) {
        int nulls = 0;
        for (int first = 0; first < rows; first += Long.SIZE) {
            nulls += Long.bitCount(nullBits(first, rows));
        }
        return nulls;
    }

    /** For up to 64 rows from a multiple of 64, and before an end. */
    private long nullBits(int first, int end) {
        long bits = Words.at(nullMask.array(), nullMask.offset() + first / Byte.SIZE, nullMask.array().length);
        return bits & (-1L >>> Math.max(0, first + Long.SIZE - end));
    }

    /** One for each row that is not NULL. */
    PackedLongs values() {
        return values;
    }

    int scale() {
        return scale;
    }

    /** There is one. */
    int lastNullBefore(int end) {
        int first = (end - 1) & -Long.SIZE;
        while (nullBits(first, end) == 0) {
            first -= Long.SIZE;
        }
        return first + Long.SIZE - 1 - Long.numberOfLeadingZeros(nullBits(first, end));
    }

    int dictionarySize() {
        return dictionarySize;
    }

    ByteReader dictionaryEntries() {
        return new ByteReader(dictionary);
    }
}
