package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.engine.aggregate.Tile;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.Arrays;

/**
 * Merges windowed bodies of partials into groups. A shard's groups are rarely in the cache. Where both the keys and the
 * groups are in order, it walks through them side by side. Otherwise it takes a run of keys through each short step of
 * a lookup in turn: the processor then waits for many at once, and not for each in a row.
 */
public final class BodyMerger {
    private static final int RUN = CellLayout.RUN;

    /** Walking pays while it passes at most about so many groups for each byte of the keys. */
    private static final int GROUPS_FOR_A_BYTE = 4;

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
        boolean dense = into.size() / GROUPS_FOR_A_BYTE <= allKeys.length();
        int cursor = 0;
        int begun = 0;
        into.sortIfWorthIt();
        while (keys.remaining() > 0) {
            int count = readKeys(keys, allKeys.array());
            boolean walkable = dense && into.size() > Tile.SLOTS && rises(count);
            if (walkable && into.isMostlySorted()) {
                cursor = walk(into, cursor, count);
            } else if (into.size() > Tile.SLOTS) {
                guess(into, count);
            } else {
                Arrays.fill(guesses, 0, count, GroupRecords.ABSENT);
            }
            for (int i = 0; i < count; i++) {
                boolean right = guesses[i] >= 0 && guessedCodes[i] == probes[i] && keyLengths[i] <= Long.BYTES;
                guesses[i] = right ? guesses[i] : into.find(probes[i], allKeys.array(), keyStarts[i], keyLengths[i]);
            }
            if (walkable) {
                into.noteWalkable(guesses, count);
            }
            begun += into.add(guesses, count, body);
        }
        return begun;
    }

    private int readKeys(ByteReader keys, byte[] array) {
        int count = 0;
        for (; count < RUN && keys.remaining() > 0; count++) {
            keyLengths[count] = keys.getCount();
            keyStarts[count] = keys.advance(keyLengths[count]);
            probes[count] = GroupRecords.probeOf(array, keyStarts[count], keyLengths[count]);
        }
        return count;
    }

    private boolean rises(int count) {
        for (int i = 1; i < count; i++) {
            if (Long.compareUnsigned(probes[i - 1], probes[i]) >= 0) {
                return false;
            }
        }
        return !GroupRecords.isLong(probes[count - 1]);
    }

    /** Guesses the first sorted group from the cursor on that is not below each key. Returns the cursor after that. */
    private int walk(Groups groups, int cursor, int count) {
        warmed = groups.warmRecords(cursor, 2 * count);
        int last = groups.sortedCount() - 1;
        int group = cursor;
        for (int i = 0; i < count; ) {
            long code = groups.codeOf(group);
            guesses[i] = group;
            guessedCodes[i] = code;
            // Whether a group is in the body is a toss-up, so the steps are arithmetic and not branches.
            long own = code ^ Long.MIN_VALUE;
            long wanted = probes[i] ^ Long.MIN_VALUE;
            i += group == last ? 1 : 1 + OrderedLongs.maskIfLess(own, wanted);
            group += group == last ? 0 : 1 + OrderedLongs.maskIfLess(wanted, own);
        }
        return group;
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
