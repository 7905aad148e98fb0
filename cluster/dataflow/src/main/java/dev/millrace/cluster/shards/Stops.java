package dev.millrace.cluster.shards;

import dev.millrace.cluster.view.Change;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.WindowShard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stops of a shard's queries: those that its windows came to, and those that the log told. It is used on their queue. */
final class Stops {
    private final WindowShard shard;
    private final List<Change.QueryStopped> told = new ArrayList<>();

    Stops(WindowShard shard) {
        this.shard = shard;
    }

    /** To the windows, a stop in the log is an end like any other. */
    void add(Change.QueryStopped stopped) {
        told.add(stopped);
        shard.end(stopped.queryId(), stopped.time());
    }

    /** For a shard that has advanced to this time. Until it reaches a stop in the log, it may yet come to an earlier one. */
    List<QueryStop> asOf(long time) {
        Map<Long, QueryStop> byQuery = new TreeMap<>();
        shard.stops().forEach(stop -> byQuery.put(stop.queryId(), stop));
        for (Change.QueryStopped stopped : told) {
            if (stopped.time() <= time) {
                byQuery.merge(stopped.queryId(), stopped.stop(), QueryStop::orEarlier);
            }
        }
        return List.copyOf(byQuery.values());
    }
}
