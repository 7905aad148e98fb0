package dev.millrace.records.encoding;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowsCheckerTest {
    /** A chunk of one column, up to and including its tag. */
    private static ByteWriter chunk(ColumnType type, int scale, int rows) {
        ByteWriter out = new ByteWriter();
        ChunkFormat.writeHeader(1, rows, out);
        return out.putByte(ChunkFormat.typeCode(type) | (scale << ChunkFormat.SCALE_SHIFT));
    }

    private static void assertRefused(ColumnType type, ByteWriter body, String message) {
        assertThatThrownBy(() -> RowsChecker.check(RandomRows.schemaOf(type), body.view()))
                .isInstanceOf(MillraceException.class)
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(doubles = {Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, -0.0})
    void refusesDoublesThatNoColumnHolds(double value) {
        ByteWriter body = chunk(ColumnType.DOUBLE, DecimalScale.RAW, 1)
                .putSigned(Double.doubleToRawLongBits(value))
                .putByte(0);
        assertRefused(ColumnType.DOUBLE, body, "the chunk from row 1, column c0: " + value + " is not allowed");
    }

    @Test
    void refusesValuesOutOfRangeAndOtherSchemas() {
        ByteWriter pastInt = chunk(ColumnType.INT, 0, 2)
                .putSigned(Integer.MAX_VALUE)
                .putByte(1)
                .putByte(0b10);
        assertRefused(ColumnType.INT, pastInt, "value 2147483648");
        assertRefused(ColumnType.BIGINT, pastInt, "not encoded as BIGINT");
        assertRefused(
                ColumnType.BOOLEAN, chunk(ColumnType.BOOLEAN, 0, 1).putSigned(2).putByte(0), "value 2");
        assertRefused(ColumnType.INT, new ByteWriter().putByte(2), "format version 2");
    }

    @Test
    void refusesBadText() {
        assertRefused(
                ColumnType.VARCHAR, oneText(new byte[] {'a'}, 1).putSigned(1).putByte(0), "dictionary code 1");
        byte[] overlong = {(byte) 0xC0, (byte) 0x80};
        assertRefused(ColumnType.VARCHAR, oneText(overlong, 1).putSigned(0).putByte(0), "not UTF-8");
    }

    @Test
    void boundsWhatASmallBodyCanClaim() {
        int rows = ColumnBatch.MAX_ROWS;
        Bytes zeroBits = Bytes.of(new byte[rows / Byte.SIZE]);
        assertRefused(
                ColumnType.INT, chunk(ColumnType.INT, 0, rows).putSigned(0).putByte(0), "0 bits wide");

        ByteWriter repeated =
                oneText(new byte[1 << 16], rows).putSigned(0).putByte(1).putRaw(zeroBits);
        assertRefused(ColumnType.VARCHAR, repeated, "bytes of text");

        ByteWriter many = new ByteWriter();
        for (int claimed = 0; claimed <= Limits.INGEST_ROWS; claimed += rows) {
            many.putRaw(chunk(ColumnType.INT, 0, rows)
                    .putSigned(0)
                    .putByte(1)
                    .putRaw(zeroBits)
                    .view());
        }
        assertRefused(ColumnType.INT, many, "at most " + Limits.INGEST_ROWS + " rows");
    }

    private static ByteWriter oneText(byte[] text, int rows) {
        return chunk(ColumnType.VARCHAR, 0, rows)
                .putUnsigned(1)
                .putBytes(new ByteWriter().putBytes(Bytes.of(text)).view());
    }
}
