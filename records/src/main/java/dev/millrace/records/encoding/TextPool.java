package dev.millrace.records.encoding;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Recently decoded texts. One that comes again has the same <em>tag</em>, by which what follows from it can be remembered across blocks. No
 * tag is ever given to two texts. It holds no strings, which the collector would have to track and copy. For one thread.
 */
public final class TextPool {
    /** That of a text which is not in the pool. All others are positive. */
    public static final long NO_TAG = 0;

    private static final int PLACE_BITS = 17;
    private static final int LONGEST_TEXT = 256;
    private static final int LENGTH_BITS = 9;
    private static final int FEWEST_PLACES = 16;
    private static final int RING_BYTES_FOR_A_PLACE = 64;

    /** With what others remember about its text. */
    private static final int BYTES_FOR_A_PLACE = 128;

    private static final int RUN = 64;

    /** It is fixed, since collisions make the pool grow, and its size decides when folds wait. Texts that collide cost no more than new ones. */
    private static final long SEED = 0x2545F4914F6CDD1DL;

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    private final int[] starts = new int[RUN];
    private final int[] ends = new int[RUN];
    private final int[] places = new int[RUN];

    /** For each place: a tag; how many bytes had gone into the ring before its text, above that text's length. */
    private long[] words = {};

    /** The texts' bytes. New ones overwrite the oldest. */
    private byte[] ring = {};

    private long written;
    private long tagsGiven;
    private long tagsAtGrowth;
    private int mostPlaces = 1 << PLACE_BITS;

    /** Different tags of texts that are in the pool together have different places, all small while the pool is. */
    public static int placeOf(long tag) {
        return (int) tag & ((1 << PLACE_BITS) - 1);
    }

    /** It grows no further than about this. */
    public void limitTo(long bytes) {
        mostPlaces = (int) Math.min(1 << PLACE_BITS, bytes / BYTES_FOR_A_PLACE);
    }

    public long retainedBytes() {
        return (long) Long.BYTES * words.length + ring.length;
    }

    /** Reads as many texts as the two arrays have room for. */
    void decode(ByteReader in, String[] intoTexts, long[] intoTags) {
        if (placeCount() == 0 || (tagsGiven - tagsAtGrowth > placeCount() / 2 && 2 * placeCount() <= mostPlaces)) {
            grow();
        }
        for (int first = 0; first < intoTexts.length; first += RUN) {
            int count = Math.min(RUN, intoTexts.length - first);
            byte[] array = locate(in, count);
            fetch(count);
            for (int i = 0; i < count; i++) {
                int length = ends[i] - starts[i];
                intoTexts[first + i] = new String(array, starts[i], length, StandardCharsets.UTF_8);
                intoTags[first + i] = length > LONGEST_TEXT ? NO_TAG : tagOf(places[i], array, starts[i], length);
            }
        }
    }

    /** Finds where a run of texts lie in the array that it returns, and their places in the pool. */
    private byte[] locate(ByteReader in, int count) {
        byte[] array = ring;
        for (int i = 0; i < count; i++) {
            Bytes text = in.getBytes();
            array = text.array();
            starts[i] = text.offset();
            ends[i] = text.offset() + text.length();
            places[i] = TextDictionary.hashOf(SEED, array, starts[i], Math.min(ends[i], starts[i] + LONGEST_TEXT))
                    & (placeCount() - 1);
        }
        return array;
    }

    /** In a loop of their own, the cache misses overlap. */
    private void fetch(int count) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            long position = words[2 * places[i] + 1] >>> LENGTH_BITS;
            read += ring[offsetOf(position)] + ring[offsetOf(position + ends[i] - starts[i])];
        }
        warmed = read;
    }

    private long tagOf(int place, byte[] array, int from, int length) {
        long position = words[2 * place + 1] >>> LENGTH_BITS;
        int at = offsetOf(position);
        boolean isKnown = words[2 * place] != NO_TAG
                && words[2 * place + 1] == (position << LENGTH_BITS | length)
                && written - position <= ring.length
                && Arrays.equals(ring, at, at + length, array, from, from + length);
        if (!isKnown) {
            words[2 * place] = ++tagsGiven << PLACE_BITS | place;
        }
        // One that is in use moves up before it is overwritten.
        if (!isKnown || written - position > ring.length / 2) {
            written += offsetOf(written) + length > ring.length ? ring.length - offsetOf(written) : 0;
            System.arraycopy(array, from, ring, offsetOf(written), length);
            words[2 * place + 1] = written << LENGTH_BITS | length;
            written += length;
        }
        return words[2 * place];
    }

    private int offsetOf(long position) {
        return (int) position & (ring.length - 1);
    }

    private int placeCount() {
        return words.length / 2;
    }

    private void grow() {
        words = new long[2 * Math.max(FEWEST_PLACES, 2 * placeCount())];
        ring = new byte[RING_BYTES_FOR_A_PLACE * placeCount()];
        written = 0;
        tagsAtGrowth = tagsGiven;
    }
}
