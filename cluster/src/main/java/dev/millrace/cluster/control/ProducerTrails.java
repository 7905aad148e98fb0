package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.ProducerNumber;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * Until when each producer's requests were all getting through, by whichever node. One that goes on with no number missing has nothing
 * stuck in a silent node. Times are on the steady clock. Every voter keeps this, so that a new leader has it.
 */
final class ProducerTrails {
    static final long NEVER = Long.MIN_VALUE;

    /** One that has been forgotten is waited for. */
    private static final int MOST_KEPT = 16_384;
    /** Producers may skip numbers. A request that was really stuck for this long has been called a stall. */
    private static final long SKIPPED_AFTER_MS = 1000;

    private static final long LEAST_TURN_MS = 5000;
    /** Its next request is not missed before its usual pause is over. A longer pause is not relied on. */
    private static final long LONGEST_USUAL_PAUSE_MS = 80;

    private record Arrival(long atMs, boolean isOverheard) {
        static final Arrival NONE = new Arrival(NEVER, false);
    }

    private static final class Trail {
        /** The lowest number that has not come. */
        long next;
        /** A bit for each number from {@code next} on that has. */
        long ahead;

        long movedAtMs;
        Arrival whole = Arrival.NONE;
        /** The request before a hole may have been long on its way, and the missing one sent meanwhile. So a hole goes back to this. */
        Arrival wholeBefore = Arrival.NONE;

        long heardAtMs;
        long usualPauseMs;
        /** After this it has missed its turn, having paused for twice as long as it did before. */
        long dueByMs;

        Trail(long sequence, long nowMs) {
            next = sequence + 1;
            movedAtMs = heardAtMs = nowMs;
            dueByMs = nowMs + LEAST_TURN_MS;
        }

        void onRequest(long nowMs) {
            dueByMs = Math.max(dueByMs, nowMs + Math.max(LEAST_TURN_MS, 2 * (nowMs - heardAtMs)));
            usualPauseMs = Math.min(LONGEST_USUAL_PAUSE_MS, (7 * usualPauseMs + nowMs - heardAtMs) / 8);
            heardAtMs = nowMs;
        }

        void onNumber(long sequence, long nowMs, boolean isOverheard) {
            if (sequence == next) {
                for (ahead |= 1; (ahead & 1) != 0; ahead >>>= 1) {
                    next++;
                }
                movedAtMs = nowMs;
                if (ahead == 0) {
                    wholeBefore = whole;
                    whole = new Arrival(nowMs, isOverheard);
                }
            } else if (sequence > next && nowMs - movedAtMs > SKIPPED_AFTER_MS) {
                next = sequence + 1;
                ahead = 0;
                movedAtMs = nowMs;
            } else if (sequence > next && sequence - next < Long.SIZE) {
                ahead |= 1L << (sequence - next);
                whole = wholeBefore;
            }
        }
    }

    private final Clock clock;
    private final ClusterView view;
    /** The least recent first. */
    private final Long2ObjectLinkedOpenHashMap<Trail> trails = new Long2ObjectLinkedOpenHashMap<>();

    private long lastLeadersTickMs = NEVER;

    ProducerTrails(Clock clock, ClusterView view) {
        this.clock = clock;
        this.view = view;
    }

    /** It may be given the same one again. One that is overheard is in another leader's proposal. */
    void onSubmission(Envelope envelope, boolean isOverheard) {
        Submission inner = envelope.submission() instanceof Submission.StampedBatch stamped
                ? stamped.synced()
                : envelope.submission();
        if (inner instanceof Submission.SyncedBatch synced
                && !isDerived(synced.batch().streamId())) {
            long nowMs = clock.steadyMs();
            synced.batch().requests().forEach(request -> onRequest(request, nowMs, isOverheard));
        }
    }

    /** The last leader's last proposals are applied only once there is a new one, and say nothing of the time between. */
    void onNewLeader(long lastTickMs) {
        lastLeadersTickMs = lastTickMs;
    }

    /** Until when none of its requests can have been stuck anywhere, or {@link #NEVER}. */
    long clearThroughMs(long producer) {
        Trail trail = trails.get(producer);
        if (trail == null) {
            return NEVER;
        }
        Arrival whole = trail.whole;
        return (whole.isOverheard ? Math.min(whole.atMs, lastLeadersTickMs) : whole.atMs) + trail.usualPauseMs;
    }

    /** Whether it had missed its turn by then, and so has probably finished. */
    boolean hadStoppedBy(long producer, long timeMs) {
        Trail trail = trails.get(producer);
        return producer != Sender.UNNAMED && trail != null && trail.dueByMs < timeMs;
    }

    /** Whether producers that cannot be told apart were then at work. */
    boolean wereUnnamedDueAt(long timeMs) {
        Trail trail = trails.get(Sender.UNNAMED);
        return trail != null && timeMs <= trail.dueByMs;
    }

    private boolean isDerived(int streamId) {
        return streamId < view.catalog().nextStreamId()
                && view.catalog().stream(streamId).schema().isDerived();
    }

    private void onRequest(Submission.Request request, long nowMs, boolean isOverheard) {
        ProducerNumber number = request.number();
        long producer = Sender.producerOf(number);
        Trail trail = trails.getAndMoveToLast(producer);
        if (trail == null) {
            trails.put(producer, new Trail(number == null ? 0 : number.sequence(), nowMs));
            if (trails.size() > MOST_KEPT) {
                trails.removeFirst();
            }
            return;
        }
        trail.onRequest(nowMs);
        if (number != null && producer != Sender.UNNAMED) {
            trail.onNumber(number.sequence(), nowMs, isOverheard);
        }
    }
}
