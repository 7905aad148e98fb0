package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An election that must not be won, because so many voters have lost their logs that a committed entry may have been
 * on those alone. The candidate keeps telling everybody, and waits for more voters or for an operator's word.
 *
 * <p>The word is a <em>consent</em> that names the starts of the voters in that election. A voter cannot lose its log again without
 * another start, so a consent never excuses a second loss.
 */
final class BlockedElection {
    private static final String OTHER_CAUSES =
            ". A folder also looks restored after chown or chmod, which Kubernetes runs for an fsGroup"
                    + " unless the pod has fsGroupChangePolicy: OnRootMismatch";
    private static final Logger LOG = LoggerFactory.getLogger(BlockedElection.class);
    private static final long REPEAT_GAP_MS = 500;
    private static final long NEWS_LIFETIME_MS = 3 * REPEAT_GAP_MS;

    /** Long enough for an election. */
    private static final long CONSENT_LIFETIME_MS = 10_000;

    record LogsLost(List<String> voters, List<Peers.Start> electors) {}

    record LossAccepted(List<Peers.Start> electors) {}

    private final Clock clock;
    private final Messenger messenger;
    private final Supplier<Collection<String>> contacts;
    private List<String> forgetful = List.of();
    private List<Peers.Start> electors = List.of();
    private List<Peers.Start> acceptedFor = List.of();
    private long newsUntilMs = Long.MIN_VALUE;
    private long repeatAtMs = Long.MIN_VALUE;
    private long acceptedUntilMs = Long.MIN_VALUE;

    BlockedElection(Clock clock, Messenger messenger, Supplier<Collection<String>> contacts) {
        this.clock = clock;
        this.messenger = messenger;
        this.contacts = contacts;
        messenger.on(LogsLost.class, this::onNews);
        messenger.on(LossAccepted.class, (from, word) -> {
            if (areOfOneTime(word.electors(), electors)) {
                accept();
            }
        });
    }

    /** For a candidate that has the votes, but too many of them from these voters. With none, it lacks an entry that is known to be committed. */
    void announce(List<String> voters, List<Peers.Start> starts) {
        if (clock.steadyMs() >= repeatAtMs) {
            repeatAtMs = clock.steadyMs() + REPEAT_GAP_MS;
            LogsLost news = new LogsLost(voters, starts);
            onNews(messenger.address(), news);
            messenger.sendAll(contacts.get(), news);
        }
    }

    /** Does nothing unless an election is blocked now. */
    void accept() {
        if (problem() != null) {
            acceptedUntilMs = clock.steadyMs() + CONSENT_LIFETIME_MS;
            acceptedFor = electors;
        }
    }

    /** The election has been won, and what it commits may be lost in turn. That takes another word. */
    void onCommitted() {
        acceptedUntilMs = Long.MIN_VALUE;
    }

    boolean isAccepted() {
        return clock.steadyMs() < acceptedUntilMs;
    }

    boolean isAcceptedFor(List<Peers.Start> starts) {
        return isAccepted() && areOfOneTime(acceptedFor, starts);
    }

    @Nullable
    String problem() {
        return clock.steadyMs() >= newsUntilMs
                ? null
                : (forgetful.isEmpty()
                                ? "the log was once committed further than any voter now has it"
                                : "the voters " + forgetful + " have lost their logs or been restored from copies")
                        + ", so the newest acknowledged records may be gone."
                        + " Start any voter that is down, or restore their folders, or run 'millrace accept-loss'"
                        + (forgetful.isEmpty() ? "" : OTHER_CAUSES);
    }

    private void onNews(String candidate, LogsLost news) {
        boolean isNew = problem() == null;
        forgetful = news.voters();
        newsUntilMs = clock.steadyMs() + NEWS_LIFETIME_MS;
        electors = news.electors();
        if (isAcceptedFor(electors)) {
            messenger.send(candidate, new LossAccepted(acceptedFor));
        } else if (isNew || isAccepted()) {
            acceptedUntilMs = Long.MIN_VALUE;
            LOG.error("The cluster has stopped: {}", problem());
        }
    }

    /** Whether no voter has one start here and another there. Two elections need not have the same voters. */
    private static boolean areOfOneTime(List<Peers.Start> these, List<Peers.Start> those) {
        return these.stream()
                .noneMatch(one -> those.stream()
                        .anyMatch(other -> other.address().equals(one.address()) && other.id() != one.id()));
    }
}
