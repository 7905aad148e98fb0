package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.records.ColumnVector;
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
    private static final int USUAL_BYTES = 48;
    private static final int OWN_BYTES = 24 * RUN + 8 * RECENT;

    private final GroupRecords records = new GroupRecords(NO_STATES);

    /** Rows that have the same text often have the same object. */
    private final String[] recentTexts = new String[RECENT];

    private final int[] recentNumbers = new int[RECENT];

    /** The rows that wait to be looked up, with their keys. */
    private final int[] waiting = new int[RUN];

    private final int[] keyStarts = new int[RUN + 1];
    private final long[] probes = new long[RUN];
    private final long[] guesses = new long[RUN];
    private final byte[] shortKey = new byte[Long.BYTES];

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    public long retainedBytes() {
        return OWN_BYTES + records.retainedBytes();
    }

    /** Sets {@code numbers[row]} for each of these rows that is not NULL. They never fall. */
    public void number(ColumnVector values, int[] rows, int count, long[] numbers) {
        ByteWriter keys = new ByteWriter(0);
        int waitingCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (values.isNull(row) || (i > 0 && row == rows[i - 1])) {
                continue;
            }
            String text = values.texts[row];
            int place = placeOf(text);
            if (isSameObject(recentTexts[place], text)) {
                numbers[row] = recentNumbers[place];
                continue;
            }
            GroupKeys.putText(text, keys);
            waiting[waitingCount++] = row;
            keyStarts[waitingCount] = keys.size();
            // The first few go alone, since later rows may then find them among the recent.
            if (waitingCount == RUN || keys.size() > RUN_BYTES || records.size() <= RECENT) {
                lookUp(values.texts, keys, waitingCount, numbers);
                waitingCount = 0;
            }
        }
        lookUp(values.texts, keys, waitingCount, numbers);
    }

    public void write(int number, ByteWriter out) {
        Bytes key = records.key(number, shortKey);
        out.putRaw(key);
        if (key.array() == shortKey) {
            // A short key has lost the zero that ends it.
            out.putByte(0);
        }
    }

    /** Reads what {@link #write} will need, and returns something of it. */
    public long warm(int number) {
        return records.warmKey(records.codeOf(number), USUAL_BYTES);
    }

    public void clear() {
        records.clearKeys();
        Arrays.fill(recentTexts, null);
    }

    private void lookUp(String[] texts, ByteWriter keys, int count, long[] numbers) {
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
            int place = placeOf(texts[waiting[i]]);
            recentTexts[place] = texts[waiting[i]];
            recentNumbers[place] = number;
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
