package dev.millrace.cluster.view;

import java.util.List;

/** How fast the cluster ticks, and how far its shards are behind. */
final class PacePart implements ViewPart {
    private static final long FIRST_TICK_PERIOD_MS = 25;

    long tickPeriodMs = FIRST_TICK_PERIOD_MS;
    long shardsLateMs;
    List<Change.StreamsBounded.Bound> bounds = List.of();

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.PaceChanged.class, changed -> tickPeriodMs = changed.periodMs());
        changes.on(Change.ShardsLate.class, late -> shardsLateMs = late.ms());
        changes.on(Change.StreamsBounded.class, bounded -> bounds = bounded.all());
        changes.ignore(Change.OverloadChanged.class);
        changes.ignore(Change.ProducerLimitChanged.class);
    }

    @Override
    public void snapshot(List<Change> changes) {
        changes.add(new Change.ShardsLate(shardsLateMs));
        changes.add(new Change.PaceChanged(tickPeriodMs));
        if (!bounds.isEmpty()) {
            changes.add(new Change.StreamsBounded(bounds));
        }
    }

    @Override
    public void clear() {
        tickPeriodMs = FIRST_TICK_PERIOD_MS;
        shardsLateMs = 0;
        bounds = List.of();
    }
}
