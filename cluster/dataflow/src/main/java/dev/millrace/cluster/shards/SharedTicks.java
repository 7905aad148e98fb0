package dev.millrace.cluster.shards;

import dev.millrace.cluster.log.history.TickHistory;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Tick;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where a node's shards get their ticks. They all read the same ones, so a large one is decoded and indexed once for them all. */
final class SharedTicks {
    private static final long BYTES_PER_CHANGE = 60;

    /** Shards replay from checkpoints that are seconds apart, and each second of a stall may bring a few changes for every stream. */
    private static final long SHARES_KEPT = 2;

    private final Ticks ticks;
    private final TickHistory history;
    private final long mostChanges;

    /** By index, the one that was read longest ago first. */
    private final Map<Long, IndexedTick> large = new LinkedHashMap<>(16, 0.75f, true);

    /** By the index from which the history is being read. */
    private final Map<Long, List<Consumer<List<IndexedTick>>>> readers = new HashMap<>();

    private long keptChanges;

    /** Its size goes by the share. It always keeps the last large tick that was read. */
    SharedTicks(Ticks ticks, TickHistory history, MemoryAccount.Share share) {
        this.ticks = ticks;
        this.history = history;
        mostChanges = SHARES_KEPT * share.limitBytes() / BYTES_PER_CHANGE;
    }

    boolean hasIndexed(long index) {
        return kept(index) != null;
    }

    /** Null if it is no longer in memory. */
    @Nullable
    IndexedTick recent(long index) {
        IndexedTick kept = kept(index);
        if (kept != null) {
            return kept;
        }
        Tick tick = ticks.recent(index);
        return tick == null ? null : indexed(tick);
    }

    /** See {@link TickHistory#read}. */
    void read(long fromIndex, Consumer<List<IndexedTick>> then) {
        List<Consumer<List<IndexedTick>>> waiting = readers.computeIfAbsent(fromIndex, index -> new ArrayList<>());
        waiting.add(then);
        if (waiting.size() == 1) {
            history.read(fromIndex, old -> {
                readers.remove(fromIndex);
                List<IndexedTick> page = old.stream().map(this::indexed).toList();
                waiting.forEach(reader -> reader.accept(page));
            });
        }
    }

    /** Lets go of the ticks that the cut has passed. */
    void forgetOld() {
        while (!large.isEmpty() && eldest().time() < ticks.view().cut().time()) {
            forget(eldest());
        }
    }

    private @Nullable IndexedTick kept(long index) {
        IndexedTick kept = large.isEmpty() ? null : large.get(index);
        if (kept != null && ticks.view().losses().hasNoTickAt(kept.tick().time())) {
            forget(kept.tick());
            return null;
        }
        return kept;
    }

    private IndexedTick indexed(Tick tick) {
        IndexedTick kept = kept(tick.index());
        if (kept != null) {
            return kept;
        }
        IndexedTick made = new IndexedTick(tick);
        if (made.isLarge()) {
            large.put(tick.index(), made);
            keptChanges += tick.changes().size();
            while (keptChanges > mostChanges && large.size() > 1) {
                forget(eldest());
            }
        }
        return made;
    }

    private Tick eldest() {
        return large.values().iterator().next().tick();
    }

    private void forget(Tick tick) {
        large.remove(tick.index());
        keptChanges -= tick.changes().size();
    }
}
