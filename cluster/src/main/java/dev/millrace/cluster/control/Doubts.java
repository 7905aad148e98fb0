package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.sequencer.Decision;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * It takes half a second to tell a stall from a hiccup. Meanwhile windows must stay open, or they could not be marked. So the leader keeps
 * how far each node has vouched for itself, and a tick closes windows only through the earliest.
 */
final class Doubts {
    /** A vouch is due every 50 ms, and has a little way to come. */
    private static final long LEEWAY_MS = 70;

    /** The node has then stood still for longer than results may take. */
    private static final long STALLED_MS = 350;

    /** By now a stall has been called one. */
    private static final long LONGEST_MS = Patience.MOST_MS + 100;

    /**
     * Both times are on the steady clock.
     *
     * @param isPresumed a new leader has yet to hear from the member
     */
    private record Word(long heardAtMs, long throughMs, boolean isPresumed) {}

    private final Clock clock;
    private final ClusterView view;
    private final Predicate<String> refusesConnections;

    /** By member id. */
    private final Map<Integer, Word> words = new TreeMap<>();

    private boolean isNewLeader;

    Doubts(Clock clock, ClusterView view, Predicate<String> refusesConnections) {
        this.clock = clock;
        this.view = view;
        this.refusesConnections = refusesConnections;
    }

    void onLeaderChanged() {
        isNewLeader = true;
        words.clear();
    }

    void onVouch(Vouch vouch) {
        long nowMs = clock.steadyMs();
        if (vouch.memberId() < view.members().size()) {
            words.put(vouch.memberId(), new Word(nowMs, nowMs - vouch.overdueMs(), false));
        }
    }

    /** For each proposal. The previous tick's time is 0 if there was none. */
    void review(long previousTime, long time, Consumer<Decision> decide) {
        long nowMs = clock.steadyMs();
        if (isNewLeader && previousTime > 0) {
            presume(new Word(nowMs, nowMs - (time - previousTime), true));
        }
        isNewLeader = false;
        words.keySet()
                .removeIf(id -> view.member(id).isReserve() || view.member(id).standing() == Member.Standing.LOST);
        if (words.entrySet().removeIf(each -> hasStalled(view.member(each.getKey()), each.getValue(), nowMs))) {
            decide.accept(new Decision.AllHeldUp(SilenceWatch.STALL, false));
        }
        // Such a member may only be finding its way to this leader. Its reports, or their absence, have told by now.
        words.values().removeIf(word -> word.isPresumed && nowMs - word.heardAtMs > LONGEST_MS);
        long doubtMs = words.values().stream()
                .mapToLong(word -> Math.min(LONGEST_MS, nowMs - word.throughMs) - LEEWAY_MS)
                .reduce(0, Math::max);
        if (doubtMs > 0) {
            decide.accept(new Decision.Doubt(doubtMs));
        }
    }

    /** A process that has ended is not back in time, so there is nothing to wait for. */
    private boolean hasStalled(Member member, Word last, long nowMs) {
        return (nowMs - last.heardAtMs > STALLED_MS && !last.isPresumed)
                || (nowMs - last.heardAtMs > LEEWAY_MS && refusesConnections.test(member.address()));
    }

    /** The last leader may itself be the node that has stalled. */
    private void presume(Word presumed) {
        for (Member member : view.members()) {
            if (member.up()) {
                words.putIfAbsent(member.id(), presumed);
            }
        }
    }
}
