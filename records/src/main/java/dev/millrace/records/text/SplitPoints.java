package dev.millrace.records.text;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Finds the lines of one stream in a body that are parts of one point. A line goes by where it starts. */
final class SplitPoints {
    static final int NONE = -1;

    /** The newest point of a series that has no stamp. */
    private record Unstamped(int lastLine, BitSet fields) {}

    private final Map<Long, Unstamped> unstamped = new HashMap<>();
    private final Map<Integer, Integer> nextLines = new HashMap<>();
    private final BitSet laterLines = new BitSet(0);

    /** A hash table of pairs: a stamped point, and one more than its last line. Every line passes through it, so nothing is boxed. */
    private long[] slots = new long[8];

    private int stampedCount;

    boolean isEmpty() {
        return nextLines.isEmpty();
    }

    /** @param point a hash of the series and the stamp */
    void noteStamped(int line, long point) {
        int slot = slotOf(point);
        if (slots[slot + 1] == 0) {
            stampedCount++;
        } else {
            link((int) slots[slot + 1] - 1, line);
        }
        slots[slot] = point;
        slots[slot + 1] = line + 1L;
        if (4 * stampedCount > slots.length) {
            long[] old = slots;
            slots = new long[2 * old.length];
            for (int at = 0; at < old.length; at += 2) {
                if (old[at + 1] != 0) {
                    System.arraycopy(old, at, slots, slotOf(old[at]), 2);
                }
            }
        }
    }

    /** With no stamp to go by, a line that gives a field again is the series' next reading. */
    void noteUnstamped(int line, long series, BitSet fields) {
        Unstamped before = unstamped.put(series, new Unstamped(line, fields));
        if (before != null && !before.fields().intersects(fields)) {
            fields.or(before.fields());
            link(before.lastLine(), line);
        }
    }

    /** For a line with no stamp that is a row by itself, and after which its series begins another. */
    void noteDeletion(long series) {
        unstamped.remove(series);
    }

    /** Whether an earlier line begins its point. */
    boolean isLater(int line) {
        return laterLines.get(line);
    }

    /** The next line of its point, or {@link #NONE}. */
    int after(int line) {
        return nextLines.getOrDefault(line, NONE);
    }

    private int slotOf(long point) {
        int mask = slots.length - 2;
        int slot = (int) point & mask;
        while (slots[slot + 1] != 0 && slots[slot] != point) {
            slot = (slot + 2) & mask;
        }
        return slot;
    }

    private void link(int before, int line) {
        nextLines.put(before, line);
        laterLines.set(line);
    }
}
