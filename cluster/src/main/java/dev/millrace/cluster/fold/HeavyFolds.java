package dev.millrace.cluster.fold;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.HeavyLane;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.Lane;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The fold step of the heavy lanes. Each heavy shard has a stage of its own, so that it can go at its own pace and a rerun
 * for it folds nothing else. Live work that cannot be done soon is dropped: the shard asks for it when it gets there.
 */
public final class HeavyFolds implements Ticks.Listener {
    private static final long LONGEST_WAIT_MS = 400;

    private final Environment environment;
    private final TickLink ticks;
    private final ShardMail mail;
    private final TableSource tables;
    private final long memoryBytes;
    private final Map<ShardId, FoldStage> stages = new LinkedHashMap<>();

    /** It must hear each tick before anything offers it that tick's batches. */
    public HeavyFolds(Environment environment, TickLink ticks, ShardMail mail, TableSource tables, long memoryBytes) {
        this.tables = tables;
        this.environment = environment;
        this.ticks = ticks;
        this.mail = mail;
        this.memoryBytes = memoryBytes;
    }

    /** Takes batches of one tick that this node is folding for the ordinary lanes. */
    public void offer(List<LoadedBatch> batches) {
        for (Lane lane : Lane.HEAVY) {
            HeavyLane heavy = ticks.view().heavyLane(lane);
            if (heavy != null
                    && batches.stream().anyMatch(batch -> batch.ref().batch().concerns(heavy.lane()))) {
                ShardId.allOf(heavy.lane())
                        .filter(shard -> !heavy.isBehind(shard.partition()))
                        .forEach(shard -> offer(batches, stageOf(shard)));
            }
        }
    }

    @Override
    public void onTick(Tick tick) {
        if (!stages.isEmpty()) {
            stages.values().forEach(stage -> stage.learn(tick));
            // By the next turn the tick's own batches have been offered, and can join the partials that it closes.
            environment.loop().execute(() -> stages.values().forEach(FoldStage::run));
        }
    }

    @Override
    public void onViewReplaced() {
        stages.values().forEach(FoldStage::onViewReplaced);
    }

    FoldStage stageOf(ShardId shard) {
        return stages.computeIfAbsent(
                shard,
                unused -> new FoldStage(
                        environment,
                        ticks,
                        Remit.heavy(shard, environment, memoryBytes, tables),
                        partial -> mail.send(partial.only(partition -> partition == shard.partition()))));
    }

    private void offer(List<LoadedBatch> batches, FoldStage stage) {
        if (!stage.isFull() && stage.queueMs() < LONGEST_WAIT_MS) {
            stage.fold(batches, () -> {});
            environment.loop().execute(stage::run);
        }
    }
}
