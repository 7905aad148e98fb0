package dev.millrace.cluster.control;

import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Races;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one rule by which a leader passes the lead on for being slow. A change stops the ticks too, so it must help, and it does only if the
 * leader is alone in its trouble:
 *
 * <ol>
 *   <li>Most voters are far quicker now, by reports that are newer than the trouble.
 *   <li>Half of the others have been far quicker all along. Otherwise hosts merely take turns.
 *   <li>The trouble did not come with the lead.
 * </ol>
 *
 * <p>See journal/steady-lead.md.
 */
final class LeadChoice {
    /** More than one pause can add to a node's delay. */
    private static final long QUICKER_BY_MS = 8;

    /** By now every voter has reported to a new leader. */
    private static final long SHORTEST_LEAD_MS = 600;

    /** By now a trouble that began everywhere at once shows in what the others measure. */
    private static final long SHOWN_WITHIN_MS = 150;

    private static final long MEMORY_MS = 60_000;

    /** Only leading shows how a node leads, so that is remembered for longer. */
    private static final long LEADERS_MEMORY_MS = 600_000;

    /** A node's figures show its trouble for up to this long after it has ended. */
    private static final long RECOVERY_MS = 2000;

    /** A leader that is well for this long on end has shown that the lead can be borne. */
    private static final long PROOF_MS = 10_000;

    /** A voter's worst delays. */
    private record History(Peak following, Peak leading) {
        long worstMs(long time) {
            return Math.max(following.at(time), leading.at(time));
        }
    }

    private final String address;
    private final ClusterView view;
    private final Reports reports;
    private final Races races;

    /** By address. */
    private final Map<String, History> histories = new HashMap<>();

    private LongSupplier hostWaitMs = () -> 0;

    /** The last other leader, until this one has had its {@link #PROOF_MS}. */
    private @Nullable String predecessor;

    private long ledSince;

    /** When this leader was last as slow as its predecessor had been. */
    private long burdenedAt;

    /** When it last had no trouble. */
    private long contentAt;

    /** A long request fills the leader's heap and cores first, so until then its waits say nothing of its host. */
    private long busyUntil;

    LeadChoice(String address, ClusterView view, Reports reports, Races races) {
        this.address = address;
        this.view = view;
        this.reports = reports;
        this.races = races;
    }

    void judgeOwnHostBy(LongSupplier usualWaitMs) {
        hostWaitMs = usualWaitMs;
    }

    void onLeaderChanged() {
        ledSince = burdenedAt = contentAt = view.time();
        histories.keySet().retainAll(view.voters());
    }

    /** For a voter that may come to lead. */
    void onLeadersReport(NodeReport report) {
        predecessor = report.address();
        if (report.health().ready()) {
            historyOf(report.address()).leading.add(report.health().slownessMs(), view.time());
        }
    }

    /** For each proposal. */
    void review(Consensus raft, boolean hasLongRequest) {
        busyUntil = hasLongRequest ? view.time() + RECOVERY_MS : busyUntil;
        Member self = view.member(address);
        if (self == null) {
            return;
        }
        List<Member> others = view.voters().stream()
                .filter(voter -> !voter.equals(address))
                .map(view::member)
                .filter(Objects::nonNull)
                .toList();
        others.forEach(this::remember);
        long ownMs = troubleMs(self);
        contentAt = ownDelayMs(self) < QUICKER_BY_MS ? view.time() : contentAt;
        if (cameWithTheLead(self, ownMs)) {
            return;
        }
        List<Member> quicker = others.stream()
                .filter(voter ->
                        reports.of(voter) != null && !view.isDegraded(voter) && isFarQuicker(delayMs(voter), ownMs))
                .filter(voter -> view.time() - reports.silenceMs(voter.address()) > contentAt + SHOWN_WITHIN_MS)
                .toList();
        List<String> steady = quicker.stream()
                .map(Member::address)
                .filter(voter -> isFarQuicker(historyOf(voter).worstMs(view.time()), ownMs))
                .toList();
        if (areMost(quicker) && 2 * steady.size() >= others.size() && view.time() - ledSince >= SHORTEST_LEAD_MS) {
            raft.handOver(steady::contains, "this node alone is slow, by " + ownMs + " ms");
        }
    }

    /** Until it is called slow, only what its host takes counts against the leader, and only where nodes race. */
    private long troubleMs(Member self) {
        if (view.slow().contains(self.id())) {
            return ownDelayMs(self);
        }
        boolean mayLeaveEarly =
                races.areOn() && view.time() >= busyUntil && reports.ownDelayMs(self) != Reports.COLD_MS;
        long hostMs = hostWaitMs.getAsLong() + reports.stolenPercent(self) / 2;
        return mayLeaveEarly && hostMs >= QUICKER_BY_MS && mayForgetSilences() ? hostMs : 0;
    }

    /** Its predecessor was slow too while it led, and has not stayed so. That one left before the trouble was at its worst. */
    private boolean cameWithTheLead(Member self, long ownMs) {
        Member last = predecessor == null ? null : view.member(predecessor);
        if (last == null) {
            return false;
        }
        long time = view.time();
        Peak leading = historyOf(last.address()).leading;
        boolean isRecovering = time - ledSince < RECOVERY_MS;
        if (isRecovering && reports.ownDelayMs(last) != Reports.COLD_MS) {
            leading.add(reportedMs(last), time);
        }
        long itsMs = leading.at(time);
        if (itsMs >= QUICKER_BY_MS && !isFarQuicker(ownDelayMs(self), itsMs)) {
            burdenedAt = time;
            leading.add(itsMs, time);
        } else if (time - burdenedAt > PROOF_MS) {
            predecessor = null;
            return false;
        }
        return !isFarQuicker(2 * itsMs, ownMs) && (isRecovering || isFarQuicker(delayMs(last), ownMs));
    }

    private void remember(Member voter) {
        if (reports.ownDelayMs(voter) != Reports.COLD_MS) {
            historyOf(voter.address()).following.add(reportedMs(voter), view.time());
        }
    }

    private History historyOf(String voter) {
        return histories.computeIfAbsent(
                voter, unused -> new History(new Peak(MEMORY_MS), new Peak(LEADERS_MEMORY_MS)));
    }

    private boolean areMost(List<Member> voters) {
        return 2 * voters.size() > view.voters().size();
    }

    private static boolean isFarQuicker(long delayMs, long thanMs) {
        return delayMs + Math.max(delayMs, QUICKER_BY_MS) <= thanMs;
    }

    private long ownDelayMs(Member self) {
        return Math.max(reportedMs(self), hostWaitMs.getAsLong() + reports.stolenPercent(self) / 2);
    }

    /** A report that is overdue is left out, since the leader's own pause makes them all so. */
    private long reportedMs(Member voter) {
        NodeReport report = reports.of(voter);
        return (report == null ? 0 : report.health().slownessMs()) + reports.stolenPercent(voter) / 2;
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
