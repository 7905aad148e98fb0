package dev.millrace.cluster.delivery;

import dev.millrace.cluster.delivery.FeedMessages.ResultSpan;
import dev.millrace.cluster.results.ReplicaRead;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which replicas one feed follows. It follows two and takes whichever span comes first, so one that freezes costs nothing. While
 * the feed is late all the same, it follows them all.
 */
final class Sources {
    private static final int FOLLOWED = 2;

    /** A replica that has been silent for this long is asked again. */
    private static final long SILENCE_MS = 2 * FeedMessages.HEARTBEAT_MS;

    /** How far the feed may be behind the view, beyond its lane's epoch. That includes the wait for a heartbeat. */
    private static final long LAG_MS = 250;

    /** Trouble comes in bursts, so the others stay for this long after the feed is on time again. */
    private static final long CALM_MS = 5_000;

    /** The spans that were on their way show the same gap again. It doubles while they do, since a slow link holds many. */
    private static final long REPAIR_GAP_MS = 30;

    record Due(String replica, boolean hasGap) {}

    private static final class Source {
        final long chosenAtMs;
        long askedAtMs;
        long askedVersion;
        long heardAtMs;
        long heardVersion;
        boolean broken;
        long repairGapMs = REPAIR_GAP_MS;

        @Nullable
        String dataLost;

        Source(long chosenAtMs) {
            this.chosenAtMs = chosenAtMs;
        }
    }

    private final ShardId shard;
    private final ClusterView view;
    private final Clock clock;
    private final Messenger messenger;
    private final Map<String, Source> followed = new LinkedHashMap<>();
    private final long openedAtMs;
    private long heardAtMs;
    private long wantedAllAtMs;
    private boolean followsAll;
    private @Nullable String quickest;
    private List<String> replicas = List.of();

    /** While it follows all, or all are prompt, and this layout lasts, the choice stays as it is. */
    private long wellInLayout = -1;

    Sources(ShardId shard, ClusterView view, Clock clock, Messenger messenger) {
        this.shard = shard;
        this.view = view;
        this.clock = clock;
        this.messenger = messenger;
        openedAtMs = clock.steadyMs();
        heardAtMs = openedAtMs;
        wantedAllAtMs = openedAtMs - CALM_MS;
        choose();
    }

    /** All of a shard's replicas. One on this node costs nothing, so it is first, and the others go in their turns. */
    static List<String> ranked(ShardId shard, ClusterView view, Messenger messenger) {
        String self = messenger.address();
        String primary = view.topology().primaryOf(shard);
        List<String> replicas = new ArrayList<>(ReplicaRead.replicasOf(shard, view));
        // The same for all of a node's shards, so that they share messages, and different between nodes.
        Collections.rotate(replicas, self.hashCode());
        List<String> prompt =
                replicas.stream().filter(messenger.health()::isPrompt).toList();
        replicas.sort(Comparator.comparing((String address) -> !address.equals(self))
                .thenComparing(
                        address -> !Objects.requireNonNull(view.member(address)).up())
                .thenComparing(address -> !prompt.contains(address))
                .thenComparing(address -> !address.equals(primary))
                .thenComparing(address -> view.topology().turnOf(address, shard)));
        return replicas;
    }

    Set<String> followed() {
        return followed.keySet();
    }

    /** {@code usable} is false if the span does not continue the feed, so that the replica must be asked again. */
    void onSpan(String address, ResultSpan span, boolean usable) {
        Source source = followed.get(address);
        if (source != null) {
            heardAtMs = clock.steadyMs();
            source.heardAtMs = heardAtMs;
            source.heardVersion = span.version();
            source.broken = !usable;
            source.repairGapMs = usable ? REPAIR_GAP_MS : source.repairGapMs;
            source.dataLost = span.dataLost();
        }
    }

    /** The replica was the first to give the newest span. */
    void onFirst(String address) {
        quickest = address;
    }

    /** Puts that one ahead of the other remote ones, which may not have the span's rows yet. */
    void putQuickestFirst(List<String> ranked) {
        ranked.sort(Comparator.comparing((String address) -> !address.equals(messenger.address()))
                .thenComparing(address -> !address.equals(quickest)));
    }

    /** Widens or narrows the choice, for a feed that has come so far. */
    void review(long position) {
        long nowMs = clock.steadyMs();
        boolean isLate = position < shard.lane().epochStart(view.time() - LAG_MS)
                && nowMs - openedAtMs >= FeedMessages.HEARTBEAT_MS;
        if (isLate) {
            wantedAllAtMs = nowMs;
        }
        followed.forEach((address, source) -> {
            if (Math.min(nowMs - source.chosenAtMs, messenger.silenceMs(address)) > SILENCE_MS) {
                messenger.health().suspect(address);
            }
        });
        boolean followedAll = followsAll;
        followsAll = nowMs - wantedAllAtMs < CALM_MS;
        boolean arePrompt = true;
        for (String replica : replicas) {
            arePrompt &= messenger.health().isPrompt(replica);
        }
        boolean isSettled = followsAll == followedAll && (followsAll || arePrompt);
        if (!isSettled || wellInLayout != view.layoutVersion()) {
            choose();
        }
        wellInLayout = isSettled ? view.layoutVersion() : -1;
    }

    /** The replicas that must be sent the feed's wishes now, which the caller does. */
    List<Due> takeDue(long version) {
        long nowMs = clock.steadyMs();
        List<Due> due = new ArrayList<>();
        followed.forEach((address, source) -> {
            boolean unanswered = source.heardVersion != version || nowMs - source.heardAtMs > SILENCE_MS;
            long waitedMs = nowMs - source.askedAtMs;
            if (source.askedVersion != version
                    || (source.broken && waitedMs >= source.repairGapMs)
                    || (unanswered && waitedMs >= SILENCE_MS)) {
                source.askedVersion = version;
                source.askedAtMs = nowMs;
                source.repairGapMs =
                        source.broken ? Math.min(2 * source.repairGapMs, FeedMessages.RENEWAL_MS) : source.repairGapMs;
                due.add(new Due(address, source.broken));
                source.broken = false;
            }
        });
        return due;
    }

    /** How long ago any replica spoke. */
    long silenceMs() {
        return clock.steadyMs() - heardAtMs;
    }

    /** Null unless every replica says that it cannot go on. */
    @Nullable
    String dataLost() {
        String reason = null;
        for (String address : ReplicaRead.replicasOf(shard, view)) {
            Source source = followed.get(address);
            if (source == null || source.dataLost == null) {
                return null;
            }
            reason = source.dataLost;
        }
        return reason;
    }

    private void choose() {
        replicas = ranked(shard, view, messenger);
        List<String> chosen = followsAll ? replicas : replicas.subList(0, Math.min(FOLLOWED, replicas.size()));
        followed.keySet().retainAll(chosen);
        chosen.forEach(replica -> followed.computeIfAbsent(replica, address -> new Source(clock.steadyMs())));
    }
}
