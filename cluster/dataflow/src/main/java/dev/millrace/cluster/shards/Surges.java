package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Surge;
import dev.millrace.engine.time.Holds;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** The {@link Surge}s of the streams that one shard follows, as its ticks tell of them. */
final class Surges {
    /**
     * How a watermark has moved in one second of the log.
     *
     * @param usualMs how far it may go in that second with no surge. Round stamps move it seldom, and far
     */
    private record Moves(long second, long from, long to, long usualMs) {}

    /** For each, the time from which a step at its height catches up, and its end. */
    private final NavigableMap<Long, Long> spans = new TreeMap<>();

    /** By stream. Never iterated in order. */
    private final Int2ObjectMap<Moves> lastMoves = new Int2ObjectOpenHashMap<>(0);

    void add(Holds.Hold hold) {
        spans.merge(hold.from(), hold.until(), Math::max);
    }

    /** @param before where the watermark was, for a stream that has yet to be seen moving */
    void add(Change.WatermarkMoved moved, LongSupplier before) {
        long second = Math.floorDiv(moved.time() - 1, Surge.UNIT_MS);
        Moves last = Objects.requireNonNullElseGet(
                lastMoves.get(moved.streamId()), () -> new Moves(second, before.getAsLong(), 0, Surge.UNIT_MS));
        Moves moves = last.second == second
                ? new Moves(second, last.from, moved.watermark(), last.usualMs)
                : new Moves(
                        second,
                        last.to,
                        moved.watermark(),
                        Math.max(Surge.UNIT_MS, Math.min(last.to - last.from, (second - last.second) * Surge.UNIT_MS)));
        lastMoves.put(moved.streamId(), moves);
        long more = Math.min(Surge.HIGHEST, (moves.to - moves.from) / moves.usualMs) - 1;
        if (more > 0) {
            add(new Holds.Hold(moved.time() - more * Surge.UNIT_MS, moved.time()));
        }
    }

    void keep(IntPredicate streamIds) {
        lastMoves.keySet().removeIf(streamId -> !streamIds.test(streamId));
    }

    /** That of the highest surge in the step between these times. No later step may begin earlier. */
    int heightIn(long from, long to) {
        Map.Entry<Long, Long> first = spans.firstEntry();
        // A watermark on the data is let go by the tick after a hold.
        while (first != null && first.getValue() + Surge.UNIT_MS <= from) {
            spans.pollFirstEntry();
            first = spans.firstEntry();
        }
        return first == null ? 1 : Surge.heightOf(Math.min(to, first.getValue()) - first.getKey());
    }
}
