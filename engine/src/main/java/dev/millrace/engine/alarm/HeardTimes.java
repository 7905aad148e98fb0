package dev.millrace.engine.alarm;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * When each key was last heard, by its code. The table is our own because a library's keeps keys and values apart, and cannot be
 * asked to fetch a slot without branching on it, so the cache misses of millions of keys would come one after another.
 */
final class HeardTimes {
    static final long UNKNOWN = Long.MIN_VALUE;

    interface Visitor {
        void visit(long code, long time);
    }

    /** Pairs of a code and its time, with linear probing. A free slot's time is {@link #UNKNOWN}. */
    private long[] pairs = freeSlots(2);

    private int size;

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    int size() {
        return size;
    }

    long retainedBytes() {
        return (long) Long.BYTES * pairs.length;
    }

    /** Fetches the slots where these lookups will start. */
    void warm(long[] codes, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += pairs[homeOf(codes[i]) + 1];
        }
        warmed = sum;
    }

    long get(long code) {
        return pairs[find(code) + 1];
    }

    /** Returns the time that it had. */
    long put(long code, long time) {
        int slot = find(code);
        long before = pairs[slot + 1];
        pairs[slot] = code;
        pairs[slot + 1] = time;
        if (before == UNKNOWN) {
            makeRoomFor(++size);
        }
        return before;
    }

    /** Returns the time that it had. */
    long remove(long code) {
        int free = find(code);
        long before = pairs[free + 1];
        if (before == UNKNOWN) {
            return UNKNOWN;
        }
        int mask = pairs.length - 1;
        for (int slot = next(free); pairs[slot + 1] != UNKNOWN; slot = next(slot)) {
            // A key moves back into the hole if that lies on its way from home.
            if (((slot - homeOf(pairs[slot])) & mask) >= ((slot - free) & mask)) {
                System.arraycopy(pairs, slot, pairs, free, 2);
                free = slot;
            }
        }
        pairs[free + 1] = UNKNOWN;
        size--;
        return before;
    }

    void forEach(Visitor visitor) {
        visit(pairs, visitor);
    }

    /** Keeps the table at most three quarters full. */
    void makeRoomFor(int keys) {
        if (8L * keys > 3L * pairs.length) {
            long[] old = pairs;
            pairs = freeSlots(HashCommon.arraySize(keys, 0.75f));
            size = 0;
            visit(old, this::put);
        }
    }

    private int find(long code) {
        int slot = homeOf(code);
        while (pairs[slot] != code && pairs[slot + 1] != UNKNOWN) {
            slot = next(slot);
        }
        return slot;
    }

    private int homeOf(long code) {
        return (int) HashCommon.murmurHash3(code) & (pairs.length - 2);
    }

    private int next(int slot) {
        return (slot + 2) & (pairs.length - 1);
    }

    private static void visit(long[] pairs, Visitor visitor) {
        for (int slot = 0; slot < pairs.length; slot += 2) {
            if (pairs[slot + 1] != UNKNOWN) {
                visitor.visit(pairs[slot], pairs[slot + 1]);
            }
        }
    }

    private static long[] freeSlots(int count) {
        long[] pairs = new long[2 * count];
        Arrays.fill(pairs, UNKNOWN);
        return pairs;
    }
}
