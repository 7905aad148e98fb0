package dev.millrace.engine.alarm;

import dev.millrace.engine.group.GroupKeys;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A long for each key, so that millions of keys need no object each. A key of up to eight bytes, such as any id below
 * 2<sup>56</sup>, is its own code. Longer ones are numbered, behind a byte that starts no key.
 */
final class KeyCodes {
    private static final long NUMBERED = 0xFFL << 56;

    /** Its two objects, and its slots in both maps. */
    private static final int BYTES_BESIDE_A_LONG_KEY = 90;

    private final Object2LongOpenHashMap<Bytes> codesOfLongKeys = new Object2LongOpenHashMap<>(0);
    private final Long2ObjectOpenHashMap<Bytes> longKeys = new Long2ObjectOpenHashMap<>(0);
    private final ByteBuffer shortKey = ByteBuffer.allocate(Long.BYTES);
    private long nextCode = NUMBERED;
    private long longKeyBytes;

    long retainedBytes() {
        return longKeyBytes + (long) BYTES_BESIDE_A_LONG_KEY * longKeys.size();
    }

    /** A long key keeps its code until it is {@linkplain #release released}. */
    long codeOf(Bytes key) {
        if (key.length() <= Long.BYTES) {
            return GroupKeys.prefixOf(key);
        }
        long code = codesOfLongKeys.getOrDefault(key, nextCode);
        if (code == nextCode) {
            Bytes kept = Bytes.of(key.toArray());
            codesOfLongKeys.put(kept, nextCode);
            longKeys.put(nextCode++, kept);
            longKeyBytes += kept.length();
        }
        return code;
    }

    /** As {@link #codeOf}, but a long key that has no code gets one that no key has. */
    long find(Bytes key) {
        return key.length() <= Long.BYTES ? GroupKeys.prefixOf(key) : codesOfLongKeys.getOrDefault(key, -1);
    }

    void release(long code) {
        if (isNumbered(code)) {
            Bytes key = longKeys.remove(code);
            codesOfLongKeys.removeLong(key);
            longKeyBytes -= key == null ? 0 : key.length();
        }
    }

    /** A short key is padded with zeros, and lasts until the next call. */
    byte[] keyOf(long code) {
        return isNumbered(code)
                ? longKeys.get(code).array()
                : shortKey.putLong(0, code).array();
    }

    /** The same, as {@link #codeOf} takes it. */
    Bytes bytesOf(long code) {
        return Bytes.of(keyOf(code));
    }

    /** Into the order of their keys. */
    void sort(LongArrayList codes) {
        if (!longKeys.isEmpty()) {
            LongArrays.quickSort(codes.elements(), 0, codes.size(), this::compare);
            return;
        }
        // Flipping the sign bit makes the signed order the unsigned one.
        codes.replaceAll((long code) -> code ^ Long.MIN_VALUE);
        Arrays.sort(codes.elements(), 0, codes.size());
        codes.replaceAll((long code) -> code ^ Long.MIN_VALUE);
    }

    /** Writes a key as briefly as its bytes allow, for {@link #read}. */
    void write(long code, ByteWriter out) {
        int length = isNumbered(code) ? keyOf(code).length : Long.BYTES - Long.numberOfTrailingZeros(code) / Byte.SIZE;
        out.putUnsigned(length).putRaw(keyOf(code), 0, length);
    }

    long read(ByteReader in) {
        return codeOf(in.getBytes());
    }

    private int compare(long one, long other) {
        return isNumbered(one) || isNumbered(other)
                ? Arrays.compareUnsigned(keyOf(one), keyOf(other))
                : Long.compareUnsigned(one, other);
    }

    private static boolean isNumbered(long code) {
        return (code & NUMBERED) == NUMBERED;
    }
}
