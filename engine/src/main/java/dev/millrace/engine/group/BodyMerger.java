package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;

/**
 * Merges windowed bodies of partials into groups. A shard's groups are rarely in the cache, so it takes a run of keys through each short step
 * of a lookup in turn: the processor then waits for many at once, and not for each in a row.
 */
public final class BodyMerger {
    private static final int RUN = CellLayout.RUN;

    private final long[] probes = new long[RUN];
    private final int[] keyStarts = new int[RUN];
    private final int[] keyLengths = new int[RUN];
    private final int[] guesses = new int[RUN];
    private final long[] guessedCodes = new long[RUN];

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    /** Reads a body from just after its layout. Returns how many of its groups had no rows before. */
    public int merge(ByteReader body, Groups into) {
        Bytes allKeys = body.getBytes();
        ByteReader keys = new ByteReader(allKeys);
        int begun = 0;
        while (keys.remaining() > 0) {
            int count = readKeys(keys);
            boolean hasGuessed = into.size() > Tile.SLOTS;
            if (hasGuessed) {
                guess(into, count);
            }
            for (int i = 0; i < count; i++) {
                boolean right =
                        hasGuessed && guesses[i] >= 0 && guessedCodes[i] == probes[i] && keyLengths[i] <= Long.BYTES;
                guesses[i] = right ? guesses[i] : into.find(probes[i], allKeys.array(), keyStarts[i], keyLengths[i]);
            }
            begun += into.add(guesses, count, body);
        }
        return begun;
    }

    private int readKeys(ByteReader keys) {
        int count = 0;
        for (; count < RUN && keys.remaining() > 0; count++) {
            Bytes key = keys.getBytes();
            probes[count] = GroupRecords.probeOf(key.array(), key.offset(), key.length());
            keyStarts[count] = key.offset();
            keyLengths[count] = key.length();
        }
        return count;
    }

    private void guess(Groups groups, int count) {
        for (int i = 0; i < count; i++) {
            guesses[i] = groups.guess(probes[i]);
        }
        for (int i = 0; i < count; i++) {
            guessedCodes[i] = groups.codeOf(guesses[i] & ~(guesses[i] >> 31));
        }
        long read = 0;
        for (int i = 0; i < count; i++) {
            read += groups.warmKey(guessedCodes[i], keyLengths[i]);
        }
        warmed = read;
    }
}
