package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The batches that queries are about to run on. Each goes soon after its tick, so that few outlive a collection. */
public final class BatchCache {
    private static final long AFTER_TICK_MS = 150;
    private static final long WITHOUT_TICK_MS = 5_000;

    /** A collection copies them all, and a rerun can read them from the disk. The newest tick's are kept besides. */
    private static final long MOST_TICKED_BYTES = 4 << 20;

    private record Held(Bytes rows, long arrivedMs) {}

    private record Ticked(List<TickBatch> batches, long atMs, long bytes) {}

    private final Clock clock;
    private final MemoryAccount.Share memory;
    private final Map<BatchId, Held> byArrival = new LinkedHashMap<>();
    private final ArrayDeque<Ticked> ticked = new ArrayDeque<>();
    private long tickedBytes;

    public BatchCache(Clock clock, MemoryAccount.Share memory) {
        this.clock = clock;
        this.memory = memory;
    }

    @Nullable
    Bytes get(BatchId id) {
        Held held = byArrival.get(id);
        return held == null ? null : held.rows();
    }

    void put(BatchId id, Bytes rows) {
        if (byArrival.putIfAbsent(id, new Held(rows, clock.steadyMs())) == null) {
            memory.take(rows.array().length);
            evict();
        }
    }

    public void onTick(Tick tick) {
        if (!tick.batches().isEmpty()) {
            long bytes = 0;
            for (TickBatch batch : tick.batches()) {
                Bytes rows = get(batch.id());
                bytes += rows == null ? 0 : rows.length();
            }
            ticked.add(new Ticked(tick.batches(), clock.steadyMs(), bytes));
            tickedBytes += bytes;
        }
        evict();
    }

    public void evict() {
        long nowMs = clock.steadyMs();
        while (!ticked.isEmpty() && isOldestTickedDue(nowMs)) {
            tickedBytes -= ticked.element().bytes();
            ticked.remove().batches().forEach(batch -> remove(batch.id()));
        }
        while (!byArrival.isEmpty()) {
            Map.Entry<BatchId, Held> oldest = byArrival.entrySet().iterator().next();
            boolean overLimit = memory.isFull() && byArrival.size() > 1;
            if (!overLimit && nowMs - oldest.getValue().arrivedMs() <= WITHOUT_TICK_MS) {
                return;
            }
            remove(oldest.getKey());
        }
    }

    private boolean isOldestTickedDue(long nowMs) {
        return nowMs - ticked.element().atMs() > AFTER_TICK_MS
                || tickedBytes - ticked.getLast().bytes() > MOST_TICKED_BYTES;
    }

    void remove(BatchId id) {
        Held held = byArrival.remove(id);
        if (held != null) {
            memory.giveBack(held.rows().array().length);
        }
    }
}
