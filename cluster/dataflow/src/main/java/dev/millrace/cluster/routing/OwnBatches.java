package dev.millrace.cluster.routing;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.fold.FoldStage;
import dev.millrace.cluster.fold.LoadedBatch;
import dev.millrace.cluster.fold.Shadows;
import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.StageDelay;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Folds the batches that entered here, as ticks take them in, and those that this node is the shadow of. No records move after their tick. */
public final class OwnBatches implements Ticks.Listener {
    /** A tick's batches are cut into jobs of about this size, so that several threads can share them. */
    private static final int ROWS_IN_JOB = 32_000;

    /** The jobs of one tick. */
    private static final class Round {
        final List<Runnable> waiting = new ArrayList<>();
        int jobsLeft;
    }

    private final Ticks ticks;
    private final BatchSource source;
    private final FoldStage stage;
    private final StageDelay delay;
    private final Long2ObjectMap<Round> roundsByAcceptedAt = new Long2ObjectOpenHashMap<>();
    private long rowsFolded;
    private long rowsShadowed;

    public OwnBatches(Clock clock, Ticks ticks, BatchSource source, FoldStage stage) {
        this.ticks = ticks;
        this.source = source;
        this.stage = stage;
        delay = new StageDelay(clock);
    }

    @Override
    public void onTick(Tick tick) {
        stage.learn(tick);
        Member self = ticks.self();
        if (self != null && !tick.batches().isEmpty()) {
            List<BatchRef> all = BatchRef.allOf(tick);
            List<BatchRef> entered = all.stream()
                    .filter(ref -> ref.batch().id().incarnation() == self.incarnation())
                    .toList();
            BatchRef.inRunsOf(ROWS_IN_JOB, entered).forEach(run -> fold(run, tick));
            if (ticks.view().routes().newest().hasShadows()) {
                shadow(all, self);
            }
        }
        stage.run();
    }

    @Override
    public void onViewReplaced() {
        stage.onViewReplaced();
    }

    public StepCounts counts() {
        return new StepCounts("fold", rowsFolded, 0, 0);
    }

    public StepCounts shadowCounts() {
        return new StepCounts("shadow", 0, 0, rowsShadowed);
    }

    double cpuMsPerRow() {
        return stage.cpuMsPerRow();
    }

    public double delayMs() {
        return delay.expectedMs();
    }

    /** Runs the task once the records that entered here with this stamp have been folded. */
    void afterFolding(long acceptedAt, Runnable task) {
        Round round = roundsByAcceptedAt.get(acceptedAt);
        if (round == null) {
            task.run();
        } else {
            round.waiting.add(task);
        }
    }

    /** Only what is in memory is worth it. */
    private void shadow(List<BatchRef> batches, Member self) {
        List<LoadedBatch> held = new ArrayList<>(0);
        for (BatchRef ref : batches) {
            boolean isOurs = ref.entryNode() != self.id() && Shadows.shadowOf(ref) == self.id();
            Bytes bytes = isOurs ? source.cached(ref.batch().id()) : null;
            if (bytes != null) {
                held.add(new LoadedBatch(ref, bytes));
            }
        }
        if (!held.isEmpty()) {
            rowsShadowed += stage.shadow(held);
        }
    }

    /** A batch that cannot be loaded is left to the shards, which will ask for it. */
    private void fold(List<BatchRef> run, Tick tick) {
        long acceptedAt = tick.acceptedAt();
        Round round = roundsByAcceptedAt.computeIfAbsent(acceptedAt, unused -> new Round());
        round.jobsLeft++;
        StageDelay.Visit visit = delay.begin();
        Runnable done = () -> {
            visit.end();
            if (--round.jobsLeft == 0) {
                roundsByAcceptedAt.remove(acceptedAt);
                round.waiting.forEach(Runnable::run);
            }
        };
        LoadedBatch.loadAll(
                run,
                source,
                batches -> {
                    rowsFolded += BatchRef.rowsIn(run);
                    stage.fold(batches, done);
                },
                (ref, fetched) -> done.run());
    }
}
