package dev.millrace.cluster.sinks;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Gathers the requests of a moment, and passes on those of each kind together. */
final class Gatherer<K, T> {
    private static final long MOMENT_MS = 1;

    private final PatternAttempt whole;
    private final int most;
    private final BiConsumer<K, List<T>> send;
    private Map<K, List<T>> waiting = new LinkedHashMap<>();

    Gatherer(PatternAttempt whole, int most, BiConsumer<K, List<T>> send) {
        this.whole = whole;
        this.most = most;
        this.send = send;
    }

    void add(K kind, T request) {
        if (waiting.isEmpty()) {
            whole.after(MOMENT_MS, this::flush);
        }
        waiting.computeIfAbsent(kind, any -> new ArrayList<>()).add(request);
    }

    private void flush() {
        Map<K, List<T>> due = waiting;
        waiting = new LinkedHashMap<>();
        due.forEach((kind, all) -> {
            for (int from = 0; from < all.size(); from += most) {
                send.accept(kind, List.copyOf(all.subList(from, Math.min(all.size(), from + most))));
            }
        });
    }
}
