package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** The times that this node has stood still for long enough to stall a producer. While none uses it, nothing else would show that it is sick. */
public final class OwnPauses {
    private static final long LEAST_MS = 350;

    /** A node is named if it has had this many, each within {@code APART_MS} of the next. */
    private static final int MANY = 5;

    private static final long APART_MS = 12_000;

    private final Clock clock;
    private final Deque<Long> latestMs = new ArrayDeque<>();
    private long lastAtMs;
    private long count;

    OwnPauses(Clock clock) {
        this.clock = clock;
    }

    void onRunAfter(long pauseMs) {
        if (pauseMs > LEAST_MS) {
            if (clock.steadyMs() - lastAtMs > APART_MS) {
                latestMs.clear();
            } else if (latestMs.size() == MANY) {
                latestMs.remove();
            }
            latestMs.add(pauseMs);
            lastAtMs = clock.steadyMs();
            count++;
        }
    }

    /** Since this start was admitted. */
    public long count() {
        return count;
    }

    Optional<String> problem() {
        return latestMs.size() < MANY || clock.steadyMs() - lastAtMs > APART_MS
                ? Optional.empty()
                : Optional.of("it keeps standing still, lately for up to "
                        + latestMs.stream().mapToLong(ms -> ms).max().orElseThrow()
                        + " ms. Check its machine, or drain it");
    }
}
