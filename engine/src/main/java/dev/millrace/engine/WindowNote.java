package dev.millrace.engine;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;

/**
 * What a window's place in a {@link ResultBlock} and its query's size do not say about it. Few windows need one, so it
 * stands in front of their rows, behind a tag that no value has.
 *
 * <pre>tag | end | end - start | 0 for no mark, 1 for a mark, or 2 for a weak one</pre>
 *
 * @param gap whether the window has a mark
 * @param isWeak whether no stall or loss lies in the window itself, so that its mark holds back no alarm that reads it
 */
public record WindowNote(long start, long end, boolean gap, boolean isWeak) {
    private static final int TAG = 0x7F;
    private static final int WEAK = 2;

    public WindowNote(long start, long end, boolean gap) {
        this(start, end, gap, false);
    }

    public static boolean startsAt(Bytes rows, int place) {
        return rows.array()[rows.offset() + place] == TAG;
    }

    public static WindowNote read(ByteReader in) {
        in.getByte();
        long end = in.getUnsigned();
        long start = end - in.getUnsigned();
        int mark = in.getByte();
        return new WindowNote(start, end, mark != 0, mark == WEAK);
    }

    public void write(ByteWriter out) {
        out.putByte(TAG).putUnsigned(end).putUnsigned(end - start).putByte(isWeak ? WEAK : gap ? 1 : 0);
    }
}
