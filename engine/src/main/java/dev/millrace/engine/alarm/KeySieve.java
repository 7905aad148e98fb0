package dev.millrace.engine.alarm;

import java.util.Collection;

/**
 * A bit for each key that an alarm keeps something for, so that a record of any other key is passed over with no lookup. Keys
 * may share a bit, and a bit outlasts its key until the sieve is made again.
 */
final class KeySieve {

    /** At least one for each key that has been added, so that few bits are set. */
    private long[] words = new long[1];

    private int added;

    boolean mayHold(int hash) {
        return (words[wordOf(hash)] & (1L << hash)) != 0;
    }

    /** The key is already among {@code all}. */
    void add(Key key, Collection<Key> all) {
        if (++added <= words.length) {
            set(key);
            return;
        }
        words = new long[4 * Integer.highestOneBit(all.size())];
        added = all.size();
        all.forEach(this::set);
    }

    private void set(Key key) {
        words[wordOf(key.hashCode())] |= 1L << key.hashCode();
    }

    private int wordOf(int hash) {
        return (hash >>> 6) & (words.length - 1);
    }
}
