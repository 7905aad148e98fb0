package dev.millrace.cluster.admission;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Lane;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** Watches how late this node's replicas are. A report alone would miss the moments when most windows close. */
public final class StrainMeter implements Ticks.Listener {
    /** A report carries the peak of this span and the last, so between them reports miss nothing. */
    private static final long SPAN_MS = 250;

    private final Consumer<ObjLongConsumer<ShardId>> forEachLag;
    private long[] overdueMs = new long[ClusterView.PARTITIONS];
    private long[] overdueBeforeMs = new long[ClusterView.PARTITIONS];
    private long span;

    public StrainMeter(Consumer<ObjLongConsumer<ShardId>> forEachLag) {
        this.forEachLag = forEachLag;
    }

    @Override
    public void onTick(Tick tick) {
        if (tick.time() / SPAN_MS != span) {
            span = tick.time() / SPAN_MS;
            overdueBeforeMs = overdueMs;
            overdueMs = new long[ClusterView.PARTITIONS];
        }
        forEachLag.accept((shard, lagMs) -> {
            Lane lane = shard.lane();
            // A heavy lane may be as late as it likes.
            if (!lane.isHeavy()) {
                long oldestOpenEnd = lane.epochEnd(lane.epochStart(tick.time()) - lagMs);
                overdueMs[shard.partition()] = Math.max(overdueMs[shard.partition()], tick.time() - oldestOpenEnd);
            }
        });
    }

    @Override
    public void onViewReplaced() {}

    public NodeReport.Strain strain(long stallMs) {
        long[] peaksMs = new long[ClusterView.PARTITIONS];
        Arrays.setAll(peaksMs, partition -> Math.max(overdueMs[partition], overdueBeforeMs[partition]));
        return new NodeReport.Strain(stallMs, peaksMs);
    }
}
