package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Reach;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Submission;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells the log how far this node's shards have come, many in one submission, until the log knows. */
final class Reaches {
    private static final int MOST_UNANSWERED = 8;
    private static final long RETRY_MS = 50;

    private final Ticks ticks;
    private final Loop loop;
    private final Map<ShardId, Long> untold = new LinkedHashMap<>();
    private int unanswered;

    Reaches(Ticks ticks, Loop loop) {
        this.ticks = ticks;
        this.loop = loop;
    }

    void raise(Reach reach) {
        if (untold.isEmpty()) {
            loop.execute(this::tell);
        }
        untold.merge(reach.shard(), reach.time(), Math::max);
    }

    private void tell() {
        if (unanswered == MOST_UNANSWERED) {
            return;
        }
        List<Reach> news = untold.entrySet().stream()
                .map(entry -> new Reach(entry.getKey(), entry.getValue()))
                .filter(ticks.view().shardMap()::isNews)
                .toList();
        untold.clear();
        if (!news.isEmpty()) {
            unanswered++;
            ticks.submit(new Submission.RaiseReaches(news), outcome -> {
                unanswered--;
                if (!(outcome instanceof Outcome.Done)) {
                    loop.schedule(RETRY_MS, () -> news.forEach(this::raise));
                }
                loop.execute(this::tell);
            });
        }
    }
}
