package dev.millrace.cluster.progress;

import dev.millrace.cluster.sequencer.ProducerProgress;
import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Watermark;
import java.util.HashMap;
import java.util.Map;

/**
 * What the log proves of a producer whose requests may lie at a node that cannot answer.
 *
 * <p>A <em>proof</em> is a request that was on time, while every number up to the producer's highest was in the log. Numbers rise, so whatever
 * the producer has yet to get into the log was sent after that request, wherever it lies. The other proof is the producer's own word on its progress.
 */
final class Proofs {
    /**
     * @param at when the request was accepted
     * @param clearAt no row that is still out can have been overdue for longer than since then. It is earlier if the request's stamps were old
     */
    record Proof(long at, long clearAt) {
        static final Proof NONE = new Proof(0, 0);

        Proof orLater(Proof other) {
            return new Proof(Math.max(at, other.at), Math.max(clearAt, other.clearAt));
        }
    }

    private final ClusterView view;
    private final ProducerProgress producers;

    /** A later hole takes nothing from a proof, but hides it. */
    private final Map<Sender, Proof> latest = new HashMap<>();

    /** By stream, as of {@link #readAtTick}. */
    private final Map<Integer, Map<Long, Long>> statedAt = new HashMap<>();

    private long readAtTick;
    private long sweptAt;

    Proofs(ClusterView view, ProducerProgress producers) {
        this.view = view;
        this.producers = producers;
    }

    void onLeaderChanged() {
        latest.clear();
    }

    /** For each proposal. */
    void review(long time) {
        if (time - sweptAt > HoldRule.BOUND_MS) {
            sweptAt = time;
            latest.values().removeIf(proof -> time - proof.at > HoldRule.BOUND_MS);
        }
    }

    /** The newest by its requests, for a doubt that began at this time. */
    Proof latestOf(Sender sender, long doubtedFrom) {
        return hasNoHole(sender, doubtedFrom)
                ? latest.merge(sender, lastOnTime(sender), Proof::orLater)
                : latest.getOrDefault(sender, Proof.NONE);
    }

    /**
     * A number that was skipped well before the doubt began was given up. The log says when the stream's stall began, so an election does not
     * make an old hole of a request that is still stuck.
     */
    boolean hasNoHole(Sender sender, long doubtedFrom) {
        long from = Math.min(doubtedFrom, producers.stalledFrom(sender.streamId(), view.time()));
        return sender.producer() != Sender.UNNAMED && producers.isUnbroken(sender, from - HoldRule.GRACE_MS);
    }

    /** When it last stated a later time, or 0 if the stream does not wait for its word. */
    long statedAt(Sender sender) {
        if (readAtTick != view.tickIndex()) {
            readAtTick = view.tickIndex();
            statedAt.clear();
        }
        return statedAt.computeIfAbsent(sender.streamId(), producers::statedAt).getOrDefault(sender.producer(), 0L);
    }

    private Proof lastOnTime(Sender sender) {
        StreamInfo stream = view.catalog().stream(sender.streamId());
        Watermark rule = stream.schema().watermark();
        if (rule == null || rule.isReplay(view.watermarks(stream.id()).at(view.time()), view.time())) {
            long at = producers.highestAt(sender);
            return new Proof(at, at);
        }
        // The watermark must stay a patience short of its stamps, until the proof is a patience old.
        long spareMs = rule.delayMs() - 2 * Patience.of(stream);
        return producers
                .lastOnTime(sender)
                .map(last -> new Proof(last.at(), Math.min(last.at(), last.stamp() + spareMs)))
                .orElse(Proof.NONE);
    }
}
