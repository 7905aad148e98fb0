package dev.millrace.engine.group;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;

/**
 * Merges windowed bodies of partials into groups. A shard's groups are rarely in the cache, so it takes a run of them
 * through each step in turn: the processor then waits for many at once, and not for each in a row.
 */
public final class BodyMerger {
    private static final int RUN = 64;

    private final long[] prefixes = new long[RUN];
    private final int[] keyStarts = new int[RUN];
    private final int[] keyLengths = new int[RUN];
    private final int[] cells = new int[RUN];

    /**
     * Reads a body from just after its layout, and places its cells as {@link History#cellFor} does.
     *
     * @return how many panes that began
     */
    public int merge(ByteReader body, Groups into, long time, long paneStart) {
        Bytes allKeys = body.getBytes();
        ByteReader keys = new ByteReader(allKeys);
        Group[] groups = new Group[Math.min(RUN, allKeys.length())];
        int begun = 0;
        while (keys.remaining() > 0) {
            int count = readKeys(keys);
            for (int i = 0; i < count; i++) {
                groups[i] = into.get(prefixes[i], allKeys.array(), keyStarts[i], keyLengths[i]);
            }
            for (int i = 0; i < count; i++) {
                cells[i] = groups[i].wordsInUse();
            }
            for (int i = 0; i < count; i++) {
                int before = cells[i];
                cells[i] = groups[i].cellFor(time, paneStart);
                begun += groups[i].wordsInUse() > before ? 1 : 0;
            }
            for (int i = 0; i < count; i++) {
                into.layout().mergeWritten(body, groups[i], cells[i]);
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
}
