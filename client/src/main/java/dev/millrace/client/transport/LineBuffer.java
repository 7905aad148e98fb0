package dev.millrace.client.transport;

import dev.millrace.records.WindowFrames;
import dev.millrace.records.wire.Bytes;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Holds a reply's bytes until they make whole lines. A {@linkplain WindowFrames frame} counts as a line. */
final class LineBuffer {
    private static final int USUAL_CAPACITY = 1 << 12;
    private static final int MOST_KEPT_CAPACITY = 1 << 20;

    private static final int SMALL_RUNS_TO_SHRINK = 50;

    private int smallRuns;
    private byte[] array = new byte[USUAL_CAPACITY];
    private int size;
    private int wholeLinesSize;

    /** The unfinished line has no end before this. */
    private int searchedSize;

    void append(ByteBuf content) {
        int start = size;
        size = Math.addExact(size, content.readableBytes());
        if (size > array.length) {
            array = Arrays.copyOf(array, Math.max(size, 2 * array.length));
        }
        content.getBytes(content.readerIndex(), array, start, size - start);
        for (int end = endOfNext(); end <= size; end = endOfNext()) {
            wholeLinesSize = searchedSize = end;
        }
    }

    /** Beyond the bytes so far if the line is not whole. */
    private int endOfNext() {
        if (wholeLinesSize < size && WindowFrames.isKind(array[wholeLinesSize])) {
            return size - wholeLinesSize < WindowFrames.HEADER_BYTES
                    ? size + 1
                    : wholeLinesSize + WindowFrames.lengthAt(array, wholeLinesSize);
        }
        while (searchedSize < size && array[searchedSize] != '\n') {
            searchedSize++;
        }
        return searchedSize + 1;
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
        searchedSize -= wholeLinesSize;
        // A feed of large windows keeps its room for as long as they keep coming.
        smallRuns = wholeLinesSize > array.length / 4 ? 0 : smallRuns + 1;
        byte[] kept = array.length > MOST_KEPT_CAPACITY && smallRuns > SMALL_RUNS_TO_SHRINK
                ? new byte[size + USUAL_CAPACITY]
                : array;
        System.arraycopy(array, wholeLinesSize, kept, 0, size);
        array = kept;
        wholeLinesSize = 0;
    }
}
