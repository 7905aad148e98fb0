package dev.millrace.cluster.view;

import java.util.List;

/** See {@link Change.PointsLimited}. */
final class PointsPart implements ViewPart {
    int halvings;

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.PointsLimited.class, limited -> halvings = limited.halvings());
    }

    @Override
    public void snapshot(List<Change> changes) {
        if (halvings > 0) {
            changes.add(new Change.PointsLimited(halvings));
        }
    }

    @Override
    public void clear() {
        halvings = 0;
    }
}
