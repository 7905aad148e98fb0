package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.cluster.view.Topology;
import dev.millrace.engine.Lane;
import java.util.EnumMap;
import java.util.Map;

/**
 * Tells which founding shards have anything to do after a tick. Most ticks only add batches to epochs that are still open, and a shard can
 * read those later. Every shard still hears of each change, and of time passing as often as it would in an idle cluster.
 */
final class TickNews {
    private final ClusterView view;
    /** By lane, the time of the last tick with a batch for it. */
    private final Map<Lane, Long> fedAt = new EnumMap<>(Lane.class);

    private long lastTime;
    private boolean wasSealed = true;
    private boolean isForAll = true;

    TickNews(ClusterView view) {
        this.view = view;
    }

    void onTick(Tick tick) {
        isForAll = !tick.changes().isEmpty()
                || !wasSealed
                || tick.time() / Topology.IDLE_TICK_MS != lastTime / Topology.IDLE_TICK_MS;
        lastTime = tick.time();
        wasSealed = view.sealedThrough() >= tick.time();
        int laneMask = 0;
        for (TickBatch batch : tick.batches()) {
            laneMask |= batch.laneMask();
        }
        for (Lane lane : Lane.values()) {
            if ((laneMask & TickBatch.bitOf(lane)) != 0) {
                fedAt.put(lane, lastTime);
            }
        }
    }

    boolean isForAll() {
        return isForAll;
    }

    /** Whether a shard that has come so far has an epoch to close. */
    boolean concerns(Lane lane, long advancedTo) {
        return advancedTo < (lane.closesEveryTick() ? fedAt.getOrDefault(lane, 0L) : lane.epochStart(lastTime));
    }
}
