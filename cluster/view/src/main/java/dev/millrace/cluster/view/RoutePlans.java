package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import dev.millrace.engine.time.rules.Level9;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The plans of the epochs that are to come, and of those that have lately ended. */
public final class RoutePlans implements ViewPart {
    private final ClusterView view;
    private final NavigableMap<Long, RoutePlan> byStart = new TreeMap<>();

    RoutePlans(ClusterView view) {
        this.view = view;
    }

    /** Before this, all partials go directly. */
    public boolean arePlanned() {
        return view.follows(Level9.ROUTES_OF_PARTIALS_ARE_PLANNED);
    }

    public RoutePlan of(Lane lane, long epochEnd) {
        return !isOver(epochEnd) ? at(lane.epochStart(epochEnd - 1)) : RoutePlan.DIRECT;
    }

    public RoutePlan newest() {
        return at(Long.MAX_VALUE);
    }

    public boolean isOver(long epochEnd) {
        return epochEnd <= view.time() - RoutePlan.LASTS_MS;
    }

    /** Nothing is held for any other epoch, so that a node which hears no ticks piles nothing up. */
    public boolean isNear(long epochEnd) {
        return !isOver(epochEnd) && epochEnd < view.time() + RoutePlan.LASTS_MS;
    }

    private RoutePlan at(long time) {
        Map.Entry<Long, RoutePlan> entry = byStart.floorEntry(time);
        return entry == null ? RoutePlan.DIRECT : entry.getValue();
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.RoutesChosen.class, chosen -> {
            byStart.put(chosen.from(), chosen.plan());
            Long oldest = byStart.floorKey(Lane.WHOLE_SECONDS.epochStart(chosen.from() - RoutePlan.LASTS_MS));
            byStart.keySet().removeIf(from -> from > chosen.from() || (oldest != null && from < oldest));
        });
    }

    @Override
    public void snapshot(List<Change> changes) {
        byStart.forEach((from, plan) -> changes.add(new Change.RoutesChosen(from, plan)));
    }

    @Override
    public void clear() {
        byStart.clear();
    }
}
