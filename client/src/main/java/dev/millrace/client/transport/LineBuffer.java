package dev.millrace.client.transport;

import dev.millrace.records.wire.Bytes;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Holds a reply's bytes until they make whole lines. */
final class LineBuffer {
    private static final int USUAL_CAPACITY = 1 << 12;
    private static final int MOST_KEPT_CAPACITY = 1 << 20;

    private byte[] array = new byte[USUAL_CAPACITY];
    private int size;
    private int wholeLinesSize;

    void append(ByteBuf content) {
        int start = size;
        size = Math.addExact(size, content.readableBytes());
        if (size > array.length) {
            array = Arrays.copyOf(array, Math.max(size, 2 * array.length));
        }
        content.getBytes(content.readerIndex(), array, start, size - start);
        for (int end = size; end > start; end--) {
            if (array[end - 1] == '\n') {
                wholeLinesSize = end;
                return;
            }
        }
    }

    Bytes contents() {
        return new Bytes(array, 0, size);
    }

    Bytes wholeLines() {
        return new Bytes(array, 0, wholeLinesSize);
    }

    void dropWholeLines() {
        if (wholeLinesSize == 0) {
            return;
        }
        size -= wholeLinesSize;
        byte[] kept = array.length > MOST_KEPT_CAPACITY ? new byte[size + USUAL_CAPACITY] : array;
        System.arraycopy(array, wholeLinesSize, kept, 0, size);
        array = kept;
        wholeLinesSize = 0;
    }
}
