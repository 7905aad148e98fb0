package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.records.wire.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** One group's key and history. Groups sort as their rows must. */
public final class Group extends History implements Comparable<Group> {
    private static final VarHandle PREFIX = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** Stands for the bytes of a key that its prefix holds whole, which saves most groups an array. */
    private static final byte[] SHORT = {};

    private final long prefix;
    private final int keyLength;
    private final byte[] longKey;

    Group(Bytes key, CellLayout layout) {
        super(layout);
        prefix = GroupKeys.prefixOf(key);
        keyLength = key.length();
        longKey = isShort(key) ? SHORT : key.toArray();
    }

    static boolean isShort(Bytes key) {
        return key.length() <= Long.BYTES;
    }

    /** The key, as {@link GroupKeys} encodes it. It may be a view of {@code scratch}, which has eight bytes. */
    public Bytes key(byte[] scratch) {
        PREFIX.set(scratch, 0, prefix);
        return new Bytes(keyLength <= Long.BYTES ? scratch : longKey, 0, keyLength);
    }

    @Override
    public int compareTo(Group other) {
        return prefix != other.prefix
                ? Long.compareUnsigned(prefix, other.prefix)
                : Arrays.compareUnsigned(longKey, other.longKey);
    }
}
