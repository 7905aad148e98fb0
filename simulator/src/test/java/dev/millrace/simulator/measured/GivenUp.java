package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.TickWatcher;
import dev.millrace.simulator.measured.SerialRun.Query;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Reads the stops from the ticks. There may be none, except where the nodes have too little memory to feed their forks live, so that those can fall far behind. There a fork's query may
 * be given up once it has been dropped and has had its grace, and it owes every window before the stop.
 */
final class GivenUp {

    private static final long GRACE_MS = 2_000;

    private final boolean forksStarve;
    private final Map<Long, QueryInfo> queries = new HashMap<>();
    private final Set<Long> forked = new HashSet<>();
    private final Map<Map.Entry<String, Long>, Long> lastPlaces = new HashMap<>();

    GivenUp(Fleet fleet) {
        forksStarve = !fleet.shape().feedsForksLive();
        TickWatcher.start(fleet, this::take);
    }

    boolean includes(QueryInfo life) {
        return lastPlaces.containsKey(Map.entry(life.name().written(), life.startsAt()));
    }

    /** The query as far as it owes windows. */
    Query owed(String name, Query query) {
        long endsAt =
                Math.min(query.endsAt(), lastPlaces.getOrDefault(Map.entry(name, query.startsAt()), Long.MAX_VALUE));
        return query.endingAt(endsAt);
    }

    private void take(Tick tick) {
        for (Change change : tick.changes()) {
            if (change instanceof Change.QueryCreated created) {
                queries.put(created.query().id(), created.query());
            } else if (change instanceof Change.QueryDropped dropped) {
                queries.computeIfPresent(dropped.queryId(), (id, query) -> query.endingAt(dropped.endsAt()));
            } else if (change instanceof Change.ShardSplit split) {
                Arrays.stream(split.child().queryIds()).forEach(forked::add);
            } else if (change instanceof Change.QueryStopped stopped) {
                QueryInfo query = queries.get(stopped.queryId());
                assertThat(forksStarve && forked.contains(query.id()) && stopped.time() - GRACE_MS > query.endsAt())
                        .as("%s of %s", stopped, query)
                        .isTrue();
                assertThat(stopped.stop().message()).contains("was dropped while it was behind");
                lastPlaces.merge(
                        Map.entry(query.name().written(), query.startsAt()),
                        stopped.stop().at() - 1,
                        Math::min);
            }
        }
    }
}
