package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.time.rules.Level8;
import java.util.Optional;

/** Fits what is remembered of line protocol to the leader's heap. */
final class PointsRoom {
    private static final int MOST_HALVINGS = 6;

    private PointsRoom() {}

    /** The most that points take from the catalog's share. Before the eighth edition they may hold more, which must not keep definitions out. */
    static long bytesIn(long mostCatalogBytes) {
        return mostCatalogBytes / 3 * 2;
    }

    /** The limits fall only once points really pass their room, and rise again when little is left. */
    static Optional<Decision> review(ClusterView view, long pointBytes, long mostCatalogBytes) {
        long roomBytes = bytesIn(mostCatalogBytes);
        int step = pointBytes > roomBytes ? 1 : pointBytes < roomBytes / 4 ? -1 : 0;
        int halvings = Math.max(0, Math.min(MOST_HALVINGS, view.pointHalvings() + step));
        return halvings != view.pointHalvings() && view.follows(Level8.REMEMBERED_POINTS_FIT_THE_MEMORY)
                ? Optional.of(new Decision.Make(new Change.PointsLimited(halvings)))
                : Optional.empty();
    }
}
