package dev.millrace.cluster.log.history;

import dev.millrace.cluster.ticks.OtherHistory;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Compares the newest tick that this node had, on its disk at the start or before its view jumped, with the cluster's tick of that index.
 * They differ only if the voters lost committed ticks and made others. The node then stops, unless the log names that loss, so that all
 * that came of it can be told from the rest.
 */
final class Lineage {
    record Newest(long index, long time) {}

    private final ClusterView view;
    private final BiConsumer<Long, Consumer<List<Tick>>> readElsewhere;

    private long index;
    private long time;
    private boolean settled;
    private boolean asking;
    private boolean askedInVain;

    Lineage(Newest stored, ClusterView view, BiConsumer<Long, Consumer<List<Tick>>> readElsewhere) {
        index = stored.index();
        time = stored.time();
        this.view = view;
        this.readElsewhere = readElsewhere;
    }

    /** Later ticks would hide the one in doubt from the next start. If nobody has it, there is nothing to wait for. */
    boolean allowsSaving() {
        return settled || askedInVain || view.tickIndex() <= index;
    }

    void onTick() {
        compareWithView();
        if (settled) {
            index = view.tickIndex();
            time = view.time();
        }
    }

    void onViewReplaced(Runnable onAnswer) {
        settled = false;
        compareWithView();
        askIfUnsettled(onAnswer);
    }

    /** Call now and then, in case the view jumped over the tick. */
    void askIfUnsettled(Runnable onAnswer) {
        settled |= index < view.cut().firstKeptTick();
        if (settled || asking || view.tickIndex() <= index) {
            return;
        }
        asking = true;
        readElsewhere.accept(index, theirs -> {
            asking = false;
            if (settled) {
                return;
            }
            settled = !theirs.isEmpty();
            askedInVain = theirs.isEmpty();
            require(theirs.isEmpty() || theirs.get(0).time() == time);
            onAnswer.run();
        });
    }

    /** Times rise with indexes, so a tick before this node's newest can tell too. */
    private void compareWithView() {
        if (!settled) {
            boolean isNamed = view.losses().hasNoTickAt(time);
            require(isNamed || view.tickIndex() > index || view.time() <= time);
            settled = isNamed || view.tickIndex() == index;
        }
    }

    private void require(boolean agrees) {
        if (!agrees) {
            throw OtherHistory.ofDisk(time);
        }
    }
}
