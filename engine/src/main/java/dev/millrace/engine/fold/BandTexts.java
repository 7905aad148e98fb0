package dev.millrace.engine.fold;

import dev.millrace.records.ColumnVector;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Numbers the texts that one template's {@link Band}s ask for, so that each is a range of one value. No number is given twice, since an open
 * partial may keep the plan of a fold that has gone.
 */
final class BandTexts {
    private static final long UNASKED = 0;

    private static final class Entry {
        final long number;
        int uses;

        Entry(long number) {
            this.number = number;
        }
    }

    /** Only looked up. */
    private final Map<String, Entry> entries = new HashMap<>();

    private long lastNumber = UNASKED;

    long acquire(String text) {
        Entry entry = entries.computeIfAbsent(text, absent -> new Entry(++lastNumber));
        entry.uses++;
        return entry.number;
    }

    void release(String text) {
        if (--Objects.requireNonNull(entries.get(text)).uses == 0) {
            entries.remove(text);
        }
    }

    /** Sets the place of each {@code rows[i]} in the scratch array, and returns that. */
    long[] numbersOf(ColumnVector texts, int[] rows, int count, long[] scratch) {
        for (int i = 0; i < count; i++) {
            Entry entry = texts.isNull(rows[i]) ? null : entries.get(texts.texts[rows[i]]);
            scratch[rows[i]] = entry == null ? UNASKED : entry.number;
        }
        return scratch;
    }
}
