package dev.millrace.engine.fold;

import dev.millrace.records.wire.ByteWriter;

/** Writes what {@link ByteWriter#putBytes} would, for bytes that are made in place. */
final class Lengths {
    private static final int BITS_IN_A_BYTE = 7;

    private Lengths() {}

    /** Returns where the bytes start. */
    static int begin(ByteWriter out) {
        return out.putByte(0).size();
    }

    /** Puts the length before the bytes that were written since {@link #begin}, and returns it. */
    static int end(ByteWriter out, int from) {
        int length = out.size() - from;
        int moved = length >> BITS_IN_A_BYTE == 0 ? 0 : makeRoom(out, from, length);
        out.truncate(from - 1);
        out.putUnsigned(length).truncate(from + moved + length);
        return length;
    }

    private static int makeRoom(ByteWriter out, int from, int length) {
        int moved = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length)) / BITS_IN_A_BYTE;
        byte[] array = out.putInt(0).view().array();
        System.arraycopy(array, from, array, from + moved, length);
        return moved;
    }
}
