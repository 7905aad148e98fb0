package dev.millrace.cluster.delivery;

import dev.millrace.cluster.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shards close a whole second within moments of each other, and most subscribers have queries on all of them. Their windows wait
 * here for the last, so that a subscriber gets them in one write and not in eight.
 */
final class Gathering {
    /** A shard that is late holds up the others' windows for no longer than this after the last of them. */
    private static final long LONGEST_GAP_MS = 10;

    private final Loop loop;
    private List<Runnable> waiting = new ArrayList<>();
    private Loop.@Nullable Timer deadline;
    private boolean moreIsComing;

    Gathering(Loop loop) {
        this.loop = loop;
    }

    /** Has one shard's second handed to the subscriptions. */
    void take(boolean isLast, Runnable dispatch) {
        moreIsComing = !isLast;
        dispatch.run();
        moreIsComing = false;
        if (isLast) {
            release();
        } else if (deadline != null) {
            deadline.cancel();
            deadline = loop.schedule(LONGEST_GAP_MS, this::release);
        }
    }

    /** Whether the lines that are being made now should wait. */
    boolean isMoreComing() {
        return moreIsComing;
    }

    void await(Runnable then) {
        if (deadline == null) {
            deadline = loop.schedule(LONGEST_GAP_MS, this::release);
        }
        waiting.add(then);
    }

    private void release() {
        if (deadline != null) {
            deadline.cancel();
            deadline = null;
            List<Runnable> released = waiting;
            waiting = new ArrayList<>();
            released.forEach(Runnable::run);
        }
    }
}
