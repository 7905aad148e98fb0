package dev.millrace.engine.window;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts what queries cost a shard. Small steps are left out, so that cheap queries cost nothing to watch. */
final class WorkMeter {
    private final Long2LongOpenHashMap unitsByQuery = new Long2LongOpenHashMap(0);
    private long leastUnits = Long.MAX_VALUE;

    void countFrom(long newLeastUnits) {
        leastUnits = Math.max(1, newLeastUnits);
    }

    /** An alarm is not counted, so that it never moves: no understudy could rebuild its keys. */
    void charge(StandingQuery query, long units) {
        query.fold.work += units;
        if (units >= leastUnits && query.alarm == null) {
            unitsByQuery.addTo(query.id, units);
        }
    }

    void share(FoldState fold, long units) {
        fold.work += units;
        if (units >= leastUnits) {
            fold.queries.stream()
                    .filter(query -> query.alarm == null)
                    .forEach(query -> unitsByQuery.addTo(query.id, units / fold.queries.size()));
        }
    }

    Map<Long, Long> take() {
        if (unitsByQuery.isEmpty()) {
            return Map.of();
        }
        Map<Long, Long> taken = new TreeMap<>(unitsByQuery);
        unitsByQuery.clear();
        return taken;
    }
}
