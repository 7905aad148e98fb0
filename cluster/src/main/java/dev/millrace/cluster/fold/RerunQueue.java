package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.LanePartial;
import dev.millrace.cluster.coverage.Rerun;
import dev.millrace.cluster.log.BatchSource;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The reruns that wait for one {@link FoldStage}. Each run serves every replica that asks for it around that time. */
final class RerunQueue {
    private static final int MOST_WAITING = 1024;

    private static final int MOST_GONE_REMEMBERED = 1024;
    private static final long KEEP_RESULT_MS = 1000;

    private record RunName(String lane, List<Long> keys) {}

    private static final class Run {
        final Rerun rerun;

        /** The partitions that each node wants. */
        final Map<String, Integer> askers = new TreeMap<>();

        @Nullable
        LanePartial result;

        Run(Rerun rerun) {
            this.rerun = rerun;
        }
    }

    private final Loop loop;
    private final Messenger messenger;
    private final TickLink ticks;
    private final BatchSource source;
    private final FoldStage stage;
    private final BiPredicate<BatchRef, Lane> isBeingRouted;
    private final int mostRunning;
    private final long budgetBytes;
    private final Map<RunName, Run> runs = new HashMap<>();
    private final Deque<RunName> waiting = new ArrayDeque<>();
    private final LongLinkedOpenHashSet gone = new LongLinkedOpenHashSet();
    private int running;
    private long keptBytes;
    private long rowsRun;

    RerunQueue(
            Loop loop,
            Messenger messenger,
            TickLink ticks,
            BatchSource source,
            FoldStage stage,
            BiPredicate<BatchRef, Lane> isBeingRouted,
            int mostRunning,
            long budgetBytes) {
        this.loop = loop;
        this.messenger = messenger;
        this.ticks = ticks;
        this.source = source;
        this.stage = stage;
        this.isBeingRouted = isBeingRouted;
        this.mostRunning = mostRunning;
        this.budgetBytes = budgetBytes;
    }

    long rowsRun() {
        return rowsRun;
    }

    /** Whether no holder had the batch when it was last wanted. */
    boolean isGone(long key) {
        return gone.contains(key);
    }

    /** The run begins at the next {@link #startRuns}. */
    void take(String asker, Rerun rerun) {
        BatchRef newest = rerun.batches().get(rerun.batches().size() - 1);
        if (newest.tickIndex() > ticks.view().tickIndex()) {
            ticks.hurry();
            return;
        }
        List<BatchRef> batches = rerun.batches().stream()
                .filter(batch -> !stage.isWorkingOn(batch, rerun.lane()) && !isBeingRouted.test(batch, rerun.lane()))
                .toList();
        RunName name = new RunName(
                rerun.lane().name(), batches.stream().map(BatchRef::key).toList());
        Run run = runs.get(name);
        if (run == null) {
            if (batches.isEmpty() || waiting.size() >= MOST_WAITING) {
                return;
            }
            run = new Run(new Rerun(rerun.lane(), rerun.partitionMask(), batches));
            runs.put(name, run);
            waiting.add(name);
        }
        run.askers.merge(asker, rerun.partitionMask(), (before, now) -> before | now);
        answerAskers(run);
    }

    void startRuns() {
        while (running < mostRunning && !waiting.isEmpty()) {
            RunName name = waiting.remove();
            Run run = Objects.requireNonNull(runs.get(name));
            running++;
            LoadedBatch.loadAll(
                    run.rerun.batches(),
                    source,
                    ticks.view().lossAcceptedThrough(),
                    loaded -> {
                        loaded.forEach(batch -> gone.remove(batch.ref().key()));
                        stage.foldAlone(
                                loaded, TickBatch.bitOf(run.rerun.lane()), partials -> finish(name, run, partials));
                        stage.run();
                    },
                    (batch, fetched) -> {
                        noteFailure(batch, fetched);
                        finish(name, run, List.of());
                    });
        }
    }

    private void noteFailure(BatchRef batch, BatchSource.Fetched fetched) {
        if (fetched instanceof BatchSource.Fetched.Gone) {
            gone.add(batch.key());
        }
        if (gone.size() > MOST_GONE_REMEMBERED) {
            gone.removeFirstLong();
        }
    }

    private void finish(RunName name, Run run, List<LanePartial> partials) {
        running--;
        long bytes = partials.stream().mapToLong(LanePartial::byteCount).sum();
        if (!partials.isEmpty()) {
            rowsRun += BatchRef.rowsIn(run.rerun.batches());
            run.result = partials.get(0);
            answerAskers(run);
        }
        if (partials.isEmpty() || keptBytes + bytes > budgetBytes) {
            runs.remove(name);
        } else {
            keptBytes += bytes;
            loop.schedule(KEEP_RESULT_MS, () -> {
                keptBytes -= bytes;
                runs.remove(name);
            });
        }
        startRuns();
    }

    private void answerAskers(Run run) {
        LanePartial result = run.result;
        if (result != null) {
            run.askers.forEach((asker, partitionMask) ->
                    messenger.send(asker, result.only(partition -> (partitionMask & 1 << partition) != 0)));
            run.askers.clear();
        }
    }
}
