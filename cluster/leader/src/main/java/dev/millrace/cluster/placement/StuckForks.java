package dev.millrace.cluster.placement;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.engine.time.rules.Level8;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the forks in which no replica gets any further, as when no heap has room for the checkpoint. Such a fork holds the log's cut even
 * once its queries have left, since it owes windows that may have been given. Larger nodes could still make those, so only an operator
 * may give them up.
 */
final class StuckForks {
    private static final long STUCK_AFTER_MS = 60_000;
    /** The operator may have accepted another loss, which was all that the fork waited for. */
    private static final long LAST_CHANCE_MS = 20_000;
    /** A longer wait between two reviews was a stall, or another leader's term. */
    private static final long LONGEST_GAP_MS = 1000;

    /** The time since a fork last got further. */
    private static final class Standstill {
        final long through;
        final long floor;
        long lastedMs;
        /** Since when it has been stuck with no live query, which the status has told. */
        long toldAt = Long.MAX_VALUE;
        /** Of the first consent since then, so that a repeat does not begin the last chance again. */
        long acceptedAt = Long.MAX_VALUE;

        Standstill(long through, long floor) {
            this.through = through;
            this.floor = floor;
        }
    }

    private final ClusterView view;
    private final ShardMap map;
    private final Evidence evidence;
    private Map<ShardId, Standstill> standstills = Map.of();
    private long reviewedAt;

    StuckForks(ClusterView view, Evidence evidence) {
        this.view = view;
        this.evidence = evidence;
        map = view.shardMap();
    }

    void review() {
        long gapMs = Math.min(LONGEST_GAP_MS, view.time() - reviewedAt);
        reviewedAt = view.time();
        Map<ShardId, Standstill> ongoing = new LinkedHashMap<>();
        for (Fork fork : map.forks()) {
            if (!map.isFinished(fork.shard()) && !map.hasNewbornChild(fork.shard()) && isHeardInFull(fork.shard())) {
                ongoing.put(fork.shard(), standstillOf(fork, gapMs));
            }
        }
        standstills = ongoing;
    }

    List<ShardId> all() {
        return standstills.keySet().stream().filter(this::includes).toList();
    }

    boolean includes(ShardId fork) {
        Standstill standstill = standstills.get(fork);
        return standstill != null && standstill.lastedMs >= STUCK_AFTER_MS;
    }

    /** Whether an operator has accepted a loss since the status named the fork, and that has not got it moving. */
    boolean isGivenUp(ShardId fork) {
        Standstill standstill = standstills.get(fork);
        return standstill != null && standstill.acceptedAt <= view.time() - LAST_CHANCE_MS;
    }

    /** What the log has yet to be told of a consent, so that the next leader knows that it was for this fork. */
    Optional<Change> unloggedConsent(ShardId fork) {
        Standstill standstill = standstills.get(fork);
        return standstill != null
                        && view.follows(Level8.CONSENT_FOR_A_FORK_IS_LOGGED)
                        && view.losses().isAcceptedAfter(standstill.toldAt)
                        && !hasLoggedConsent(fork, standstill)
                ? Optional.of(new Change.StuckForkAccepted(fork, standstill.through, standstill.floor))
                : Optional.empty();
    }

    private boolean hasLoggedConsent(ShardId fork, Standstill standstill) {
        Change.StuckForkAccepted logged = view.losses().consentFor(fork);
        return logged != null && standstill.through <= logged.through() && standstill.floor <= logged.floor();
    }

    /** A replica that is silent may have the windows, or the room to make them. */
    private boolean isHeardInFull(ShardId fork) {
        return view.replicaMembers(fork.partition()).stream()
                .allMatch(member ->
                        view.isWrittenOff(member) || (member.up() && evidence.progressOf(member, fork) != null));
    }

    /** Work that is done again, and time that passes after the last query has left, do not count as getting further. */
    private Standstill standstillOf(Fork fork, long gapMs) {
        long lastPlace = map.lastPlaceIn(fork);
        long floor = Math.min(lastPlace, map.floorOf(fork.shard()));
        long through = evidence.standings(fork.shard(), view).stream()
                .map(NodeReport.ShardProgress::usage)
                .mapToLong(usage -> Math.min(lastPlace, usage.through()))
                .reduce(0, Math::max);
        Standstill standstill = standstills.get(fork.shard());
        if (standstill == null || through > standstill.through || floor > standstill.floor) {
            return new Standstill(through, floor);
        }
        standstill.lastedMs += gapMs;
        if (standstill.lastedMs >= STUCK_AFTER_MS && lastPlace <= view.time()) {
            standstill.toldAt = Math.min(standstill.toldAt, view.time());
        }
        if (standstill.toldAt < view.losses().acceptedAt()) {
            standstill.acceptedAt =
                    Math.min(standstill.acceptedAt, view.losses().acceptedAt());
        }
        if (hasLoggedConsent(fork.shard(), standstill)) {
            standstill.acceptedAt = Math.min(standstill.acceptedAt, view.time());
        }
        return standstill;
    }
}
