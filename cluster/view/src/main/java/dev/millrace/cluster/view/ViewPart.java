package dev.millrace.cluster.view;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One subject of the {@link ClusterView}. It is restored by clearing it, and applying the changes of a snapshot. */
interface ViewPart {
    /** Says what each change that concerns this part does to it. */
    void declare(Cases<Change> changes);

    /** Adds the changes that would bring a cleared part to this state. */
    void snapshot(List<Change> changes);

    /** The same changes, to be listed later on any thread, whatever this part has become by then. */
    default Supplier<Stream<Change>> capture() {
        List<Change> changes = new ArrayList<>();
        snapshot(changes);
        return changes::stream;
    }

    void clear();
}
