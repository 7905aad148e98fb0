package dev.millrace.cluster.sequencer.watermarks;

import dev.millrace.cluster.view.Stranded.Sender;
import java.util.List;
import java.util.stream.Stream;

/**
 * The last few producers that sent current rows to a stream whose watermark follows the data. While another goes on with such rows, one
 * producer's jump is more likely a wrong clock than a hole, however many rows make it. All with no id count as one.
 *
 * @param latest the newest first
 * @param sharedAt when one of them last came back after another, or 0. Those that only follow each other share nothing
 * @param jumper who has made a jump that waits for the others to pause or follow, if {@code hasJump}
 */
public record CurrentProducers(int streamId, List<Heard> latest, long sharedAt, boolean hasJump, long jumper) {
    /** @param goesOnUntil it has then paused for four of its intervals */
    record Heard(long producer, long at, long goesOnUntil) {}

    private static final int MOST = 8;
    private static final long LEAST_PAUSE_MS = 2_000;
    private static final long LONGEST_PAUSE_MS = 60_000;

    static CurrentProducers none(int streamId) {
        return new CurrentProducers(streamId, List.of(), 0, false, 0);
    }

    /** Whether any other than this one is going on. */
    boolean contradict(long producer, long time) {
        return latest.stream().anyMatch(other -> other.producer != producer && time < other.goesOnUntil);
    }

    CurrentProducers withCurrent(long producer, long time) {
        long intervalMs = latest.stream()
                .filter(heard -> heard.producer == producer)
                .mapToLong(heard -> time - heard.at)
                .sum();
        Heard heard =
                new Heard(producer, time, time + Math.max(LEAST_PAUSE_MS, Math.min(LONGEST_PAUSE_MS, 4 * intervalMs)));
        boolean comesBack = latest.stream().skip(1).anyMatch(other -> other.producer == producer);
        boolean isCrowded = latest.size() == MOST && time < latest.get(MOST - 1).goesOnUntil;
        return new CurrentProducers(
                streamId,
                Stream.concat(Stream.of(heard), others(producer).limit(MOST - 1))
                        .toList(),
                comesBack || isCrowded ? time : sharedAt,
                hasJump,
                jumper);
    }

    /** Whether several that have yet to finish were sending side by side since then. */
    boolean areSharingSince(long time) {
        return sharedAt >= time && latest.size() > 1;
    }

    boolean areUnnamed() {
        return latest.size() == 1 && latest.get(0).producer == Sender.UNNAMED;
    }

    /** For one that has finished, or has jumped too. */
    CurrentProducers without(long producer) {
        return new CurrentProducers(streamId, others(producer).toList(), sharedAt, hasJump, jumper);
    }

    CurrentProducers withJumpOf(long producer) {
        return new CurrentProducers(streamId, latest, sharedAt, true, producer);
    }

    CurrentProducers withNoJump() {
        return new CurrentProducers(streamId, latest, sharedAt, false, 0);
    }

    private Stream<Heard> others(long producer) {
        return latest.stream().filter(heard -> heard.producer != producer);
    }
}
