package dev.millrace.engine;

import dev.millrace.engine.group.GroupKeys;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;

/**
 * A stretch of group keys, in the encoding whose unsigned bytes sort as a window's rows do. Any string of bytes is a bound,
 * unless it goes on past a query's own keys into the values that its fold keeps.
 *
 * @param from the least key in it
 * @param until the least key after it, or no bytes if it has no end
 */
public record KeyRange(Bytes from, Bytes until) {
    public static final KeyRange ALL = new KeyRange(Bytes.EMPTY, Bytes.EMPTY);

    public static int compare(Bytes one, Bytes other) {
        int order = comparePrefixes(one, other);
        return order != 0
                ? order
                : Arrays.compareUnsigned(
                        one.array(),
                        one.offset(),
                        one.offset() + one.length(),
                        other.array(),
                        other.offset(),
                        other.offset() + other.length());
    }

    public boolean isAll() {
        return isFirst() && until.length() == 0;
    }

    /** Whether no key comes before it. */
    public boolean isFirst() {
        return from.length() == 0;
    }

    /** The key may have lost the zeros at its end, as stored ones do. */
    public boolean contains(Bytes key) {
        return isAtOrAfter(key, from) && (until.length() == 0 || !isAtOrAfter(key, until));
    }

    private static boolean isAtOrAfter(Bytes key, Bytes bound) {
        int order = comparePrefixes(key, bound);
        return order != 0 ? order > 0 : compare(key, GroupKeys.withoutLastZeros(bound)) >= 0;
    }

    /** Settles most comparisons, in a fraction of the time that the library takes over so few bytes. */
    private static int comparePrefixes(Bytes one, Bytes other) {
        return Long.compareUnsigned(GroupKeys.prefixOf(one), GroupKeys.prefixOf(other));
    }
}
