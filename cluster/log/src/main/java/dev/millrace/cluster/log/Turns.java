package dev.millrace.cluster.log;

import dev.millrace.cluster.view.Patience;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * Which producers may be taking several nodes in turn, as behind a balancer. Only numbers that all come to this node prove that one does not.
 * One that chooses its nodes itself also goes round a silent one, so its turns do not count.
 */
final class Turns {
    private static final class Numbers {
        long highest;
        long heardAtMs;

        /** How many it has lately skipped that have not come since, and until when those count. */
        long missing;

        long missedUntilMs;
        long missedSinceMs;
        boolean choosesNodes;

        Numbers(long first, long nowMs) {
            highest = first;
            heardAtMs = nowMs;
        }
    }

    private final int most;

    /** By the hashes of their ids, the least recent first. */
    private final Long2ObjectLinkedOpenHashMap<Numbers> producers = new Long2ObjectLinkedOpenHashMap<>();

    Turns(int most) {
        this.most = most;
    }

    /** For each request that is named in reports, for any stream. */
    void note(long producer, long sequence, long nowMs) {
        Numbers known = numbersOf(producer, sequence, nowMs);
        long step = sequence - known.highest;
        if (step > 1) {
            known.missedSinceMs = known.missing == 0 ? nowMs : known.missedSinceMs;
            known.missing += Math.min(step - 1, Integer.MAX_VALUE);
            known.missedUntilMs = nowMs + Math.max(Patience.SERVES_FOR_MS, 2 * (nowMs - known.heardAtMs));
        } else if (nowMs > known.missedUntilMs) {
            known.missing = 0;
        } else if (step < 0 && known.missing > 0) {
            known.missing--;
        }
        known.highest = Math.max(known.highest, sequence);
        known.heardAtMs = nowMs;
    }

    void noteChooser(long producer, long sequence, long nowMs) {
        numbersOf(producer, sequence, nowMs).choosesNodes = true;
    }

    boolean areTakenBy(long producer) {
        Numbers known = producers.get(producer);
        return known != null && known.missing > 0 && !known.choosesNodes;
    }

    /** The same, but not for requests that have only just passed each other. */
    boolean areLastinglyTakenBy(long producer, long nowMs) {
        return areTakenBy(producer) && nowMs - producers.get(producer).missedSinceMs > Patience.MOST_MS;
    }

    private Numbers numbersOf(long producer, long sequence, long nowMs) {
        Numbers known = producers.getAndMoveToLast(producer);
        if (known == null) {
            if (producers.size() == most) {
                producers.removeFirst();
            }
            known = new Numbers(sequence, nowMs);
            producers.put(producer, known);
        }
        return known;
    }
}
