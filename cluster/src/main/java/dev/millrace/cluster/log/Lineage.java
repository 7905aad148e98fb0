package dev.millrace.cluster.log;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Compares the newest tick that was on this disk at the start with the cluster's tick of that index. They differ only
 * if the voters lost committed ticks and made others, as they can when old disks hide a loss. The node then stops.
 */
final class Lineage {
    private final ClusterView view;
    private final BiConsumer<Long, Consumer<List<Tick>>> readElsewhere;
    private final long index;
    private final long time;
    private boolean settled;
    private boolean asking;

    Lineage(long index, long time, ClusterView view, BiConsumer<Long, Consumer<List<Tick>>> readElsewhere) {
        this.index = index;
        this.time = time;
        this.view = view;
        this.readElsewhere = readElsewhere;
    }

    /** Call whenever the view has moved. Times rise with indexes, so a tick before this disk's newest can tell too. */
    void onView() {
        if (!settled && view.tickIndex() <= index) {
            require(view.time() <= time);
            settled = view.tickIndex() == index;
        }
    }

    /** Call now and then, in case the view jumped over the tick. */
    void askIfUnsettled() {
        settled |= index < view.cut().firstKeptTick();
        if (settled || asking || view.tickIndex() <= index) {
            return;
        }
        asking = true;
        readElsewhere.accept(index, theirs -> {
            asking = false;
            settled = !theirs.isEmpty();
            require(theirs.isEmpty() || theirs.get(0).time() == time);
        });
    }

    private void require(boolean agrees) {
        if (!agrees) {
            throw new MillraceException(
                    ErrorCode.DATA_LOST,
                    "this data folder holds the log up to " + time + ", but the voters have lost its end and gone on"
                            + " without it, so acknowledged records may be gone. Restore every folder from a backup,"
                            + " or start this node with an empty folder to accept that.");
        }
    }
}
