package dev.millrace.cluster.view;

import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import java.util.List;

/** What a request can do for full disks, and so how long it is let into the log as they fill. */
public enum Relief {
    /** Each of its statements drops or purges something, so it cannot be repeated without end. */
    FREES,
    /** It adds nothing but its own bytes: an order to an alarm or a sink, a refusal, or a drop that may change nothing. */
    NONE,
    ADDS;

    /** A query that was purged since has little more to free. */
    private static final long PURGED_LATELY_MS = 60_000;

    public static Relief of(List<Definition> statements, ClusterView view) {
        Relief all = FREES;
        for (int next = 0; next < statements.size() && all != ADDS; next++) {
            Relief one = of(statements.get(next), view);
            all = one.compareTo(all) > 0 ? one : all;
        }
        return all;
    }

    private static Relief of(Definition statement, ClusterView view) {
        boolean frees;
        if (statement instanceof Definition.OfDrop drop) {
            frees = isLive(drop.statement().name(), view);
        } else if (statement instanceof Definition.OfDropWithReaders drop) {
            frees = isLive(drop.statement().name(), view);
        } else if (statement instanceof Definition.OfStreamDrop drop) {
            frees = view.catalog().stream(drop.statement().name()) != null;
        } else if (statement instanceof Definition.OfRetention set) {
            StreamInfo stream = view.catalog().stream(set.statement().name());
            frees = stream != null && set.statement().retentionMs() < stream.retentionMs();
        } else if (statement instanceof Definition.OfPurge purge) {
            frees = view.catalog().lives(purge.statement().name()).stream()
                    .anyMatch(life ->
                            view.purges().through(life.id()) < Math.min(life.endsAt(), view.time() - PURGED_LATELY_MS));
        } else if (statement instanceof Definition.OfReplacement end
                && end.statement().step() == Statement.ReplaceRows.Step.ROLLBACK) {
            frees = view.catalog().findStream(end.statement().staged()) != null;
        } else if (statement instanceof Definition.OfAction
                || statement instanceof Definition.OfIdleAction
                || statement instanceof Definition.OfSinkOrder
                || statement instanceof Definition.OfPlan
                || statement instanceof Definition.OfRefusal) {
            frees = false;
        } else {
            return statement instanceof Definition.OfGuard || statement instanceof Definition.OfPiece ? FREES : ADDS;
        }
        return frees ? FREES : NONE;
    }

    private static boolean isLive(Name query, ClusterView view) {
        return view.catalog().lives(query).stream().anyMatch(life -> !life.isDropped());
    }
}
