package dev.millrace.records.encoding;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Recently decoded texts. One that comes again is the same string and has the same <em>tag</em>, by which what follows from it can be
 * remembered across blocks. No tag is ever given to two texts. For one thread.
 */
public final class TextPool {
    /** That of a text which is not in the pool. All others are positive. */
    public static final long NO_TAG = 0;

    private static final int PLACE_BITS = 15;
    private static final int LONGEST_TEXT = 256;
    private static final int FEWEST_PLACES = 16;

    /** What a place takes beside its text, and what it is expected to take in all. */
    private static final int PLACE_BYTES = 80;

    private static final int USUAL_BYTES = 256;

    private static final int RUN = 64;
    private static final byte[] NO_TEXT = new byte[1];

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    private final int[] starts = new int[RUN];
    private final int[] ends = new int[RUN];
    private final int[] places = new int[RUN];

    /** Each has a spare byte at its end, so that none is empty. */
    private byte[][] encoded = {};

    private String[] texts = {};
    private long[] tags = {};
    private long tagsGiven;
    private long tagsAtGrowth;
    private long textBytes;
    private int mostPlaces = 1 << PLACE_BITS;

    /** Different tags of texts that are in the pool together have different places, all small while the pool is. */
    public static int placeOf(long tag) {
        return (int) tag & ((1 << PLACE_BITS) - 1);
    }

    /** It grows no further than about this. */
    public void limitTo(long bytes) {
        mostPlaces = (int) Math.min(1 << PLACE_BITS, bytes / USUAL_BYTES);
    }

    public long retainedBytes() {
        return (long) tags.length * PLACE_BYTES + 2 * textBytes;
    }

    /** Reads as many texts as the two arrays have room for. */
    void decode(ByteReader in, String[] intoTexts, long[] intoTags) {
        if (tags.length == 0 || (tagsGiven - tagsAtGrowth > tags.length && 2 * tags.length <= mostPlaces)) {
            grow();
        }
        for (int first = 0; first < intoTexts.length; first += RUN) {
            int count = Math.min(RUN, intoTexts.length - first);
            byte[] array = locate(in, count);
            fetch(count);
            for (int i = 0; i < count; i++) {
                if (ends[i] - starts[i] > LONGEST_TEXT) {
                    intoTexts[first + i] = new String(array, starts[i], ends[i] - starts[i], StandardCharsets.UTF_8);
                    intoTags[first + i] = NO_TAG;
                } else {
                    keep(places[i], array, starts[i], ends[i]);
                    intoTexts[first + i] = texts[places[i]];
                    intoTags[first + i] = tags[places[i]];
                }
            }
        }
    }

    /** Finds where a run of texts lie in the array that it returns, and their places in the pool. */
    private byte[] locate(ByteReader in, int count) {
        byte[] array = NO_TEXT;
        for (int i = 0; i < count; i++) {
            Bytes text = in.getBytes();
            array = text.array();
            starts[i] = text.offset();
            ends[i] = text.offset() + text.length();
            places[i] = TextDictionary.hashOf(array, starts[i], Math.min(ends[i], starts[i] + LONGEST_TEXT))
                    & (tags.length - 1);
        }
        return array;
    }

    /** In loops of their own, the cache misses overlap. */
    private void fetch(int count) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += tags[places[i]] + (texts[places[i]] == null ? 0 : 1) + encoded[places[i]].length;
        }
        for (int i = 0; i < count; i++) {
            byte[] known = encoded[places[i]];
            read += known[known.length - 1] + known[known.length / 2];
        }
        warmed = read;
    }

    private void keep(int place, byte[] array, int from, int to) {
        byte[] known = encoded[place];
        if (!Arrays.equals(known, 0, known.length - 1, array, from, to) || tags[place] == NO_TAG) {
            if (known.length != to - from + 1 || tags[place] == NO_TAG) {
                textBytes += to - from + 1 - known.length;
                encoded[place] = new byte[to - from + 1];
            }
            System.arraycopy(array, from, encoded[place], 0, to - from);
            texts[place] = new String(array, from, to - from, StandardCharsets.UTF_8);
            tags[place] = ++tagsGiven << PLACE_BITS | place;
        }
    }

    private void grow() {
        tags = new long[Math.max(FEWEST_PLACES, 2 * tags.length)];
        texts = new String[tags.length];
        encoded = new byte[tags.length][];
        Arrays.fill(encoded, NO_TEXT);
        textBytes = 0;
        tagsAtGrowth = tagsGiven;
    }
}
