package dev.millrace.cluster.log;

import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.Edition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Names in the view the producers that this node finds behind, so that any node which they move to goes on following them. */
final class Laggards {
    private static final long RENEWED_AFTER_MS = 5_000;
    private static final int MOST_AT_ONCE = 256;

    private final Ticks ticks;

    /** For each stream that has a submission under way, the producers for its next. */
    private final Map<Integer, Set<Integer>> untold = new TreeMap<>();

    Laggards(Ticks ticks) {
        this.ticks = ticks;
    }

    void name(Sender sender) {
        if (!isNews(sender.streamId(), sender.producer()) || !ticks.view().follows(Edition.SIXTH)) {
            return;
        }
        Set<Integer> waiting = untold.get(sender.streamId());
        if (waiting == null) {
            tell(sender.streamId(), Set.of(sender.producer()));
        } else if (waiting.size() < MOST_AT_ONCE) {
            waiting.add(sender.producer());
        }
    }

    private boolean isNews(int streamId, int producer) {
        return ticks.view().time() - ticks.view().spells(streamId).behindAt(producer) >= RENEWED_AFTER_MS;
    }

    private void tell(int streamId, Set<Integer> producers) {
        List<Integer> news = producers.stream()
                .filter(producer -> isNews(streamId, producer))
                .toList();
        if (news.isEmpty()) {
            untold.remove(streamId);
            return;
        }
        Set<Integer> next = new TreeSet<>();
        untold.put(streamId, next);
        ticks.submit(new Submission.Behind(streamId, news), outcome -> tell(streamId, next));
    }
}
