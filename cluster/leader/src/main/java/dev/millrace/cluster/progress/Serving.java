package dev.millrace.cluster.progress;

import dev.millrace.cluster.sequencer.ProducerProgress;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.watermarks.HoldRule;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.NodeReport.Sighting;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.records.Watermark;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the view's list of the producers that each member serves. One joins it with its first request, and leaves when the member no longer
 * expects it, or once it has been heard elsewhere.
 */
final class Serving {
    /** A request that comes elsewhere sooner than this may be a copy, from a producer that will stay where it was. */
    private static final long MOVED_AFTER_MS = 1_000;

    private record Seen(int memberId, long at) {
        Seen orLater(Seen other) {
            return other.at > at ? other : this;
        }
    }

    /**
     * A member's last report.
     *
     * @param dueAt for each sender, the time until which a request elsewhere does not show that it has left
     */
    private record LastWords(long time, Map<Sender, Long> dueAt) {}

    private final ClusterView view;
    private final ProducerProgress producers;

    /** The newest request that any member has reported. These are never iterated. */
    private final Map<Sender, Seen> seenOnStream = new HashMap<>();

    private final Map<Long, Seen> seenAtAll = new HashMap<>();

    /** By member id. */
    private final Map<Integer, LastWords> lastWords = new HashMap<>();

    /** By member id, whether it serves each sender of which the view says otherwise. */
    private final Map<Integer, Map<Sender, Boolean>> unrecorded = new TreeMap<>();

    private long clearedAt;

    Serving(ClusterView view, ProducerProgress producers) {
        this.view = view;
        this.producers = producers;
    }

    /** A report from an earlier term says nothing of a member's last minutes. */
    void onLeaderChanged() {
        unrecorded.clear();
        lastWords.values().removeIf(last -> view.time() - last.time > MOVED_AFTER_MS);
    }

    void onVouch(Vouch vouch) {
        vouch.newcomers().forEach(sender -> note(vouch.memberId(), sender, true));
    }

    void onReport(NodeReport report) {
        Member member = noteLastWords(report);
        if (member == null) {
            return;
        }
        Map<Sender, Long> dueAt = lastWords.getOrDefault(member.id(), new LastWords(0, Map.of())).dueAt;
        Set<Sender> listed = view.sendersOf(member);
        // Such a member gets no ticks, so it cannot date its requests.
        boolean isOutOfTouch = report.untoldMs() > 0;
        dueAt.forEach((sender, due) -> {
            boolean serves = isOutOfTouch
                    || (!isSeenElsewhere(seenOnStream.get(sender), member, due + MOVED_AFTER_MS)
                            && (listed.contains(sender) || view.time() - due <= HoldRule.GRACE_MS));
            if (serves != listed.contains(sender)) {
                note(member.id(), sender, serves);
            }
        });
        listed.stream()
                .filter(sender -> !dueAt.containsKey(sender))
                .forEach(sender -> note(member.id(), sender, false));
    }

    /** Gives the member, unless the report is of another start, or of one that does not yet know the last one's producers. */
    @Nullable
    Member noteLastWords(NodeReport report) {
        Member member = view.member(report.address());
        if (member == null || member.startId() != report.startId() || !report.admitted()) {
            return null;
        }
        Map<Sender, Long> dueAt = new LinkedHashMap<>();
        for (Sighting sighting : report.sightings()) {
            Sender sender = sighting.sender();
            dueAt.merge(sender, sighting.at(), Math::max);
            if (!sighting.isPresumed() && sender.producer() != Sender.UNNAMED) {
                Seen seen = new Seen(member.id(), sighting.at());
                seenOnStream.merge(sender, seen, Seen::orLater);
                seenAtAll.merge(sender.producer(), seen, Seen::orLater);
            }
        }
        lastWords.put(member.id(), new LastWords(view.time(), dueAt));
        return member;
    }

    /**
     * Strikes off the producers that have left a silent member.
     *
     * @param mayHaveRequests whether any can still be lying in it. If not, it is enough that a producer knows another node
     */
    void reviewSilent(Member member, long unheardSince, boolean mayHaveRequests) {
        LastWords last = lastWords.getOrDefault(member.id(), new LastWords(unheardSince, Map.of()));
        Map<Integer, Map<Long, Long>> statedAt = new HashMap<>();
        for (Sender sender : view.sendersOf(member)) {
            long due = last.dueAt.getOrDefault(sender, last.time);
            boolean hasLeft = !view.catalog().isLive(sender.streamId())
                    || isGettingThrough(sender, member, Math.max(due, last.time), last.time)
                    || (!mayHaveRequests
                            && isSeenElsewhere(seenAtAll.get(sender.producer()), member, Math.min(due, last.time)))
                    || statedAt.computeIfAbsent(sender.streamId(), producers::statedAt)
                                    .getOrDefault(sender.producer(), 0L)
                            > last.time + MOVED_AFTER_MS;
            if (hasLeft) {
                note(member.id(), sender, false);
            }
        }
    }

    /** A request that another node got after this time is in the log, on time, and so is every one before it. */
    private boolean isGettingThrough(Sender sender, Member silent, long after, long silentSince) {
        Seen seen = seenOnStream.get(sender);
        if (seen == null
                || !isSeenElsewhere(seen, silent, after)
                || producers.unbrokenAt(sender, silentSince - HoldRule.GRACE_MS) < seen.at) {
            return false;
        }
        Watermark rule = view.catalog().stream(sender.streamId()).schema().watermark();
        return rule == null
                || rule.isReplay(view.watermarks(sender.streamId()).at(view.time()), view.time())
                || producers
                        .lastOnTime(sender)
                        .filter(last -> last.at() >= seen.at)
                        .isPresent();
    }

    private static boolean isSeenElsewhere(@Nullable Seen seen, Member member, long after) {
        return seen != null && seen.memberId != member.id() && seen.at > after;
    }

    /** Of two words on a sender, the one that keeps it listed wins. */
    private void note(int memberId, Sender sender, boolean serves) {
        unrecorded.computeIfAbsent(memberId, id -> new LinkedHashMap<>()).merge(sender, serves, Boolean::logicalOr);
    }

    /** For each proposal. */
    void review(long time, Consumer<Decision> decide) {
        unrecorded.forEach((memberId, news) -> decide.accept(
                new Decision.Make(new Change.SendersChanged(memberId, those(news, true), those(news, false)))));
        unrecorded.clear();
        if (time - clearedAt > Patience.SERVES_FOR_MS / 10) {
            // The next reports bring back those that still matter.
            clearedAt = time;
            seenOnStream.clear();
            seenAtAll.clear();
        }
    }

    private static List<Sender> those(Map<Sender, Boolean> news, boolean served) {
        return news.entrySet().stream()
                .filter(each -> each.getValue() == served)
                .map(Map.Entry::getKey)
                .toList();
    }
}
