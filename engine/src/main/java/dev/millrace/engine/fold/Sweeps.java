package dev.millrace.engine.fold;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A graph's {@link Sweep}s that hold rows or room for them, and the scratch space that they share. */
final class Sweeps {
    final SweepRules rules;
    final IntArrayList stretches = new IntArrayList(0);

    private final FoldWorkspace work;
    private final List<Sweep> used = new ArrayList<>();

    /** Most graphs never need it. */
    private @Nullable StepRunner runner;

    Sweeps(SweepRules rules, FoldWorkspace work) {
        this.rules = rules;
        this.work = work;
    }

    StepRunner runner() {
        runner = runner == null ? new StepRunner(work) : runner;
        return runner;
    }

    void onUsed(Sweep sweep) {
        if (!used.contains(sweep)) {
            used.add(sweep);
        }
    }

    /** Among those in which rows wait. */
    List<Sweep> waiting(Predicate<Sweep> test) {
        return used.isEmpty()
                ? List.of()
                : used.stream()
                        .filter(sweep -> sweep.hasRows() && test.test(sweep))
                        .toList();
    }

    /** The time, or that of the earliest row that waits if that is before. */
    long earliestOr(long time) {
        long earliest = time;
        for (Sweep sweep : used) {
            earliest = sweep.hasRows() ? Math.min(earliest, sweep.earliest) : earliest;
        }
        return earliest;
    }

    long waitingBytes() {
        long bytes = 0;
        for (Sweep sweep : used) {
            bytes += sweep.waitingBytes();
        }
        return bytes;
    }

    long retainedBytes() {
        long bytes = 0;
        for (Sweep sweep : used) {
            bytes += sweep.retainedBytes();
        }
        return bytes;
    }

    void releaseUnusedSince(long time) {
        used.removeIf(sweep -> {
            boolean isUnused = !sweep.hasRows() && sweep.latest < time;
            if (isUnused) {
                sweep.release();
            }
            return isUnused;
        });
        runner = used.isEmpty() ? null : runner;
    }
}
