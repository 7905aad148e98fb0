package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.sequencer.Decision;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.cluster.view.Stranded.Sender;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * It takes half a second to tell a stall from a hiccup. Meanwhile windows must stay open, or they could not be marked. So the leader keeps
 * how far each node is known to have held up no rows, and a tick closes windows only through the earliest.
 *
 * <p>A node vouches for that itself. While it does not, its producers do so by getting their requests through elsewhere.
 */
final class Doubts {
    /** A vouch is due every 50 ms, and has a little way to come. */
    private static final long LEEWAY_MS = 70;

    /** The node has then stood still for longer than results may take. */
    private static final long STALLED_MS = 350;

    /** By now a stall has been called one. */
    private static final long LONGEST_MS = Patience.MOST_MS + 100;
    /** By now the node's reports have been missed, however many nodes there are. */
    private static final long KEPT_MS = 1500;
    /** After an election hundreds may be silent, and calling them all would keep the leader from its ticks. */
    private static final int MOST_PROBED = 4;

    /** Its times are on the steady clock. */
    private static final class Word {
        final long heardAtMs;
        final long[] producers;
        /** A new leader has yet to hear from the member. */
        final boolean isPresumed;

        long throughMs;

        Word(long heardAtMs, long throughMs, long[] producers, boolean isPresumed) {
            this.heardAtMs = heardAtMs;
            this.throughMs = throughMs;
            this.producers = producers;
            this.isPresumed = isPresumed;
        }

        long silenceMsAt(long nowMs) {
            return nowMs - Math.max(heardAtMs, throughMs);
        }
    }

    private final Clock clock;
    private final ClusterView view;
    private final ProducerTrails trails;
    private final Predicate<String> refusesConnections;

    /** By member id. */
    private final Map<Integer, Word> words = new TreeMap<>();
    /** These go in the next tick, so that the next leader knows of them. */
    private final Map<Integer, List<Sender>> unrecorded = new TreeMap<>();

    private boolean isNewLeader;

    Doubts(Clock clock, ClusterView view, ProducerTrails trails, Predicate<String> refusesConnections) {
        this.clock = clock;
        this.view = view;
        this.trails = trails;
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
            long[] producers = LongStream.concat(
                            Arrays.stream(vouch.waiting()),
                            vouch.newcomers().stream().mapToLong(Sender::producer))
                    .toArray();
            if (!vouch.newcomers().isEmpty()) {
                unrecorded.put(vouch.memberId(), vouch.newcomers());
            }
            words.put(vouch.memberId(), new Word(nowMs, nowMs - vouch.overdueMs(), producers, false));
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
                .removeIf(id -> view.member(id).isReserve() || view.member(id).standing() == Member.Standing.LOST);
        words.forEach((id, word) -> {
            if (nowMs - word.throughMs > LEEWAY_MS) {
                word.throughMs = Math.max(word.throughMs, producersThroughMs(view.member(id), word, nowMs));
            }
        });
        boolean anyHasStalled =
                words.values().removeIf(word -> !word.isPresumed && word.silenceMsAt(nowMs) > STALLED_MS);
        if (words.keySet().removeAll(endedAt(nowMs)) || anyHasStalled) {
            decide.accept(new Decision.AllHeldUp(SilenceWatch.STALL, false));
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

    /** Producers with no name cannot be followed, and may have turned to any node. */
    private long producersThroughMs(Member member, Word word, long nowMs) {
        if (view.doubtsEverySilence()) {
            return ProducerTrails.NEVER;
        }
        long throughMs =
                trails.wereUnnamedDueAt(word.throughMs) && view.mayBeSentRows(member) ? ProducerTrails.NEVER : nowMs;
        for (long producer : word.producers) {
            throughMs = Math.min(throughMs, trails.clearThroughMs(producer));
        }
        for (Sender sender : view.sendersOf(member)) {
            if (!trails.hadStoppedBy(sender.producer(), word.throughMs)) {
                throughMs = Math.min(throughMs, trails.clearThroughMs(sender.producer()));
            }
        }
        return throughMs;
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
        trails.onNewLeader(throughMs);
        for (Member member : view.members()) {
            if (member.up()) {
                words.putIfAbsent(member.id(), new Word(nowMs, throughMs, new long[0], true));
            }
        }
    }
}
