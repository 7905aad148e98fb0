package dev.millrace.cluster.progress;

import dev.millrace.cluster.sequencer.ProducerProgress;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Keeps the view's list of the producers that each member serves. One joins it with its first request, and leaves when the member no longer
 * expects it, or once it has moved to another.
 */
final class Serving {
    /** A request that comes elsewhere sooner than this may be a copy, from a producer that will stay where it was. */
    private static final long MOVED_AFTER_MS = 1_000;

    /** What this leader has seen of a producer since its member fell silent. */
    private static final class Watch {
        /** None of its rows can have been waiting for longer than since then. */
        long clearAt;

        /** Since when it has used only other members, with no hole in its numbers. It is 0 while that is not so. */
        long movedAt;

        /** When a request of its own last came so late that it may have gone to the member first. */
        long heldUpAt;

        /** When its two highest requests that have been seen were accepted. */
        long highestAt;

        long previousAt;
    }

    private final ClusterView view;
    private final ProducerProgress producers;
    private final Proofs proofs;
    private final Sightings sightings;

    /** By the ids of silent members. */
    private final Map<Integer, Map<Sender, Watch>> watches = new HashMap<>();

    /** By member id, when this leader heard of each sender that the member's reports may be too old to name. */
    private final Map<Integer, Map<Sender, Long>> announcedAt = new HashMap<>();

    /** By member id, whether it serves each sender of which the view says otherwise. */
    private final Map<Integer, Map<Sender, Boolean>> unrecorded = new TreeMap<>();

    private long leadsSince;

    Serving(ClusterView view, ProducerProgress producers, Proofs proofs, Sightings sightings) {
        this.view = view;
        this.producers = producers;
        this.proofs = proofs;
        this.sightings = sightings;
    }

    void onLeaderChanged() {
        unrecorded.clear();
        watches.clear();
        announcedAt.clear();
        leadsSince = Long.MAX_VALUE;
    }

    void onVouch(Vouch vouch) {
        for (Sender sender : vouch.newcomers()) {
            announcedAt.computeIfAbsent(vouch.memberId(), id -> new HashMap<>()).put(sender, view.time());
            note(vouch.memberId(), sender, true);
        }
    }

    /** For a member's newest report, once the sightings have it. It says nothing of the time since it was made. */
    void onReport(Member member, NodeReport report) {
        long madeAt = report.testimony().asOf();
        Map<Sender, Sightings.Use> uses = sightings.usesOf(member);
        Set<Sender> listed = view.sendersOf(member);
        boolean isFresh = view.time() - madeAt <= MOVED_AFTER_MS;
        uses.forEach((sender, use) -> {
            boolean isListed = listed.contains(sender);
            if (sightings.elsewhereAt(sender, member) > use.dueAt() + MOVED_AFTER_MS) {
                if (isListed && isFresh) {
                    note(member.id(), sender, false);
                }
            } else if (!isListed && view.time() - use.dueAt() <= HoldRule.GRACE_MS) {
                note(member.id(), sender, true);
            }
        });
        Map<Sender, Long> announced = announcedAt.computeIfAbsent(member.id(), id -> new HashMap<>());
        announced.values().removeIf(at -> at < madeAt);
        if (madeAt >= leadsSince) {
            listed.stream()
                    .filter(sender -> !uses.containsKey(sender) && !announced.containsKey(sender))
                    .forEach(sender -> note(member.id(), sender, false));
        }
    }

    /** For a member that is heard, or serves nobody. */
    void endWatch(Member member) {
        watches.remove(member.id());
    }

    /**
     * Strikes off the producers that have left a silent member, or that it no longer expects.
     *
     * @param hasEnded it refuses connections, so no request can be lying in it
     * @return for each that it serves, the time since which its rows may have been waiting for the member
     */
    Map<Sender, Long> reviewSilent(Member member, long unheardSince, boolean hasEnded, long time) {
        Map<Sender, Watch> own = watches.computeIfAbsent(member.id(), id -> new HashMap<>());
        own.keySet().retainAll(view.sendersOf(member));
        long silentSince = sightings.reportedAt(member).orElse(unheardSince);
        Map<Sender, Long> clearAt = new LinkedHashMap<>();
        for (Sender sender : view.sendersOf(member)) {
            Watch watch = own.computeIfAbsent(sender, unused -> new Watch());
            if (!view.catalog().isLive(sender.streamId())
                    || view.expectationOf(member, sender).hasLapsedAt(time)
                    || hasLeft(sender, watch, member, silentSince, hasEnded, time)) {
                note(member.id(), sender, false);
            } else {
                clearAt.put(sender, watch.clearAt);
            }
        }
        return clearAt;
    }

