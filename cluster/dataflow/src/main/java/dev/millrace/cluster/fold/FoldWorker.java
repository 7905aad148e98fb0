package dev.millrace.cluster.fold;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.LargeArrays;
import dev.millrace.cluster.runtime.LearningCost;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.engine.MegaGraph;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Workbench}, with the queue that alone may touch it, as the loop sees them. */
final class FoldWorker {
    /** What any graph takes, for its scratch space. An account that a few of those would use up is charged less. */
    private static final long WORKSPACE_BYTES = 256 << 10;

    /** @param releasedBytes the scratch space that it let go of at its end */
    record Step(
            boolean done,
            long cpuNanos,
            long heldBytes,
            long openBytes,
            long addedBytes,
            long releasedBytes,
            int overflows) {
        /** Its partials may be twice as large next time, but the scratch space that has to be made again will not. */
        long bytesForAnother() {
            return addedBytes + Math.max(0, addedBytes - releasedBytes);
        }
    }

    private final WorkQueue queue;
    private final Workbench bench;
    private final Backlog backlog = new Backlog();
    private final LearningCost learning;
    private final LongSupplier cpuNanos;
    private final MemoryAccount.Share.Holding holding;

    /** Of the live partials that it may have. */
    private final LongSet dueTimes = new LongOpenHashSet();

    private final long workspaceBytes;

    /** Scratch space does not shrink with the heap, so between tasks it is kept only up to this. */
    private final long mostScratchBytes;

    private long openBytes;
    private long bytesInHand;
    private int overflowsKnown;
    private boolean retired;

    FoldWorker(WorkQueue queue, int partitions, LongSupplier cpuNanos, LearningCost learning, Environment environment) {
        this.learning = learning;
        MemoryAccount memory = environment.memory();
        this.queue = queue;
        this.cpuNanos = cpuNanos;
        bench = new Workbench(partitions, environment.cpuCount(), environment.clock()::count);
        workspaceBytes = Math.min(WORKSPACE_BYTES, memory.share(MemoryUse.FOLDS).limitBytes() / 32);
        mostScratchBytes = memory.share(MemoryUse.FOLDS).limitBytes() / 2;
        holding = memory.share(MemoryUse.FOLDS).newHolding();
    }

    int taskCount() {
        return queue.size();
    }

    long bytesInHand() {
        return bytesInHand;
    }

    /** What its live partials hold. */
    long openBytes() {
        return openBytes;
    }

    void change(Consumer<MegaGraph> change) {
        apply(List.of(change));
    }

    /** They wait for {@link #catchUp}, or at the latest for the next step on their stream. */
    void changeSoon(List<Backlog.Update> updates) {
        updates.forEach(backlog::add);
    }

    /** Makes about so many of the changes that wait. */
    void catchUp(int most) {
        apply(backlog.take(most));
    }

    /** How many changes it has yet to be given. */
    int changesBehind() {
        return backlog.size();
    }

    boolean isIdle() {
        return queue.isEmpty();
    }

    boolean hasPartialsDueBy(long time) {
        for (LongIterator ends = dueTimes.iterator(); ends.hasNext(); ) {
            if (ends.nextLong() <= time) {
                return true;
            }
        }
        return false;
    }

    /** Call before the task's first step. */
    void expect(FoldTask task) {
        if (!task.orders.spare()) {
            task.forEachDueTime(dueTimes::add);
            dueTimes.removeIf(end -> end <= task.orders.closedThrough());
        }
    }

    /** A task that is not done after a step must have the worker to itself. */
    void step(FoldTask task, long work, Consumer<Step> then) {
        submit(task, () -> advance(task, work), step -> then.accept(Objects.requireNonNull(step)));
    }

    /** The same, but it gives null if the heap had no room. The worker must then be retired. */
    void tryStep(FoldTask task, long work, Consumer<@Nullable Step> then) {
        submit(task, () -> LargeArrays.tryToMake("a fork's fold", () -> advance(task, work)), then);
    }

    private void submit(FoldTask task, Supplier<@Nullable Step> action, Consumer<@Nullable Step> then) {
        apply(backlog.takeFor(task.streamIds()));
        long inputBytes = task.inputBytes();
        bytesInHand += inputBytes;
        task.overflowsKnown = overflowsKnown;
        queue.<@Nullable Step>submit(action, step -> {
            bytesInHand -= inputBytes;
            if (step != null) {
                overflowsKnown = step.overflows();
                openBytes = step.openBytes();
                holding.resize(retired ? 0 : workspaceBytes + step.heldBytes());
            }
            then.accept(step);
        });
    }

    private Step advance(FoldTask task, long work) {
        long beganNanos = cpuNanos.getAsLong();
        long heldBefore = heldBytes(task);
        boolean done = task.advance(bench, work);
        long addedBytes = Math.max(0, heldBytes(task) - heldBefore) + task.takePassingBytes();
        long scratchBytes = bench.graph.retainedBytes();
        if (done && scratchBytes > mostScratchBytes) {
            bench.graph.releaseScratch();
        }
        return new Step(
                done,
                cpuNanos.getAsLong() - beganNanos,
                heldBytes(task),
                Workbench.bytesIn(bench.live),
                addedBytes,
                scratchBytes - bench.graph.retainedBytes(),
                bench.overflows);
    }

    private void apply(List<Consumer<MegaGraph>> changes) {
        if (!changes.isEmpty()) {
            queue.post(() -> learning.time(changes.size(), () -> changes.forEach(bench::learn)));
        }
    }

    private long heldBytes(FoldTask task) {
        return task.bytes() + Workbench.bytesIn(bench.live) + bench.graph.retainedBytes();
    }

    /** Its open partials are lost. */
    void retire() {
        retired = true;
        holding.resize(0);
    }
}
