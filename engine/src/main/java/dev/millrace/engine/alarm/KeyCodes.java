package dev.millrace.engine.alarm;

import dev.millrace.engine.group.GroupKeys;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A long for each key, so that millions of keys need no object each. A key of up to eight bytes, such as any id below
 * 2<sup>56</sup>, is its own code. Longer ones are numbered, behind a byte that starts no key.
 */
public final class KeyCodes {
    private static final long NUMBERED = 0xFFL << 56;

    /** Its two objects, and its slots in both maps. */
    private static final int BYTES_BESIDE_A_LONG_KEY = 90;

    /** Fewer keys than this stay in the processor's cache. */
    private static final int KEYS_WORTH_WARMING = 1 << 15;

    /** Opens the map's slots, only to have the cache fetch them. */
    @SuppressWarnings("serial") // It is never serialised.
    private static final class CodesByKey extends Object2LongOpenHashMap<Bytes> {
        /** About as many as a lookup compares. */
        private static final int SLOTS_WARMED = 2;

        CodesByKey() {
            super(0);
        }

        /** A lookup goes from slot to key to bytes. With a loop for each, the misses of many lookups overlap. */
        long warm(long[] hashes, int count) {
            long sum = 0;
            for (int i = 0; i < count; i++) {
                int slot = HashCommon.mix((int) hashes[i]) & mask;
                sum += value[slot] + (keyIn(slot) == null ? 0 : 1);
            }
            for (int i = 0; i < count * SLOTS_WARMED; i++) {
                Bytes held = keyIn(HashCommon.mix((int) hashes[i / SLOTS_WARMED]) + i % SLOTS_WARMED);
                sum += held == null ? 0 : held.length();
            }
            for (int i = 0; i < count * SLOTS_WARMED; i++) {
                Bytes held = keyIn(HashCommon.mix((int) hashes[i / SLOTS_WARMED]) + i % SLOTS_WARMED);
                sum += held == null ? 0 : held.array()[held.length() - 1];
            }
            return sum;
        }

        private @Nullable Bytes keyIn(int slot) {
            return (Bytes) ((Object[]) key)[slot & mask];
        }
    }

    private final CodesByKey codesOfLongKeys = new CodesByKey();
    private final Long2ObjectOpenHashMap<Bytes> longKeys = new Long2ObjectOpenHashMap<>(0);
    private final ByteBuffer shortKey = ByteBuffer.allocate(Long.BYTES);
    private long nextCode = NUMBERED;
    private long longKeyBytes;

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    public long retainedBytes() {
        return longKeyBytes + (long) BYTES_BESIDE_A_LONG_KEY * longKeys.size();
    }

    /** Fetches what looking up the block's keys will read. It overwrites the block's scratch space. */
    void warm(KeyFormat keys, Readings readings) {
        if (longKeys.size() >= KEYS_WORTH_WARMING) {
            for (int row = 0; row < readings.count(); row++) {
                readings.scratch[row] = keys.encode(readings.batch, row).hashCode();
            }
            warmed = codesOfLongKeys.warm(readings.scratch, readings.count());
        }
    }

    /** A long key keeps its code until it is {@linkplain #release released}. */
    public long codeOf(Bytes key) {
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
    public long find(Bytes key) {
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
    public Bytes bytesOf(long code) {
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
    public void write(long code, ByteWriter out) {
        int length = isNumbered(code) ? keyOf(code).length : Long.BYTES - Long.numberOfTrailingZeros(code) / Byte.SIZE;
        out.putUnsigned(length).putRaw(keyOf(code), 0, length);
    }

    public long read(ByteReader in) {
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