    private boolean hasLeft(Sender sender, Watch watch, Member silent, long silentSince, boolean hasEnded, long time) {
        if (sender.producer() == Sender.UNNAMED) {
            return false;
        }
        Proofs.Proof proof = proofs.latestOf(sender, silentSince);
        long statedAt = proofs.statedAt(sender);
        watch.clearAt = Math.max(watch.clearAt, Math.max(proof.clearAt(), statedAt));
        Sightings.Use use = sightings.useOf(sender, silent, silentSince);
        if (use.takesTurns()) {
            // Its next turn may be this member's, so a request elsewhere proves nothing beyond itself.
            long highestAt = producers.highestAt(sender);
            watch.previousAt = highestAt > watch.highestAt ? watch.highestAt : watch.previousAt;
            watch.highestAt = highestAt;
            long roundMs = use.turnsMs() / Patience.TURNS_MISSED;
            watch.heldUpAt = Math.max(watch.heldUpAt, producers.heldUpAt(sender, roundMs + Patience.STALL_MS));
            long soundForMs = Math.max(2 * roundMs, hasEnded ? HoldRule.GRACE_MS : Patience.SERVES_FOR_MS);
            long troubledAt =
                    hasEnded ? Math.min(watch.heldUpAt, silentSince + Patience.SERVES_FOR_MS) : watch.heldUpAt;
            // The newest request shows whether the one before it was held up, but nothing yet shows that of itself.
            return watch.previousAt > Math.max(silentSince, troubledAt) + soundForMs;
        }
        if ((hasEnded || time - silentSince > Patience.SERVES_FOR_MS)
                && sightings.elsewhereAtAll(sender, silent) > Math.min(use.at(), silentSince)) {
            return true;
        }
        long elsewhereAt = sightings.elsewhereAt(sender, silent);
        boolean hasMoved = statedAt > silentSince + MOVED_AFTER_MS
                || (elsewhereAt > Math.max(use.at(), silentSince)
                        && (watch.movedAt > 0 || proof.at() >= elsewhereAt)
                        && proofs.hasNoHole(sender, silentSince));
        // Requests that are still stuck show as a hole only once a later one has got through.
        watch.movedAt = !hasMoved ? 0 : watch.movedAt == 0 ? time : watch.movedAt;
        watch.clearAt = hasMoved ? time : watch.clearAt;
        return hasMoved && time - watch.movedAt > HoldRule.GRACE_MS;
    }

    /** Whether it has been struck off the member's list, or will be unless a hole in its numbers shows. */
    boolean hasLeft(int memberId, Sender sender) {
        Watch watch = watches.getOrDefault(memberId, Map.of()).get(sender);
        return (watch != null && watch.movedAt > 0)
                || !view.sendersOf(view.member(memberId)).contains(sender);
    }

    /** Of two words on a sender, the one that keeps it listed wins. */
    private void note(int memberId, Sender sender, boolean serves) {
        unrecorded.computeIfAbsent(memberId, id -> new LinkedHashMap<>()).merge(sender, serves, Boolean::logicalOr);
    }

    /** For each proposal. */
    void review(long time, Consumer<Decision> decide) {
        leadsSince = Math.min(leadsSince, time);
        unrecorded.forEach((memberId, news) -> decide.accept(
                new Decision.Make(new Change.SendersChanged(memberId, those(news, true), those(news, false)))));
        unrecorded.clear();
    }

    private static List<Sender> those(Map<Sender, Boolean> news, boolean served) {
        return news.entrySet().stream()
                .filter(each -> each.getValue() == served)
                .map(Map.Entry::getKey)
                .toList();
    }
}
