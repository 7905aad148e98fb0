package dev.millrace.cluster.reruns;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.runtime.Timed;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import java.util.List;

/**
 * Asks about batches of one epoch that some of a node's replicas lack: one fork's, or founding shards' of one lane.
 *
 * @param insists they are to be folded again unless their first run is still under way. Otherwise it only asks whether it is
 * @param forReducers it is the epoch's reducers that lack them, and are to be sent them
 * @param wantedForMs the asker will have asked again by then, if it still lacks them
 */
public record Rerun(
        Lane lane, int[] partitions, List<BatchRef> batches, boolean insists, boolean forReducers, long wantedForMs) {
    private static final int FORKS_SLOWER = 4;

    public enum Status {
        /** A partial is still to come from this node. */
        WORKING,
        /** Whatever this node has sent went ahead of the reply. */
        IDLE,
        /** When one of the batches was last wanted, no holder had it. */
        GONE,
        /** One of the epoch's batches is too much for a partial of this fork, so the asker must read the epoch in parts. */
        TOO_LARGE
    }

    public record RerunRequest(List<Rerun> reruns) implements Timed {}

    /** Sent at once, with a status for each rerun. */
    public record RerunReply(List<Status> statuses) {}

    /** The same for all that one run would serve. */
    public static ShardId servedAs(ShardId shard) {
        return shard.isForked() ? shard : new ShardId(shard.lane(), 0);
    }

    /** Forks are background work, so their deadlines and turns are this many times as long. */
    static int timeFactorOf(ShardId shard) {
        return shard.isForked() ? FORKS_SLOWER : 1;
    }

    ShardId served() {
        return servedAs(new ShardId(lane, partitions[0]));
    }
}
