package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.runtime.Headway;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;

/**
 * A second holder of each batch, its <em>shadow</em>, folds it too, so that results need not wait for an entry node whose host has stalled.
 * It keeps each entry node's batches in partials of their own, and sends those as spares. These rules follow from the ticks alone, so the
 * two need not talk.
 */
public final class Shadows {
    /**
     * The entry node sends what it has of a whole second this long before the end, which leaves time for a stall. So the shadow folds only
     * the rest of it.
     */
    static final long TAIL_MS = 100;

    private Shadows() {}

    /**
     * The first other holder after the entry node on the ring, or the entry node if there is none. Copies go round a slow node, so that is
     * a prompt one, and it seldom changes.
     */
    public static int shadowOf(BatchRef ref) {
        int entry = ref.entryNode();
        int nearest = entry;
        for (int holder : ref.batch().holders()) {
            if (holder != entry && (nearest == entry || Integer.compareUnsigned(holder - entry, nearest - entry) < 0)) {
                nearest = holder;
            }
        }
        return nearest;
    }

    /** A node sends its bulk ahead only while it could be a shadow itself, since its peers are mostly as busy. */
    static boolean fitIn(Headway headway) {
        return headway.spareShare() >= 1;
    }

    /** When the tail of this instant's second begins, in a lane of seconds. */
    static long tailStart(Lane lane, long acceptedAt) {
        return lane.closingAfter(acceptedAt) - TAIL_MS;
    }

    /** What a shadow folds a batch for. */
    static Scope scopeAt(long acceptedAt) {
        int beforeTails = 0;
        for (Lane lane : Lane.OF_SECONDS) {
            beforeTails |= acceptedAt < tailStart(lane, acceptedAt) ? TickBatch.bitOf(lane) : 0;
        }
        return Scope.FOUNDING.in(~beforeTails);
    }
}
