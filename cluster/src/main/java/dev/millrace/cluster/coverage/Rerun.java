package dev.millrace.cluster.coverage;

import dev.millrace.engine.Lane;
import java.util.List;

/** Asks for batches of one epoch to be folded again, and sent back as a spare partial for these partitions. */
public record Rerun(Lane lane, int partitionMask, List<BatchRef> batches) {
    public record RerunRequest(List<Rerun> reruns) {}

    /**
     * Sent at once, as a sign of life.
     *
     * @param gone the keys of those batches that were asked for before, and that no holder has
     */
    public record RerunReply(long[] gone) {}
}
