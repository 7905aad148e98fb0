package dev.millrace.records;

import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/** Takes a window's {@link ResultValues} in pieces that are cut anywhere, and gives them out in whole rows. */
public final class RowPieces {
    private final int columns;
    private long bytesToCome;

    /** The start of a row. It grows until the row is whole. */
    private ByteWriter unfinished = new ByteWriter(0);

    public RowPieces(int columns, long length) {
        this.columns = columns;
        bytesToCome = length;
    }

    public boolean isComplete() {
        return bytesToCome == 0;
    }

    /** The rows that this piece completes, which may be none. */
    public Bytes add(Bytes piece) {
        bytesToCome -= piece.length();
        Bytes bytes = unfinished.size() == 0 ? piece : unfinished.putRaw(piece).view();
        int whole = isComplete() ? bytes.length() : lengthOfWholeRows(bytes);
        if (whole > 0 || unfinished.size() == 0) {
            unfinished = new ByteWriter(0).putRaw(bytes.slice(whole, bytes.length() - whole));
        }
        return bytes.slice(0, whole);
    }

    private int lengthOfWholeRows(Bytes bytes) {
        byte[] array = bytes.array();
        int end = bytes.offset() + bytes.length();
        int rowsEnd = bytes.offset();
        while (true) {
            long at = rowsEnd;
            for (int column = 0; column < columns && at <= end; column++) {
                at = endOfValue(array, (int) at, end);
            }
            if (at > end) {
                return rowsEnd - bytes.offset();
            }
            rowsEnd = (int) at;
        }
    }

    /** Beyond the end if the value is not whole. */
    private static long endOfValue(byte[] array, int start, int end) {
        if (start == end) {
            return end + 1L;
        }
        int tag = array[start];
        int at = start + 1;
        if (tag != ResultValues.INTEGER && tag != ResultValues.TEXT) {
            return tag == ResultValues.DOUBLE ? at + (long) Double.BYTES : at;
        }
        long number = 0;
        for (int shift = 0; at < end; shift += 7) {
            byte next = array[at++];
            number |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return tag == ResultValues.TEXT ? at + number : at;
            }
        }
        return end + 1L;
    }
}
