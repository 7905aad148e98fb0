package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.sequencer.WaitingEnvelopes.Name;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.ProducerNumber;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts a producer's requests back in order where they were copied side by side at several nodes. A {@linkplain Submission.Follower follower}
 * is proposed just behind the request that it names. This only spares refusals: order itself is judged when the proposal is applied.
 */
final class Followers {
    /** Long enough for a race to get the request before it round a stalled node. Then it is proposed anyway, and refused. */
    static final long PATIENCE_MS = 250;

    interface Log {
        boolean has(String producerId, long sequence);
    }

    private record Numbered(String producerId, long sequence) {}

    private static final class Striped {
        long proposedThrough = -1;
        long seenAtMs;
    }

    private final Log log;

    /** By id, the producers that have lately sent followers. */
    private final Map<String, Striped> striped = new HashMap<>();

    private Map<Name, Long> heldSinceMs = Map.of();

    Followers(Log log) {
        this.log = log;
    }

    /** Gives what is to be proposed, with no follower wrapped. Those that must wait go to {@code hold}, and are to be offered again. */
    Map<Name, Envelope> arrange(Map<Name, Envelope> due, long nowMs, Consumer<Envelope> hold) {
        striped.values().removeIf(producer -> nowMs - producer.seenAtMs > 4 * PATIENCE_MS);
        for (Envelope envelope : due.values()) {
            if (envelope.submission() instanceof Submission.Follower follower) {
                striped.computeIfAbsent(follower.producerId(), id -> new Striped()).seenAtMs = nowMs;
            }
        }
        if (striped.isEmpty()) {
            return due;
        }

        Arrangement arranged = new Arrangement();
        Map<Name, Long> sinceMs = new HashMap<>();
        due.forEach((name, envelope) -> {
            long heldMs = nowMs - heldSinceMs.getOrDefault(name, nowMs);
            if (envelope.submission() instanceof Submission.Follower follower
                    && heldMs < PATIENCE_MS
                    && !isNext(follower)) {
                sinceMs.put(name, nowMs - heldMs);
                arranged.waitingFor.putIfAbsent(new Numbered(follower.producerId(), follower.after()), envelope);
            } else {
                arranged.add(envelope);
            }
        });
        heldSinceMs = sinceMs;
        due.forEach((name, envelope) -> {
            if (!arranged.proposed.containsKey(name)) {
                hold.accept(envelope);
            }
        });
        return arranged.proposed;
    }

    private boolean isNext(Submission.Follower follower) {
        Striped producer = striped.get(follower.producerId());
        return (producer != null && follower.after() <= producer.proposedThrough)
                || log.has(follower.producerId(), follower.after());
    }

    private final class Arrangement {
        final Map<Name, Envelope> proposed = new LinkedHashMap<>();

        /** A second copy of a follower waits for the next tick. */
        final Map<Numbered, Envelope> waitingFor = new HashMap<>();

        void add(Envelope envelope) {
            Submission bare = envelope.submission() instanceof Submission.Follower follower
                    ? follower.batch()
                    : envelope.submission();
            proposed.put(
                    new Name(envelope.incarnation(), envelope.number()),
                    new Envelope(envelope.incarnation(), envelope.number(), envelope.settledBelow(), bare));
            Submission synced = bare instanceof Submission.StampedBatch stamped ? stamped.synced() : bare;
            if (synced instanceof Submission.SyncedBatch batch) {
                batch.batch().requests().forEach(request -> addFollowerOf(request.number()));
            }
        }

        private void addFollowerOf(@Nullable ProducerNumber number) {
            Striped producer = number == null ? null : striped.get(number.producerId());
            if (number == null || producer == null) {
                return;
            }
            producer.proposedThrough = Math.max(producer.proposedThrough, number.sequence());
            Envelope next = waitingFor.remove(new Numbered(number.producerId(), number.sequence()));
            if (next != null) {
                add(next);
            }
        }
    }
}
