package dev.millrace.cluster.progress;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.commands.Decision.StreamsHeldUp.Severity;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * It takes half a second to tell a stall from a hiccup. Meanwhile windows must stay open, or they could not be marked. So the leader keeps
 * how far each node that serves a stream is known to have held up no rows, and a tick closes windows only through the earliest.
 *
 * <p>Only the node itself can vouch for that, since a request may lie unread in its socket.
 */
final class Doubts {
    /** A vouch is due every 50 ms, and has a little way to come. */
    static final long LEEWAY_MS = 70;

    /** The node has then stood still for longer than results may take. */
    static final long STALLED_MS = 350;

    /** After so long a gap, the vouches that come together may have lain in a relay, and show nothing of the time since they were made. */
    private static final long RELAYED_GAP_MS = 2 * LEEWAY_MS;

    private static final long TOGETHER_MS = 30;

    /** By now a stall has been called one. */
    private static final long LONGEST_MS = 800;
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

        /** Until then, a vouch does not move {@link #throughMs}. */
        long maybeOldUntilMs = Long.MIN_VALUE;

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
    private final StallLog stallLog;

    /** By member id. */
    private final Map<Integer, Word> words = new TreeMap<>();

    Doubts(Clock clock, ClusterView view, Predicate<String> refusesConnections, StallLog stallLog) {
        this.stallLog = stallLog;
        this.clock = clock;
        this.view = view;
        this.refusesConnections = refusesConnections;
    }

    void onLeaderChanged() {
        words.clear();
    }

    void onVouch(Vouch vouch) {
        long nowMs = clock.steadyMs();
        boolean hasRequests = vouch.overdueMs() > 0 || !vouch.newcomers().isEmpty();
        Word word = new Word(nowMs, nowMs - vouch.overdueMs(), hasRequests, false);
        Word last = words.put(vouch.memberId(), word);
        if (last != null && view.topology().tree().parentOf(view.member(vouch.memberId())) != null) {
            word.maybeOldUntilMs = nowMs - last.heardAtMs > RELAYED_GAP_MS ? nowMs + TOGETHER_MS : last.maybeOldUntilMs;
            word.throughMs = nowMs < word.maybeOldUntilMs ? Math.min(word.throughMs, last.throughMs) : word.throughMs;
        }
    }

    /** For a new leader. The last one may itself be the node that has stalled. If it left a doubt in the log, that goes on. */
    void presumeSilentSince(long previousTime, long time) {
        long sealed = view.sealedThrough();
        long silenceMs = time - (sealed < view.time() ? sealed - LEEWAY_MS : previousTime);
        long nowMs = clock.steadyMs();
        for (Member member : view.members()) {
            if (member.up()) {
                words.putIfAbsent(member.id(), new Word(nowMs, nowMs - silenceMs, false, true));
            }
        }
    }

    /** For each proposal, with how long rows may have been waiting by other evidence. */
    void review(Signs signs, long otherMs, Consumer<Decision> decide) {
        long nowMs = clock.steadyMs();
        words.entrySet().removeIf(each -> !matters(view.member(each.getKey()), each.getValue()));
        for (int memberId : stalledAt(nowMs)) {
            words.remove(memberId);
            signs.add(view.member(memberId), Severity.STALLED);
            stallLog.add(StallLog.Cause.SILENT, view.member(memberId).address());
        }
        // Such a member may only be finding its way to this leader. Its reports, or their absence, tell from
        // now on.
        words.values()
                .removeIf(word -> nowMs - word.heardAtMs > (word.isPresumed && !isClear(word) ? LONGEST_MS : KEPT_MS));
        long doubtMs = words.values().stream()
                .mapToLong(word -> Math.min(word.isPresumed ? KEPT_MS : LONGEST_MS, nowMs - word.throughMs) - LEEWAY_MS)
                .reduce(Math.min(LONGEST_MS, otherMs) - LEEWAY_MS, Math::max);
        if (doubtMs > 0) {
            decide.accept(new Decision.Doubt(doubtMs));
        }
    }

    /** Whether the member is known to have stalled no rows so far. */
    boolean isClear(Member member) {
        Word word = words.get(member.id());
        return word == null ? !view.mayHoldRows(member) : isClear(word);
    }

    private boolean isClear(Word word) {
        return clock.steadyMs() - word.throughMs <= STALLED_MS;
    }

    private boolean matters(Member member, Word word) {
        return !member.isReserve() && !member.isLost() && (word.hasRequestsWaiting || view.mayHoldRows(member));
    }

    /** A process that has ended is not back in time, so there is nothing to wait for. */
    private List<Integer> stalledAt(long nowMs) {
        Stream<Integer> silent = words.entrySet().stream()
                .filter(each -> !each.getValue().isPresumed && each.getValue().silenceMsAt(nowMs) > STALLED_MS)
                .map(Map.Entry::getKey);
        Stream<Integer> ended = words.entrySet().stream()
                .filter(each -> each.getValue().silenceMsAt(nowMs) > LEEWAY_MS)
                .sorted(Comparator.comparingLong(each -> each.getValue().throughMs))
                .limit(MOST_PROBED)
                .map(Map.Entry::getKey)
                .filter(id -> refusesConnections.test(view.member(id).address()));
        return Stream.concat(silent, ended).toList();
    }
}
