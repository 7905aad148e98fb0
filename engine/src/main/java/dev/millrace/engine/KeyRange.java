package dev.millrace.engine;

import dev.millrace.records.wire.Bytes;
import java.util.Arrays;

/**
 * A stretch of group keys, in the encoding whose unsigned bytes sort as a window's rows do. Any string of bytes is a bound.
 *
 * @param from the least key in it
 * @param until the least key after it, or no bytes if it has no end
 */
public record KeyRange(Bytes from, Bytes until) {
    public static final KeyRange ALL = new KeyRange(Bytes.EMPTY, Bytes.EMPTY);

    public static int compare(Bytes one, Bytes other) {
        return Arrays.compareUnsigned(
                one.array(),
                one.offset(),
                one.offset() + one.length(),
                other.array(),
                other.offset(),
                other.offset() + other.length());
    }

    public boolean contains(Bytes key) {
        return compare(from, key) <= 0 && (until.length() == 0 || compare(key, until) < 0);
    }
}
