package dev.millrace.cluster.shards;

import dev.millrace.cluster.results.Spill;
import dev.millrace.engine.ResultBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The results that one run of a fork writes to disk before their step has ended. It is used on the queue of its windows. */
final class Spills {
    /** Breaks off a step whose results have room neither on this disk nor in memory. */
    static final class NoDisk extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final LongFunction<Spill> opener;
    private final List<Spill> untaken = new ArrayList<>();
    private @Nullable Spill open;
    private boolean wasRefused;
    private long advancedTo;

    /** {@code opener} begins a spill of the results after a given time. */
    Spills(LongFunction<Spill> opener, long startTime) {
        this.opener = opener;
        advancedTo = startTime;
    }

    /** False if they must stay in memory. A step that runs out of disk after its first part fails, which frees what it has written. */
    boolean add(ResultBlock part) {
        Spill spill = open == null ? opener.apply(advancedTo) : open;
        if (open == null) {
            untaken.removeIf(earlier -> earlier.isTaken() || earlier.isEmpty());
            untaken.add(spill);
        }
        if (spill.add(part)) {
            open = spill;
        } else if (open != null) {
            throw new NoDisk();
        } else {
            wasRefused = true;
        }
        return open != null;
    }

    /** Ends the step with its last results. Gives all of them, unless it has spilled none. */
    @Nullable
    Spill endStep(long to, ResultBlock rest, boolean hasShed) {
        if (wasRefused && hasShed) {
            // What it shed might have fitted on a replica with more disk.
            throw new NoDisk();
        }
        wasRefused = false;
        Spill whole = open;
        if (whole != null) {
            add(rest);
        }
        open = null;
        advancedTo = to;
        return whole;
    }

    /** For when the run has ended, so that no store will take any more. */
    void deleteUntaken() {
        untaken.stream().filter(spill -> !spill.isTaken()).forEach(Spill::delete);
        untaken.clear();
    }
}
