package dev.millrace.engine;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/**
 * What a window's place in a {@link ResultBlock} and its query's size do not say about it. Few windows need one, so it
 * stands in front of their rows, behind a tag that no value has.
 *
 * <pre>tag | end | end - start | gap</pre>
 *
 * @param gap whether the log's clock stood still in a part of the window
 */
public record WindowNote(long start, long end, boolean gap) {
    private static final int TAG = 0x7F;

    public static boolean startsAt(Bytes rows, int place) {
        return rows.array()[rows.offset() + place] == TAG;
    }

    public static WindowNote read(ByteReader in) {
        in.getByte();
        long end = in.getUnsigned();
        return new WindowNote(end - in.getUnsigned(), end, in.getByte() != 0);
    }

    public void write(ByteWriter out) {
        out.putByte(TAG).putUnsigned(end).putUnsigned(end - start).putByte(gap ? 1 : 0);
    }
}
