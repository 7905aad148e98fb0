package dev.millrace.engine.group;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;

/**
 * Merges windowed bodies of partials into groups. A shard's groups are rarely in the cache, so it takes a run of them
 * through each short step in turn: the processor then waits for many at once, and not for each in a row.
 */
public final class BodyMerger {
    private static final int RUN = 128;

    private final long[] prefixes = new long[RUN];
    private final int[] keyStarts = new int[RUN];
    private final int[] keyLengths = new int[RUN];
    private final int[] guesses = new int[RUN];
    private final long[] guessedPrefixes = new long[RUN];

    /** Reads a body from just after its layout. Returns how many panes that began. */
    public int merge(ByteReader body, Groups into, Groups.Placement placement) {
        Bytes allKeys = body.getBytes();
        ByteReader keys = new ByteReader(allKeys);
        int begun = 0;
        while (keys.remaining() > 0) {
            int count = readKeys(keys);
            guess(into, count);
            for (int i = 0; i < count; i++) {
                boolean right = guesses[i] >= 0 && guessedPrefixes[i] == prefixes[i] && keyLengths[i] <= Long.BYTES;
                int group = right ? guesses[i] : into.find(prefixes[i], allKeys.array(), keyStarts[i], keyLengths[i]);
                begun += into.add(group, body, placement) ? 1 : 0;
            }
        }
        return begun;
    }

    private int readKeys(ByteReader keys) {
        int count = 0;
        for (; count < RUN && keys.remaining() > 0; count++) {
            Bytes key = keys.getBytes();
            prefixes[count] = GroupKeys.prefixOf(key);
            keyStarts[count] = key.offset();
            keyLengths[count] = key.length();
        }
        return count;
    }

    private void guess(Groups groups, int count) {
        for (int i = 0; i < count; i++) {
            guesses[i] = groups.guess(prefixes[i]);
        }
        for (int i = 0; i < count; i++) {
            guessedPrefixes[i] = groups.prefixOf(guesses[i] & ~(guesses[i] >> 31));
        }
    }
}
