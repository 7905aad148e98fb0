package dev.millrace.records.encoding;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Recently decoded texts of one column. One that comes again has the same <em>tag</em>, by which what follows from it can be remembered across blocks. No
 * tag is ever given to two texts. It holds no strings, which the collector would have to track and copy. For one thread.
 *
 * <p>A text has a <em>bucket</em> of eight places. Once it would have to push another out, it is taken in only now and then. So where there are more
 * texts than places, a rare one seldom costs more than a look at one word.
 */
public final class TextPool {
    /** That of a text which is not in the pool. All others are positive. */
    public static final long NO_TAG = 0;

    private static final int PLACE_BITS = 17;
    static final int MOST_PLACES = 1 << PLACE_BITS;
    private static final int LONGEST_TEXT = 256;
    private static final int LENGTH_BITS = 9;
    private static final int FEWEST_PLACES = 16;
    private static final int RING_BYTES_FOR_A_PLACE = 64;

    private static final int RUN = 64;
    private static final int PLACES_IN_A_BUCKET = Long.BYTES;
    private static final long ONE_IN_EACH_BYTE = 0x0101010101010101L;

    /** One in so many of the texts that find no free place is taken in. */
    private static final int MISSES_FOR_AN_ADMISSION = 8;

    /** It is fixed, since collisions make the pool grow, and its size decides when folds wait. Texts that collide cost no more than new ones. */
    private static final long SEED = 0x2545F4914F6CDD1DL;

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    private final TextPools all;
    private final int[] starts = new int[RUN];
    private final int[] ends = new int[RUN];
    private final int[] hashes = new int[RUN];

    /** Where each probably is, or -1. */
    private final int[] places = new int[RUN];

    /** For each bucket, a byte for each place: 0 if it is free, and otherwise some bits of its text's hash. */
    private long[] marks = {};

    /** For each place: a tag; how many bytes had gone into the ring before its text, above that text's length. */
    private long[] words = {};

    /** The texts' bytes. New ones overwrite the oldest. */
    private byte[] ring = {};

    private long written;
    private long misses;
    private long missesAtGrowth;

    TextPool(TextPools all) {
        this.all = all;
    }

    /** Different tags of texts that are in the pool together have different places, all small while the pool is. */
    public static int placeOf(long tag) {
        return (int) tag & ((1 << PLACE_BITS) - 1);
    }

    private long retainedBytes() {
        return (long) Long.BYTES * words.length + ring.length;
    }

    /** Reads as many texts as the two arrays have room for. */
    void decode(ByteReader in, String[] intoTexts, long[] intoTags) {
        if (placeCount() == 0
                || (misses - missesAtGrowth > placeCount() / 2 && all.mayDouble(placeCount(), retainedBytes()))) {
            grow();
        }
        for (int first = 0; first < intoTexts.length; first += RUN) {
            int count = Math.min(RUN, intoTexts.length - first);
            byte[] array = locate(in, count);
            fetch(count);
            for (int i = 0; i < count; i++) {
                int length = ends[i] - starts[i];
                intoTexts[first + i] = new String(array, starts[i], length, StandardCharsets.UTF_8);
                intoTags[first + i] =
                        length > LONGEST_TEXT ? NO_TAG : tagOf(hashes[i], places[i], array, starts[i], length);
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
            hashes[i] = TextDictionary.hashOf(SEED, array, starts[i], Math.min(ends[i], starts[i] + LONGEST_TEXT));
        }
        return array;
    }

    /** In loops of their own, the cache misses overlap. */
    private void fetch(int count) {
        for (int i = 0; i < count; i++) {
            places[i] = placeWith(markOf(hashes[i]), hashes[i]);
        }
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += words[2 * Math.max(0, places[i]) + 1];
        }
        for (int i = 0; i < count; i++) {
            long position = words[2 * Math.max(0, places[i]) + 1] >>> LENGTH_BITS;
            read += ring[offsetOf(position)] + ring[offsetOf(position + ends[i] - starts[i])];
        }
        warmed = read;
    }

    private long tagOf(int hash, int place, byte[] array, int from, int length) {
        if (place >= 0 && holds(place, array, from, length)) {
            return words[2 * place];
        }
        int chosen = place < 0 ? placeWith(0, hash) : -1;
        int lot = (int) ((++misses * SEED) >>> (Integer.SIZE + 1));
        if ((chosen < 0 || written > ring.length) && lot % MISSES_FOR_AN_ADMISSION != 0) {
            return NO_TAG;
        } else if (chosen < 0) {
            chosen = place >= 0
                    ? place
                    : bucketOf(hash) * PLACES_IN_A_BUCKET + lot / MISSES_FOR_AN_ADMISSION % PLACES_IN_A_BUCKET;
        }
        int shift = chosen % PLACES_IN_A_BUCKET * Byte.SIZE;
        marks[bucketOf(hash)] = (marks[bucketOf(hash)] & ~(0xFFL << shift)) | (long) markOf(hash) << shift;
        written += offsetOf(written) + length > ring.length ? ring.length - offsetOf(written) : 0;
        System.arraycopy(array, from, ring, offsetOf(written), length);
        words[2 * chosen] = all.nextSerial() << PLACE_BITS | chosen;
        words[2 * chosen + 1] = written << LENGTH_BITS | length;
        written += length;
        return words[2 * chosen];
    }

    private boolean holds(int place, byte[] array, int from, int length) {
        long position = words[2 * place + 1] >>> LENGTH_BITS;
        int at = offsetOf(position);
        return words[2 * place + 1] == (position << LENGTH_BITS | length)
                && written - position <= ring.length
                && Arrays.equals(ring, at, at + length, array, from, from + length);
    }

    /** The first in the hash's bucket, or -1. */
    private int placeWith(int mark, int hash) {
        long differences = marks[bucketOf(hash)] ^ (mark * ONE_IN_EACH_BYTE);
        long zeros = (differences - ONE_IN_EACH_BYTE) & ~differences & (ONE_IN_EACH_BYTE << 7);
        int index = Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
        return (bucketOf(hash) * PLACES_IN_A_BUCKET + index) | -(index / PLACES_IN_A_BUCKET);
    }

    private int bucketOf(int hash) {
        return hash & (marks.length - 1);
    }

    private static int markOf(int hash) {
        return Math.max(1, hash >>> (Integer.SIZE - Byte.SIZE));
    }

    private int offsetOf(long position) {
        return (int) position & (ring.length - 1);
    }

    private int placeCount() {
        return words.length / 2;
    }

    private void grow() {
        all.onGrown(-placeCount(), -retainedBytes());
        words = new long[2 * Math.max(FEWEST_PLACES, 2 * placeCount())];
        ring = new byte[RING_BYTES_FOR_A_PLACE * placeCount()];
        written = 0;
        missesAtGrowth = misses;
        marks = new long[placeCount() / PLACES_IN_A_BUCKET];
        all.onGrown(placeCount(), retainedBytes());
    }
}
