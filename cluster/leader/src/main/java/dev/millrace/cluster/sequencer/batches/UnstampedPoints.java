package dev.millrace.cluster.sequencer.batches;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * The hashes of the lines without a timestamp that each stream has taken from nodes of releases 0.4.0 and 0.5.0, which had their repeats
 * refused. It only replays their logs and serves their requests until an upgrade is finalized.
 */
final class UnstampedPoints {
    private static final int MOST = 250_000;

    /** In rising order. */
    record Saved(int streamId, long[] lines) {}

    private final Int2ObjectMap<LongSet> byStream = new Int2ObjectRBTreeMap<>();
    private int count;

    boolean has(int streamId, long line) {
        return byStream.getOrDefault(streamId, LongSet.of()).contains(line);
    }

    long bytes() {
        return 2L * Long.BYTES * count;
    }

    int room() {
        return MOST - count;
    }

    void add(int streamId, long line) {
        count += byStream.computeIfAbsent(streamId, id -> new LongOpenHashSet()).add(line) ? 1 : 0;
    }

    void forget(int streamId) {
        LongSet lines = byStream.remove(streamId);
        count -= lines == null ? 0 : lines.size();
    }

    List<Saved> snapshot() {
        return byStream.int2ObjectEntrySet().stream()
                .map(each -> new Saved(
                        each.getIntKey(), each.getValue().longStream().sorted().toArray()))
                .toList();
    }

    void restore(List<Saved> saved) {
        byStream.clear();
        count = 0;
        for (Saved each : saved) {
            byStream.put(each.streamId(), new LongOpenHashSet(each.lines()));
            count += each.lines().length;
        }
    }
}
