package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.view.Tick;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The ticks that a leader of release 0.6.0 stored, for a replay of its log. That leader could trim other producers than the log implies, and
 * then took or refused numbers that a replay would judge the other way. Its word stands, since it has acknowledged those records.
 */
final class RecordedTicks {
    /** The node that led may start later than the others. */
    private static final int MOST_TRIES = 20;

    private static final long TRY_GAP_MS = 500;

    private final Loop loop;

    private BiConsumer<Long, Consumer<List<Tick>>> history = (index, then) -> {};
    private List<Tick> page = List.of();
    private int triesLeft;

    RecordedTicks(Loop loop) {
        this.loop = loop;
    }

    /** It gives some ticks from an index on, from any node's disk, or none. */
    void readFrom(BiConsumer<Long, Consumer<List<Tick>>> source) {
        history = source;
        triesLeft = MOST_TRIES;
    }

    /** Whether it has the tick, or has given up looking. If not, it runs the action after another try. */
    boolean isSettled(long index, Runnable afterTry) {
        if (triesLeft == 0 || get(index) != null) {
            return true;
        }
        history.accept(index, found -> {
            page = found;
            if (get(index) == null) {
                triesLeft--;
                loop.schedule(TRY_GAP_MS, afterTry);
            } else {
                afterTry.run();
            }
        });
        return false;
    }

    @Nullable
    Tick get(long index) {
        long place = page.isEmpty() ? -1 : index - page.get(0).index();
        return place >= 0 && place < page.size() ? page.get((int) place) : null;
    }
}
