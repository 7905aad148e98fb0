package dev.millrace.cli.local;

import java.lang.management.MemoryUsage;

/**
 * Keeps the collector's pauses away from the end of a second. Most windows close then, and make so much garbage that a pause is likeliest
 * just where it delays them all. So one that would come there is brought forward. See journal/the-end-of-a-second.md.
 */
final class EndOfSecond {
    /** Large partials go ahead in this time, and a pause needs some of it too. */
    static final long BEGINS_BEFORE_MS = 130;

    static final long LASTS_AFTER_MS = 70;

    /** G1 counts a reserve of 5% as room, and tells what is used only in whole regions. */
    private static final int PART_THAT_IS_NO_ROOM = 12;

    private long usualBytes;

    /** A node that fills half of its eden in this time would spend too much on garbage of its own making, and on more pauses. */
    boolean needsCollection(MemoryUsage eden) {
        long room = eden.getCommitted() - eden.getCommitted() / PART_THAT_IS_NO_ROOM - eden.getUsed();
        return room < usualBytes && usualBytes <= eden.getCommitted() / 2;
    }

    /** With what the eden held at its beginning and at its end, which is less if it was collected meanwhile. */
    void onPassed(long usedBefore, long usedAfter) {
        usualBytes = Math.max(usedAfter - usedBefore, usualBytes - usualBytes / 16);
    }
}
