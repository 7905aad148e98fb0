package dev.millrace.cluster.view;

import java.util.List;

/** One subject of the {@link ClusterView}. It is restored by clearing it, and applying the changes of a snapshot. */
interface ViewPart {
    /** Says what each change that concerns this part does to it. */
    void declare(Cases<Change> changes);

    /** Adds the changes that would bring a cleared part to this state. */
    void snapshot(List<Change> changes);

    void clear();
}
