package dev.millrace.cluster.shards;

import dev.millrace.cluster.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.Set;

/** The runs that wait to take a step which is larger than usual. A node has one such step under way at a time. */
final class OversizedSteps {
    private final Loop loop;
    private final Set<ShardRun> line = new LinkedHashSet<>();

    OversizedSteps(Loop loop) {
        this.loop = loop;
    }

    /** Returns whether it is the run's turn. If not, it is run again when it is. */
    boolean join(ShardRun run) {
        line.add(run);
        return isTurnOf(run);
    }

    boolean isTurnOf(ShardRun run) {
        return !line.isEmpty() && line.iterator().next().equals(run);
    }

    void leave(ShardRun run) {
        boolean hadTurn = isTurnOf(run);
        line.remove(run);
        if (hadTurn && !line.isEmpty()) {
            loop.execute(line.iterator().next()::run);
        }
    }
}
