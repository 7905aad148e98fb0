package dev.millrace.cli.local;

import java.util.stream.IntStream;

/**
 * Has the system give the process its first heap's pages at the start, so that no pause waits for them. Java's own option for that also
 * touches all that the heap later grows by, inside a pause. See journal/jvm-profiles.md.
 */
public final class FirstHeap {
    /** A system property, which goes with a first heap of which at least an eighth is young. */
    static final String IS_TOUCHED = "millrace.touchesHeap";

    private static final int ARRAYS = 4;

    private FirstHeap() {}

    /** Ordinary allocation soon touches the young eighth. */
    public static void touchIfAsked() {
        if (Boolean.getBoolean(IS_TOUCHED)) {
            fill(Runtime.getRuntime().totalMemory() * 7 / 8);
            System.gc();
        }
    }

    private static void fill(long bytes) {
        int each = (int) Math.min(bytes / ARRAYS, 1 << 30);
        var unused = IntStream.range(0, ARRAYS)
                .parallel()
                .mapToObj(index -> new byte[each])
                .toList();
    }
}
