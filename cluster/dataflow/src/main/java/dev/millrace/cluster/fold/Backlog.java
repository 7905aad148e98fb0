package dev.millrace.cluster.fold;

import dev.millrace.engine.MegaGraph;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** What a graph has yet to be told. A batch needs only its own stream's changes, so no stream waits for a burst on another. */
final class Backlog {
    static final int EVERY_STREAM = -1;

    record Update(int streamId, Consumer<MegaGraph> action) {}

    private final Map<Integer, Queue<Consumer<MegaGraph>>> byStream = new LinkedHashMap<>();

    int size() {
        int size = 0;
        for (Queue<Consumer<MegaGraph>> waiting : byStream.values()) {
            size += waiting.size();
        }
        return size;
    }

    void add(Update update) {
        byStream.computeIfAbsent(update.streamId(), absent -> new ArrayDeque<>())
                .add(update.action());
    }

    /** All that batches of these streams need. */
    List<Consumer<MegaGraph>> takeFor(IntStream streamIds) {
        if (byStream.isEmpty()) {
            return List.of();
        }
        List<Consumer<MegaGraph>> taken = new ArrayList<>();
        IntStream.concat(IntStream.of(EVERY_STREAM), streamIds).forEach(streamId -> {
            Queue<Consumer<MegaGraph>> waiting = byStream.remove(streamId);
            taken.addAll(waiting == null ? List.of() : waiting);
        });
        return taken;
    }

    /** Those for every stream, and so many others. */
    List<Consumer<MegaGraph>> take(int most) {
        List<Consumer<MegaGraph>> taken = new ArrayList<>(takeFor(IntStream.empty()));
        for (Iterator<Queue<Consumer<MegaGraph>>> streams = byStream.values().iterator();
                streams.hasNext() && taken.size() < most; ) {
            Queue<Consumer<MegaGraph>> waiting = streams.next();
            while (!waiting.isEmpty() && taken.size() < most) {
                taken.add(waiting.remove());
            }
            if (waiting.isEmpty()) {
                streams.remove();
            }
        }
        return taken;
    }
}
