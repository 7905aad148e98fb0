package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Tick;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A tick in which a shard finds the changes of its own streams without a look at the others. One tick may bring some for each stream. */
final class IndexedTick {
    /** To go through fewer changes costs less than an index. */
    private static final int LEAST_INDEXED = 64;

    private static final int NO_STREAM = -1;
    private static final int END = -1;

    private final Tick tick;

    /** Each stream's changes are chained by their positions, last first. Both are empty unless it {@link #isLarge}. */
    private final Int2IntOpenHashMap lastByStream;

    private final int[] previous;

    IndexedTick(Tick tick) {
        this.tick = tick;
        previous = new int[isLarge() ? tick.changes().size() : 0];
        lastByStream = new Int2IntOpenHashMap(previous.length / 2);
        lastByStream.defaultReturnValue(END);
        for (int position = 0; position < previous.length; position++) {
            previous[position] = lastByStream.put(streamOf(tick.changes().get(position)), position);
        }
    }

    Tick tick() {
        return tick;
    }

    boolean isLarge() {
        return tick.changes().size() >= LEAST_INDEXED;
    }

    /** Those of these streams, and those of no one stream, in the tick's order. */
    List<Change> changesFor(IntSet streamIds) {
        List<Change> all = tick.changes();
        if (all.isEmpty()) {
            return all;
        } else if (lastByStream.size() <= streamIds.size()) {
            return all.stream()
                    .filter(change -> streamOf(change) == NO_STREAM || streamIds.contains(streamOf(change)))
                    .flatMap(change -> partFor(streamIds, change))
                    .toList();
        }
        IntList positions = new IntArrayList();
        addPositions(NO_STREAM, positions);
        streamIds.forEach(streamId -> addPositions(streamId, positions));
        return positions
                .intStream()
                .sorted()
                .mapToObj(all::get)
                .flatMap(change -> partFor(streamIds, change))
                .toList();
    }

    private static Stream<Change> partFor(IntSet streamIds, Change change) {
        if (!(change instanceof Change.SpellsChanged all)) {
            return Stream.of(change);
        }
        IntStream shared = all.streams().size() <= streamIds.size()
                ? all.streams().ids().filter(streamIds::contains)
                : streamIds.intStream().filter(all.streams()::contains).sorted();
        return shared.mapToObj(all.step()::forStream);
    }

    private void addPositions(int streamId, IntList into) {
        for (int position = lastByStream.get(streamId); position != END; position = previous[position]) {
            into.add(position);
        }
    }

    private static int streamOf(Change change) {
        return change instanceof Change.OfStream own ? own.streamId() : NO_STREAM;
    }
}
