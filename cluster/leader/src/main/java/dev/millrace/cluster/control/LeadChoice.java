package dev.millrace.cluster.control;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Races;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Passes the lead on when the leader's host is losing time. It is the one step that no race can go round, and such a spell is often over
 * before {@link NodeHealth} would call the node slow.
 */
final class LeadChoice {
    /** More than one pause can add to a node's delay. */
    private static final long QUICKER_BY_MS = 8;

    /** By now every voter has reported to a new leader. */
    private static final long SHORTEST_LEAD_MS = 600;

    /** Each time that a voter gives up the lead, it keeps its next one twice as long, so noise cannot pass it round and round. */
    private static final long LONGEST_LEAD_MS = 60_000;

    private final ClusterView view;
    private final Reports reports;
    private final Races races;
    private LongSupplier hostWaitMs = () -> 0;
    private long keptForMs = SHORTEST_LEAD_MS;
    private long ledSince;
    private long offeredAt;

    LeadChoice(ClusterView view, Reports reports, Races races) {
        this.view = view;
        this.reports = reports;
        this.races = races;
    }

    void judgeOwnHostBy(LongSupplier usualWaitMs) {
        hostWaitMs = usualWaitMs;
    }

    void onLeaderChanged() {
        boolean gaveItUp = offeredAt > ledSince;
        if (gaveItUp) {
            keptForMs = Math.min(LONGEST_LEAD_MS, 2 * keptForMs);
        } else if (view.time() - offeredAt > LONGEST_LEAD_MS) {
            keptForMs = SHORTEST_LEAD_MS;
        }
        ledSince = view.time();
    }

    /** The voters that should take over, if any should. Only what its host takes counts against the leader. Its own work would go with the lead, and a handover would add its stall to that. */
    List<String> quickerThan(String leader) {
        Member self = view.member(leader);
        if (self == null || view.time() - ledSince < keptForMs || !races.areOn()) {
            return List.of();
        }
        long ownMs = hostWaitMs.getAsLong() + reports.stolenPercent(self) / 2;
        if (ownMs < QUICKER_BY_MS || reports.ownDelayMs(self) == Reports.COLD_MS || !mayForgetSilences()) {
            return List.of();
        }
        List<String> quicker = view.voters().stream()
                .filter(address -> {
                    Member voter = view.member(address);
                    return voter != null
                            && reports.of(voter) != null
                            && !view.isDegraded(voter)
                            && delayMs(voter) + QUICKER_BY_MS <= ownMs;
                })
                .toList();
        offeredAt = quicker.isEmpty() ? offeredAt : view.time();
        return quicker;
    }

    /** The lead itself makes a node run more, and so lose more. */
    private long delayMs(Member voter) {
        return reports.ownDelayMs(voter) + reports.stolenPercent(voter) / 2;
    }

    /** A new leader counts them from zero. That would put off the replacement of a dead node, and begin a hold on an impatient stream. */
    private boolean mayForgetSilences() {
        return Patience.leastIn(view.catalog()) >= Patience.MOST_MS
                && view.topology().active().stream().allMatch(Member::up);
    }
}
