package dev.millrace.cluster.sequencer;

import dev.millrace.records.Limits;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/** The hashes of the lines without a timestamp that were taken so lately that their writers may still be retrying them. */
final class UnstampedPoints {
    /** Oldest first. */
    record Saved(long[] lines, long[] takenAt) {}

    /** In running time. */
    private final Long2LongLinkedOpenHashMap takenAt = new Long2LongLinkedOpenHashMap();

    boolean has(long line) {
        return takenAt.containsKey(line);
    }

    int room() {
        return Limits.UNSTAMPED_POINTS - takenAt.size();
    }

    void add(long line, long runningMs) {
        takenAt.putAndMoveToLast(line, runningMs);
    }

    void forgetOld(long runningMs) {
        while (!takenAt.isEmpty() && runningMs - takenAt.get(takenAt.firstLongKey()) > Limits.UNSTAMPED_POINTS_MS) {
            takenAt.removeFirstLong();
        }
    }

    Saved snapshot() {
        return new Saved(takenAt.keySet().toLongArray(), takenAt.values().toLongArray());
    }

    void restore(Saved saved) {
        takenAt.clear();
        for (int index = 0; index < saved.lines().length; index++) {
            takenAt.put(saved.lines()[index], saved.takenAt()[index]);
        }
    }
}
