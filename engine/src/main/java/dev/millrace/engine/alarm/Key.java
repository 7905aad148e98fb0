package dev.millrace.engine.alarm;

import dev.millrace.engine.group.GroupKeys;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The values of an alarm's key, as {@link GroupKeys} encodes them. Keys sort as a window's rows do. */
public final class Key implements Comparable<Key> {
    public final byte[] bytes;
    private final int hash;

    public Key(byte[] bytes) {
        this.bytes = bytes;
        hash = hashOf(Bytes.of(bytes));
    }

    public static int hashOf(Bytes key) {
        return (int) HashCommon.murmurHash3(
                key.length() <= Long.BYTES ? Long.reverseBytes(GroupKeys.prefixOf(key)) : key.checksum());
    }

    @Override
    public int compareTo(Key other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Key that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
