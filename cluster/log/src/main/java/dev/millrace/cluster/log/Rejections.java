package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.records.Name;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the rows that enter streams of rejected rows through this node. Their writers were told 204 or nothing, so operators must hear. */
final class Rejections {
    private static final int SHOWN_MINUTES = 10;
    private static final int MOST_SHOWN = 10;

    private final Clock clock;
    private final Map<String, Long> lastMsByStream = new TreeMap<>();
    private long count;

    Rejections(Clock clock) {
        this.clock = clock;
    }

    void onEntered(Name stream, int rows) {
        count += rows;
        lastMsByStream.put(stream.written(), clock.steadyMs());
    }

    long count() {
        return count;
    }

    /** They hold no count, since the log has a line for each new sentence. */
    List<String> problems() {
        lastMsByStream.values().removeIf(lastMs -> clock.steadyMs() - lastMs > SHOWN_MINUTES * 60_000L);
        return lastMsByStream.keySet().stream()
                .limit(MOST_SHOWN)
                .map(stream -> "Rows were rejected in the last " + SHOWN_MINUTES + " minutes. The stream " + stream
                        + " has them, with the reasons.")
                .toList();
    }
}
