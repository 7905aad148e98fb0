package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/** The refusal of a cursor that is followed by results which every replica has lost. Its times are the log's. */
public final class ResultsLost extends MillraceException {
    private static final long serialVersionUID = 1L;

    private final long after;
    private final long until;

    ResultsLost(ShardId shard, long after, long until, long now) {
        super(
                ErrorCode.DATA_LOST,
                "every replica of shard " + shard + " has lost results that end before " + Math.min(until, now));
        this.after = after;
        this.until = until;
    }

    public long until() {
        return until;
    }

    /** Whether the shard has gone on without them, and an operator has accepted a loss since they were due. */
    public boolean isAccepted(ClusterView view) {
        return until <= view.time() && view.losses().isAcceptedAfter(after);
    }
}
