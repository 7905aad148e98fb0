package dev.millrace.cluster.control;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Patience;
import dev.millrace.engine.time.Gap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The silences for which {@link Doubts} held no window. A producer may have turned to such a node unseen. So if one turns out to be a stall,
 * its notice reaches back to when the node was last heard.
 */
final class UnheldSilences {
    private record Silence(long from, long notedAt) {}

    private final ClusterView view;
    /** By member id. */
    private final Map<Integer, Silence> silences = new TreeMap<>();

    UnheldSilences(ClusterView view) {
        this.view = view;
    }

    /** Call it again and again while the member is silent. */
    void note(Member member, boolean isUnheld, long from, long time) {
        if (isUnheld || silences.containsKey(member.id())) {
            silences.merge(member.id(), new Silence(from, time), (first, now) -> new Silence(first.from, time));
        }
    }

    /** A silence is kept for a moment after its end, since the node itself may then tell of rows that waited. */
    void review(long time, Consumer<Decision> decide) {
        silences.values().removeIf(silence -> time - silence.notedAt > Patience.MOST_MS);
        silences.values().stream().mapToLong(Silence::from).min().ifPresent(from -> reachBack(from, decide));
    }

    private void reachBack(long from, Consumer<Decision> decide) {
        view.shortfalls().delays().forEach((streamId, spans) -> {
            long toldFrom = spans.get(spans.size() - 1).from();
            if (from < toldFrom && view.spells(streamId).delayedBefore() > view.time()) {
                decide.accept(new Decision.Make(new Change.EarlierDelay(streamId, new Gap(from, toldFrom))));
            }
        });
    }
}
