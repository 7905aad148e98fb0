package dev.millrace.cluster.delivery;

import dev.millrace.cluster.delivery.FeedMessages.ResultSpan;
import dev.millrace.cluster.results.ReplicaReader;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.HeavyLane;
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
 * Which replicas one feed follows. While one is timely, that is the only one. When none is, the feed follows them all,
 * and so goes at the pace of the fastest. A replica on this node costs nothing, so it is always followed. So is the one
 * whose turn it is to close windows first.
 */
final class Sources {
    /** A replica that has been silent for this long is not timely, and is asked again. */
    private static final long SILENCE_MS = 2 * FeedMessages.HEARTBEAT_MS;
    /** How far a replica may be behind the view, beyond its lane's epoch and the wait for its next heartbeat. */
    private static final long LAG_MS = 150;
    /** Trouble comes in bursts, so the others stay for this long after a replica is timely again. */
    private static final long CALM_MS = 1_000;
    /** The spans that were on their way show the same gap again. */
    private static final long REPAIR_GAP_MS = 30;

    private static final class Source {
        long askedAtMs;
        long askedVersion;
        long heardAtMs;
        long heardVersion;
        long head;
        boolean heard;
        boolean broken;

        @Nullable
        String dataLost;
    }

    private final ShardId shard;
    private final ClusterView view;
    private final Clock clock;
    private final String self;
    private final int rotation;
    private final long openedAtMs;
    private final Map<String, Source> followed = new LinkedHashMap<>();
    private long heardAtMs;
    private long troubleAtMs;

    Sources(ShardId shard, ClusterView view, Environment environment) {
        this.shard = shard;
        this.view = view;
        clock = environment.clock();
        self = environment.address();
        // The same for all of a node's shards, so that they share messages, and different between nodes.
        rotation = self.hashCode();
        openedAtMs = clock.steadyMs();
        heardAtMs = openedAtMs;
        troubleAtMs = openedAtMs - CALM_MS;
        ranked().stream().limit(1).forEach(first -> followed.put(first, new Source()));
    }

    Set<String> followed() {
        return followed.keySet();
    }

    /** All replicas, the likeliest to answer first. */
    List<String> ranked() {
        List<String> replicas = new ArrayList<>(ReplicaReader.replicasOf(shard, view));
        Collections.rotate(replicas, rotation);
        replicas.sort(Comparator.comparing((String address) -> !isTimely(address))
                .thenComparing(address -> view.roles().turnOf(address, shard))
                .thenComparing(address -> !address.equals(self))
                .thenComparing(
                        address -> !Objects.requireNonNull(view.member(address)).up()));
        return replicas;
    }

    /** {@code usable} is false if the span does not continue the feed, so that the replica must be asked again. */
    void onSpan(String address, ResultSpan span, boolean usable) {
        Source source = followed.get(address);
        if (source != null) {
            heardAtMs = clock.steadyMs();
            source.heard = true;
            source.heardAtMs = heardAtMs;
            source.heardVersion = span.version();
            source.broken = !usable;
            source.dataLost = span.dataLost();
            if (usable) {
                source.head = span.head();
            }
        }
    }

    /** Widens or narrows the choice. */
    void review() {
        long nowMs = clock.steadyMs();
        List<String> replicas = ranked();
        followed.keySet().retainAll(replicas);
        if (replicas.contains(self)) {
            followed.computeIfAbsent(self, address -> new Source());
        }
        if (nowMs - openedAtMs < FeedMessages.HEARTBEAT_MS) {
            return;
        }
        String earliest = replicas.stream()
                .min(Comparator.comparing(address -> view.roles().turnOf(address, shard)))
                .orElse(null);
        if (earliest != null) {
            followed.computeIfAbsent(earliest, address -> new Source());
        }
        if (replicas.isEmpty() || !isTimely(replicas.get(0))) {
            troubleAtMs = nowMs;
            replicas.forEach(replica -> followed.computeIfAbsent(replica, address -> new Source()));
        } else if (nowMs - troubleAtMs >= CALM_MS) {
            followed.keySet()
                    .removeIf(address ->
                            !address.equals(replicas.get(0)) && !address.equals(self) && !address.equals(earliest));
        }
    }

    /** The replicas that must be sent the feed's wishes now, which the caller does. */
    List<String> takeDue(long version) {
        long nowMs = clock.steadyMs();
        List<String> due = new ArrayList<>();
        followed.forEach((address, source) -> {
            boolean unanswered =
                    !source.heard || source.heardVersion != version || nowMs - source.heardAtMs > SILENCE_MS;
            long waitedMs = nowMs - source.askedAtMs;
            if (source.askedVersion != version
                    || (source.broken && waitedMs >= REPAIR_GAP_MS)
                    || (unanswered && waitedMs >= SILENCE_MS)) {
                source.askedVersion = version;
                source.askedAtMs = nowMs;
                source.broken = false;
                due.add(address);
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
        for (String address : ReplicaReader.replicasOf(shard, view)) {
            Source source = followed.get(address);
            if (source == null || source.dataLost == null) {
                return null;
            }
            reason = source.dataLost;
        }
        return reason;
    }

    private boolean isTimely(String address) {
        Source source = followed.get(address);
        if (source == null || !source.heard) {
            return false;
        }
        long allowedMs = LAG_MS + (address.equals(self) ? 0 : FeedMessages.HEARTBEAT_MS);
        return clock.steadyMs() - source.heardAtMs <= SILENCE_MS
                && (source.head >= shard.lane().epochStart(view.time() - allowedMs)
                        || (isLateEverywhere() && source.dataLost == null));
    }

    /** Then following more replicas would gain little, and bring a heavy shard's large results several times. */
    private boolean isLateEverywhere() {
        HeavyLane heavy = view.heavyLane(shard.lane());
        return heavy != null && heavy.isBehind(shard.partition());
    }
}
