package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.encoding.TextPool;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers texts in order of first sight, and keeps each as {@link GroupKeys} encodes it. They lie in one array, so a large set of them costs
 * the collector nothing, and the cache misses of a block's lookups overlap.
 */
public final class TextNumbers {
    private static final CellLayout NO_STATES = new CellLayout(List.of());
    private static final int RUN = 128;
    private static final int RUN_BYTES = 1 << 14;
    private static final int RECENT = 256;
    private static final int FEWEST_TAGGED = 32;
    private static final int MOST_TAG_WORDS = 1 << 15;
    private static final int USUAL_BYTES = 48;
    private static final int OWN_BYTES = 24 * RUN + 8 * RECENT;

    private final GroupRecords records = new GroupRecords(NO_STATES);

    /** Rows that have the same text often have the same object. */
    private final String[] recentTexts = new String[RECENT];

    private final int[] recentNumbers = new int[RECENT];

    /** Texts that have a {@linkplain TextPool tag} are known by that instead: for each place, a tag and its number. */
    private long[] tagged = new long[2];

    /** The rows that wait to be looked up, with their keys. */
    private final int[] waiting = new int[RUN];

    private final int[] keyStarts = new int[RUN + 1];
    private final long[] probes = new long[RUN];
    private final long[] guesses = new long[RUN];
    private final byte[] shortKey = new byte[Long.BYTES];

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    public long retainedBytes() {
        return OWN_BYTES + records.retainedBytes() + (long) Long.BYTES * tagged.length;
    }

    /** Sets {@code numbers[row]} for each of these rows that is not NULL. */
    public void number(ColumnVector values, int[] rows, int count, long[] numbers) {
        int tagWords = Math.min(MOST_TAG_WORDS, 32 * Integer.highestOneBit(records.size() | FEWEST_TAGGED));
        if (values.tags.length > 0 && tagged.length < tagWords) {
            tagged = new long[tagWords];
        }
        if (values.tags.length > 0 && recallAll(values, rows, count, numbers)) {
            return;
        }
        ByteWriter keys = new ByteWriter(0);
        int waitingCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (values.isNull(row) || (i > 0 && row == rows[i - 1])) {
                continue;
            }
            numbers[row] = recall(values, row);
            if (numbers[row] >= 0) {
                continue;
            }
            GroupKeys.putText(values.texts[row], keys);
            waiting[waitingCount++] = row;
            keyStarts[waitingCount] = keys.size();
            // The first few go alone, since later rows may then find them among the recent.
            if (waitingCount == RUN || keys.size() > RUN_BYTES || records.size() <= RECENT) {
                lookUp(values, keys, waitingCount, numbers);
                waitingCount = 0;
            }
        }
        lookUp(values, keys, waitingCount, numbers);
    }

    public void write(int number, ByteWriter out) {
        Bytes key = records.key(number, shortKey);
        out.putRaw(key);
        if (key.array() == shortKey) {
            // A short key has lost the zero that ends it.
            out.putByte(0);
        }
    }

    /** How many bytes {@link #write} writes. */
    public int lengthOf(int number) {
        Bytes key = records.key(number, shortKey);
        return key.length() + (key.array() == shortKey ? 1 : 0);
    }

    /** Lets go of the rows' own strings. The numbers stay. */
    public void forgetStrings() {
        Arrays.fill(recentTexts, null);
    }

    /** Reads what {@link #write} will need, and returns something of it. */
    public long warm(int number) {
        return records.warmKey(records.codeOf(number), USUAL_BYTES);
    }

    public void clear() {
        records.clearKeys();
        forgetStrings();
        Arrays.fill(tagged, TextPool.NO_TAG);
    }

    /** Returns whether every text was known by its tag. */
    private boolean recallAll(ColumnVector values, int[] rows, int count, long[] numbers) {
        long[] tags = values.tags;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            int at = wordOf(tags[row]);
            if ((tagged[at] != tags[row] || tags[row] == TextPool.NO_TAG) && !values.isNull(row)) {
                return false;
            }
            numbers[row] = tagged[at + 1];
        }
        return true;
    }

    /** Its number if it is among the recent, and otherwise -1. */
    private long recall(ColumnVector values, int row) {
        if (values.tags.length > 0 && values.tags[row] != TextPool.NO_TAG) {
            int at = wordOf(values.tags[row]);
            return tagged[at] == values.tags[row] ? tagged[at + 1] : -1;
        }
        int place = placeOf(values.texts[row]);
        return isSameObject(recentTexts[place], values.texts[row]) ? recentNumbers[place] : -1;
    }

    private void remember(ColumnVector values, int row, int number) {
        if (values.tags.length > 0 && values.tags[row] != TextPool.NO_TAG) {
            tagged[wordOf(values.tags[row])] = values.tags[row];
            tagged[wordOf(values.tags[row]) + 1] = number;
        } else {
            recentTexts[placeOf(values.texts[row])] = values.texts[row];
            recentNumbers[placeOf(values.texts[row])] = number;
        }
    }

    private int wordOf(long tag) {
        return (2 * TextPool.placeOf(tag)) & (tagged.length - 1);
    }

    private void lookUp(ColumnVector values, ByteWriter keys, int count, long[] numbers) {
        byte[] bytes = keys.view().array();
        for (int i = 0; i < count; i++) {
            probes[i] = GroupRecords.probeOf(bytes, keyStarts[i], keyStarts[i + 1] - keyStarts[i]);
        }
        if (records.size() > RECENT) {
            for (int i = 0; i < count; i++) {
                guesses[i] = Math.max(0, records.guess(probes[i]));
            }
            for (int i = 0; i < count; i++) {
                guesses[i] = records.codeOf((int) guesses[i]);
            }
            for (int i = 0; i < count; i++) {
                warmed += records.warmKey(guesses[i], keyStarts[i + 1] - keyStarts[i]);
            }
        }
        for (int i = 0; i < count; i++) {
            int number = records.find(probes[i], bytes, keyStarts[i], keyStarts[i + 1] - keyStarts[i]);
            numbers[waiting[i]] = number;
            remember(values, waiting[i], number);
        }
        keys.truncate(0);
    }

    /** Texts of one kind most often differ at their ends. */
    private static int placeOf(String text) {
        int length = text.length();
        return length < 2
                ? length
                : (length + 7 * text.charAt(length - 1) + 71 * text.charAt(length - 2) + 31 * text.charAt(length / 3))
                        % RECENT;
    }

    @SuppressWarnings("ReferenceEquality") // Comparing their characters is what it saves.
    private static boolean isSameObject(@Nullable String one, String other) {
        return one == other;
    }
}
