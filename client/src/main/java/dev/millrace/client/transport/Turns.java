package dev.millrace.client.transport;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How many of a route's requests may be out at once. A refusal halves it, and each request that is served adds one. If every
 * refused request were retried by itself, the retries alone would keep the cluster overloaded.
 */
public final class Turns {
    private static final int UNLIMITED = 1 << 20;

    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private int limit = UNLIMITED;
    private int taken;
    private boolean granting;

    /** The task gets a turn, which must be given back. */
    public void await(Runnable task) {
        waiting.add(task);
        grant();
    }

    public void giveBack() {
        taken--;
        grant();
    }

    public void onServed() {
        limit = Math.min(UNLIMITED, limit + 1);
    }

    /** Whether the refused request is one too many, and so should give its turn back. */
    public boolean onRefused() {
        limit = Math.max(1, Math.min(limit, taken) / 2);
        return taken > limit;
    }

    private void grant() {
        if (!granting) {
            granting = true;
            while (taken < limit && !waiting.isEmpty()) {
                taken++;
                waiting.remove().run();
            }
            granting = false;
        }
    }
}
