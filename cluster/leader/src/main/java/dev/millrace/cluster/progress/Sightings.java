package dev.millrace.cluster.progress;

import dev.millrace.cluster.sequencer.ProducerProgress;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.NodeReport.Sighting;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Where each producer was last seen, by the newest report that each member has made. */
final class Sightings {
    private static final long KEPT_OVER_AN_ELECTION_MS = 1_000;

    /**
     * @param at the time of the member's view at the sender's last request
     * @param turnsMs how long it must stay away to have left, if it takes several nodes in turn. Otherwise it is 0
     */
    record Use(long at, long turnsMs) {
        boolean takesTurns() {
            return turnsMs > 0;
        }

        /** Until then a request elsewhere does not show that it has left. */
        long dueAt() {
            return at + turnsMs;
        }

        /** A report has a second, later sighting of one that takes turns. */
        Use and(Use other) {
            return new Use(Math.min(at, other.at), Math.abs(at - other.at));
        }
    }

    private record Seen(int memberId, long at) {
        Seen orLater(Seen other) {
            return other.at > at ? other : this;
        }
    }

    /** @param lastAt by producer, its last request for any stream */
    private record LastWords(NodeReport report, long heardAt, Map<Sender, Use> uses, Map<Long, Long> lastAt) {}

    private final ClusterView view;
    private final ProducerProgress producers;

    /** The newest request that any member has reported. These are never iterated. */
    private final Map<Sender, Seen> seenOnStream = new HashMap<>();

    private final Map<Long, Seen> seenAtAll = new HashMap<>();

    /** By member id. */
    private final Map<Integer, LastWords> lastWords = new HashMap<>();

    private long clearedAt;

    Sightings(ClusterView view, ProducerProgress producers) {
        this.view = view;
        this.producers = producers;
    }

    /** A report from an earlier term says nothing of a member's last minutes. */
    void onLeaderChanged() {
        lastWords.values().removeIf(last -> view.time() - last.heardAt > KEPT_OVER_AN_ELECTION_MS);
    }

    /** Whether a later report of the same start has come by another way, as when this one lay in a relay that stood still. */
    boolean isOvertaken(NodeReport report) {
        Member member = view.member(report.address());
        LastWords last = member == null ? null : lastWords.get(member.id());
        return last != null
                && last.report.startId() == report.startId()
                && report.testimony().asOf() < last.report.testimony().asOf();
    }

    /** Gives the member, unless the report is of another start, or of one that does not yet know the last one's producers. */
    @Nullable
    Member add(NodeReport report) {
        Member member = view.member(report.address());
        if (member == null || member.startId() != report.startId() || !report.admitted()) {
            return null;
        }
        Map<Sender, Use> uses = new LinkedHashMap<>();
        Map<Long, Long> lastAt = new HashMap<>();
        for (Sighting sighting : report.sightings()) {
            Sender sender = sighting.sender();
            uses.merge(sender, new Use(sighting.at(), 0), Use::and);
            if (!sighting.isPresumed() && sender.producer() != Sender.UNNAMED) {
                Seen seen = new Seen(member.id(), sighting.at());
                seenOnStream.merge(sender, seen, Seen::orLater);
                seenAtAll.merge(sender.producer(), seen, Seen::orLater);
                lastAt.merge(sender.producer(), sighting.at(), Math::max);
            }
        }
        lastWords.put(member.id(), new LastWords(report, view.time(), uses, lastAt));
        return member;
    }

    /** When this leader, or the last one just before it, got the member's newest report. */
    OptionalLong reportedAt(Member member) {
        LastWords last = lastWords.get(member.id());
        return last == null ? OptionalLong.empty() : OptionalLong.of(last.heardAt);
    }

    Map<Sender, Use> usesOf(Member member) {
        LastWords last = lastWords.get(member.id());
        return last == null ? Map.of() : last.uses;
    }

    /** One that no report tells of is taken to have used the member until it fell silent. The log says whether it takes turns. */
    Use useOf(Sender sender, Member member, long silentSince) {
        Use reported = usesOf(member).get(sender);
        return reported != null
                ? reported
                : new Use(
                        silentSince,
                        Patience.TURNS_MISSED
                                * view.expectationOf(member, sender).roundMs());
    }

    /** A time at or after which the sender has sent a request to some other member, or 0. */
    long elsewhereAt(Sender sender, Member member) {
        return elsewhereAt(seenOnStream.get(sender), sender, member);
    }

    /** The same, for any stream. */
    long elsewhereAtAll(Sender sender, Member member) {
        return elsewhereAt(seenAtAll.get(sender.producer()), sender, member);
    }

    /** A report names only so many producers. The log has them all, but shows only that a request was too late to have come through the member. */
    private long elsewhereAt(@Nullable Seen seen, Sender sender, Member member) {
        LastWords last = lastWords.get(member.id());
        long sentFrom = producers.highestAt(sender) - Ticks.SUBMIT_WITHIN_MS;
        boolean isOwn = last != null && last.lastAt.getOrDefault(sender.producer(), 0L) >= sentFrom;
        return Math.max(seen != null && seen.memberId != member.id() ? seen.at : 0, isOwn ? 0 : sentFrom);
    }

    /** For each proposal. */
    void review(long time) {
        if (time - clearedAt > Patience.SERVES_FOR_MS / 10) {
            // The next reports bring back those that still matter.
            clearedAt = time;
            seenOnStream.clear();
            seenAtAll.clear();
        }
    }
}
