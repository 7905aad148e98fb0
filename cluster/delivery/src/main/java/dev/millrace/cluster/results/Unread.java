package dev.millrace.cluster.results;

import dev.millrace.cluster.view.ClusterView;
import java.util.Map;

/** How far other queries have read each query's results, worked out once for all of a node's stores. It is used on the loop. */
public final class Unread {
    private final ClusterView view;
    private Map<Long, Long> readThroughs = Map.of();
    private long asOf = -1;

    public Unread(ClusterView view) {
        this.view = view;
    }

    /** By query id, the end of the last window that may be deleted. The map never changes. */
    Map<Long, Long> readThroughs() {
        if (asOf != view.tickIndex()) {
            asOf = view.tickIndex();
            readThroughs = view.derived().readThroughs(view.catalog());
        }
        return readThroughs;
    }
}
