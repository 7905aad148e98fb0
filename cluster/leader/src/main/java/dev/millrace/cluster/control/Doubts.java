package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * It takes half a second to tell a stall from a hiccup. Meanwhile windows must stay open, or they could not be marked. So the leader keeps
 * how far each node is known to have held up no rows, and a tick closes windows only through the earliest.
 *
 * <p>Only the node itself can vouch for that, since a request may lie unread in its socket.
 */
final class Doubts {
    /** A vouch is due every 50 ms, and has a little way to come. */
    private static final long LEEWAY_MS = 70;

    /** The node has then stood still for longer than results may take. */
    private static final long STALLED_MS = 350;

    /** By now a stall has been called one. */
    private static final long LONGEST_MS = Patience.UNUSED_STREAMS_MS + 100;
    /** By now the node's reports have been missed, however many nodes there are. */
    private static final long KEPT_MS = 1500;
    /** After an election hundreds may be silent, and calling them all would keep the leader from its ticks. */
    private static final int MOST_PROBED = 4;

    /** Its times are on the steady clock. */
    private static final class Word {
        final long heardAtMs;
        final boolean hasRequestsWaiting;
        /** A new leader has yet to hear from the member. */
        final boolean isPresumed;

        long throughMs;

        Word(long heardAtMs, long throughMs, boolean hasRequestsWaiting, boolean isPresumed) {
            this.heardAtMs = heardAtMs;
            this.throughMs = throughMs;
            this.hasRequestsWaiting = hasRequestsWaiting;
            this.isPresumed = isPresumed;
        }

        long silenceMsAt(long nowMs) {
            return nowMs - Math.max(heardAtMs, throughMs);
        }
    }

    private final Clock clock;
    private final ClusterView view;
    private final Predicate<String> refusesConnections;

    /** By member id. */
    private final Map<Integer, Word> words = new TreeMap<>();
    /** These go in the next tick, so that the next leader knows of them. */
    private final Map<Integer, List<Sender>> unrecorded = new TreeMap<>();

    private boolean isNewLeader;

    Doubts(Clock clock, ClusterView view, Predicate<String> refusesConnections) {
        this.clock = clock;
        this.view = view;
        this.refusesConnections = refusesConnections;
    }

    void onLeaderChanged() {
        isNewLeader = true;
        words.clear();
        unrecorded.clear();
    }

    void onVouch(Vouch vouch) {
        long nowMs = clock.steadyMs();
        if (vouch.memberId() < view.members().size()) {
            boolean hasRequests =
                    vouch.waiting().length > 0 || !vouch.newcomers().isEmpty();
            if (!vouch.newcomers().isEmpty()) {
                unrecorded.put(vouch.memberId(), vouch.newcomers());
            }
            words.put(vouch.memberId(), new Word(nowMs, nowMs - vouch.overdueMs(), hasRequests, false));
        }
    }

    /** For each proposal. The previous tick's time is 0 if there was none. */
    void review(long previousTime, long time, Consumer<Decision> decide) {
        long nowMs = clock.steadyMs();
        if (isNewLeader && previousTime > 0) {
            presume(nowMs, nowMs - (time - previousTime));
        }
        isNewLeader = false;
        unrecorded.forEach(
                (id, senders) -> decide.accept(new Decision.Make(new Change.SendersChanged(id, senders, List.of()))));
        unrecorded.clear();
        words.keySet()
                .removeIf(id -> view.member(id).isReserve() || view.member(id).isLost());
        words.forEach((id, word) -> {
            if (!word.hasRequestsWaiting && !view.mayBeSentRows(view.member(id))) {
                word.throughMs = nowMs;
            }
        });
        boolean anyHasStalled = words.values().removeIf(word -> hasStalled(word, nowMs));
        if (words.keySet().removeAll(endedAt(nowMs)) || anyHasStalled) {
            decide.accept(new Decision.AllHeldUp(SilenceWatch.LONG_STALL, false));
        }
        // Such a member may be idle, or only finding its way to this leader. Its reports, or their absence, tell from
        // now on.
        words.values()
                .removeIf(word -> nowMs - word.heardAtMs > (word.isPresumed && !isClear(word) ? LONGEST_MS : KEPT_MS));
        long doubtMs = words.values().stream()
                .mapToLong(word -> Math.min(LONGEST_MS, nowMs - word.throughMs) - LEEWAY_MS)
                .reduce(0, Math::max);
        if (doubtMs > 0) {
            decide.accept(new Decision.Doubt(doubtMs));
        }
    }

    /** Whether the member is known to have stalled no rows so far. */
    boolean isClear(Member member) {
        Word word = words.get(member.id());
        return word == null ? !view.mayBeSentRows(member) : isClear(word);
    }

    private boolean isClear(Word word) {
        return clock.steadyMs() - word.throughMs <= STALLED_MS;
    }

    private boolean hasStalled(Word word, long nowMs) {
        long silenceMs = word.silenceMsAt(nowMs);
        return !word.isPresumed && silenceMs > STALLED_MS && !Patience.excuses(view, silenceMs);
    }

    /** A process that has ended is not back in time, so there is nothing to wait for. */
    private List<Integer> endedAt(long nowMs) {
        return words.entrySet().stream()
                .filter(each -> each.getValue().silenceMsAt(nowMs) > LEEWAY_MS)
                .sorted(Comparator.comparingLong(each -> each.getValue().throughMs))
                .limit(MOST_PROBED)
                .map(Map.Entry::getKey)
                .filter(id -> refusesConnections.test(view.member(id).address()))
                .toList();
    }

    /** The last leader may itself be the node that has stalled. */
    private void presume(long nowMs, long throughMs) {
        for (Member member : view.members()) {
            if (member.up()) {
                words.putIfAbsent(member.id(), new Word(nowMs, throughMs, false, true));
            }
        }
    }
}
