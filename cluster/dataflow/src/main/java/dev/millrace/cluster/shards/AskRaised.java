package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lookup;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.RaisedNow;
import dev.millrace.engine.WindowShard;
import dev.millrace.records.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks a replica what some of a shard's alarms have raised, at this time or a later one. With a lookup, it asks for latest rows. */
public record AskRaised(
        ShardId shard,
        long[] queryIds,
        long notBefore,
        @Nullable Lookup lookup) {
    public sealed interface Reply permits Answer, NotNow, TooLarge {}

    /** It leaves out the alarms that the shard is not running. */
    public record Answer(long asOf, List<OfAlarm> alarms, List<QueryStop> stops) implements Reply {}

    public record OfAlarm(long queryId, RaisedNow raised) {}

    /** The replica is behind, or busy with other askers. */
    public record NotNow() implements Reply {}

    public record TooLarge() implements Reply {}

    /** Reads the answer from a shard that has just advanced to this time. */
    public Reply answerFrom(WindowShard windows, long asOf, List<QueryStop> stops) {
        List<OfAlarm> alarms = new ArrayList<>();
        long bytes = 0;
        for (long queryId : queryIds) {
            RaisedNow raised = lookup == null ? windows.raised(queryId) : windows.latest(queryId, lookup);
            if (raised != null) {
                bytes += raised.rows().length();
                if (bytes > Limits.ALARM_RESULT_BYTES) {
                    return new TooLarge();
                }
                alarms.add(new OfAlarm(queryId, raised));
            }
        }
        return new Answer(asOf, alarms, stops);
    }

    /** The view must be the replica's own, which knows every loss that the replica has gone past. */
    Reply markingLosses(Reply reply, ClusterView view) {
        if (lookup == null || !(reply instanceof Answer answer)) {
            return reply;
        }
        List<OfAlarm> marked = answer.alarms().stream()
                .map(rows -> mayLackRecords(view.catalog().query(rows.queryId()), view)
                        ? new OfAlarm(rows.queryId(), rows.raised().withGap())
                        : rows)
                .toList();
        return new Answer(answer.asOf(), marked, answer.stops());
    }

    /** A lost record may be its key's last, so this never ends. The view forgets which forks a query has passed through. */
    private static boolean mayLackRecords(@Nullable QueryInfo query, ClusterView view) {
        return query != null
                && (view.shardMap().hasForked(query.id())
                        ? view.losses().latestAt() > query.startsAt()
                        : view.losses().soundThrough(query.shard(), query.startsAt()) != Long.MAX_VALUE);
    }
}
