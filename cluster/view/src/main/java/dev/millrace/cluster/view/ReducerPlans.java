package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The reducers of the epochs that are to come, and of those that have lately ended. */
public final class ReducerPlans implements ViewPart {
    private final ClusterView view;
    private final NavigableMap<Long, ReducerPlan> byStart = new TreeMap<>();

    ReducerPlans(ClusterView view) {
        this.view = view;
    }

    public ReducerPlan of(Lane lane, long epochEnd) {
        return ReducerPlan.LANES.contains(lane) && !isOver(epochEnd)
                ? at(lane.epochStart(epochEnd - 1))
                : ReducerPlan.NONE;
    }

    public ReducerPlan newest() {
        return at(Long.MAX_VALUE);
    }

    public boolean isOver(long epochEnd) {
        return epochEnd <= view.time() - ReducerPlan.LASTS_MS;
    }

    /** Nothing is held for any other epoch, so that a node which hears no ticks piles nothing up. */
    public boolean isNear(long epochEnd) {
        return !isOver(epochEnd) && epochEnd < view.time() + ReducerPlan.LASTS_MS;
    }

    private ReducerPlan at(long time) {
        Map.Entry<Long, ReducerPlan> entry = byStart.floorEntry(time);
        return entry == null ? ReducerPlan.NONE : entry.getValue();
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.ReducersChosen.class, chosen -> {
            byStart.put(chosen.from(), chosen.plan());
            Long oldest = byStart.floorKey(Lane.WHOLE_SECONDS.epochStart(chosen.from() - ReducerPlan.LASTS_MS));
            byStart.keySet().removeIf(from -> from > chosen.from() || (oldest != null && from < oldest));
        });
    }

    @Override
    public void snapshot(List<Change> changes) {
        byStart.forEach((from, plan) -> changes.add(new Change.ReducersChosen(from, plan)));
    }

    @Override
    public void clear() {
        byStart.clear();
    }
}
