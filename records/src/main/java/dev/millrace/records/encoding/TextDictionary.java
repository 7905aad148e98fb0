package dev.millrace.records.encoding;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** The distinct texts of one column of the chunk being written, numbered in order of first use. */
final class TextDictionary {
    /** Unknown to senders, so that they cannot choose texts that collide. It has no effect on what is written. */
    private static final long SECRET = new SplittableRandom().nextLong();

    private static final int FIRST_CAPACITY = 8;

    /** The texts as they are written, each after its length. */
    private final ByteWriter entries = new ByteWriter(0);

    /** Spares a string that comes again from being checked and encoded again. */
    private final Map<String, Integer> codesOfStrings = new HashMap<>();

    /** By code. */
    private int[] ends = new int[FIRST_CAPACITY];

    private int[] lengths = new int[FIRST_CAPACITY];
    private int[] hashes = new int[FIRST_CAPACITY];

    /** Open addressing, at most half full. Each holds a code plus one. */
    private int[] slots = new int[2 * FIRST_CAPACITY];

    private int count;

    int codeOf(String text) {
        Integer code = codesOfStrings.get(text);
        if (code == null) {
            checkSurrogates(text);
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            code = codeOf(bytes, 0, bytes.length);
            codesOfStrings.put(text, code);
        }
        return code;
    }

    /** The bytes must be UTF-8. */
    int codeOf(byte[] text, int from, int to) {
        int hash = hashOf(SECRET, text, from, to);
        byte[] known = entries.view().array();
        int mask = slots.length - 1;
        for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            int code = slots[slot] - 1;
            if (hashes[code] == hash && Arrays.equals(known, ends[code] - lengths[code], ends[code], text, from, to)) {
                return code;
            }
        }
        if (count == ends.length) {
            ends = Arrays.copyOf(ends, 4 * count);
            lengths = Arrays.copyOf(lengths, 4 * count);
            hashes = Arrays.copyOf(hashes, 4 * count);
            slots = new int[2 * ends.length];
            placeAll();
        }
        ends[count] =
                entries.putUnsigned(to - from).putRaw(text, from, to - from).size();
        lengths[count] = to - from;
        hashes[count] = hash;
        place(count);
        return count++;
    }

    static int hashOf(long seed, byte[] text, int from, int to) {
        long hash = seed + to - from;
        for (int at = from; at < to; at += Long.BYTES) {
            // The last word overlaps the one before it, so that it too is a single load.
            long mixed = hash ^ Words.at(text, Math.max(from, Math.min(at, to - Long.BYTES)), to);
            hash = mixed * 0x9E3779B97F4A7C15L ^ Math.multiplyHigh(mixed, 0x9E3779B97F4A7C15L);
        }
        return Long.hashCode(hash);
    }

    private void placeAll() {
        for (int code = 0; code < count; code++) {
            place(code);
        }
    }

    private void place(int code) {
        int slot = hashes[code] & (slots.length - 1);
        while (slots[slot] != 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = code + 1;
    }

    /** Encoding would silently turn half of a surrogate pair into a question mark. */
    private static void checkSurrogates(String text) {
        int index = 0;
        while (index < text.length()) {
            int codePoint = text.codePointAt(index);
            if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
                throw new MillraceException(ErrorCode.BAD_RECORD, "the text has half of a surrogate pair");
            }
            index += Character.charCount(codePoint);
        }
    }

    void forgetEntriesNotIn(long[] usedCodes, int usedCount) {
        int kept = (int) Arrays.stream(usedCodes, 0, usedCount).max().orElse(-1) + 1;
        if (kept < count) {
            keepFirst(kept);
        }
    }

    /** Writes the dictionary and starts afresh. */
    void flush(ByteWriter out) {
        out.putUnsigned(count).putBytes(entries.view());
        keepFirst(0);
    }

    private void keepFirst(int kept) {
        count = kept;
        entries.truncate(kept == 0 ? 0 : ends[kept - 1]);
        codesOfStrings.clear();
        Arrays.fill(slots, 0);
        placeAll();
    }
}
