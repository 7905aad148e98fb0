package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;

/**
 * Notices when this node has stood still. What it reads just afterwards may have waited in a socket for any length of time.
 * Both clocks are watched, since the steady one stops with a suspended machine.
 */
final class Pauses {
    private static final long LOOK_GAP_MS = 500;

    /** Less is too short for a disk to be lost and its node to start again. */
    private static final long SHORTEST_MS = 2000;

    /** By then what waited has been read, and has had its token checked. */
    private static final long BACKLOG_READ_WITHIN_MS = 8000;

    private final Clock clock;
    private final Loop loop;
    private long steadyMs;
    private long wallMs;
    private long waryUntilMs = Long.MIN_VALUE;

    Pauses(Environment environment) {
        clock = environment.clock();
        loop = environment.loop();
        steadyMs = clock.steadyMs();
        wallMs = clock.wallMs();
        watch();
    }

    boolean hasJustEnded() {
        look();
        return steadyMs < waryUntilMs;
    }

    private void watch() {
        look();
        loop.schedule(LOOK_GAP_MS, this::watch);
    }

    private void look() {
        long steadyNowMs = clock.steadyMs();
        long wallNowMs = clock.wallMs();
        if (Math.max(steadyNowMs - steadyMs, wallNowMs - wallMs) >= SHORTEST_MS) {
            waryUntilMs = steadyNowMs + BACKLOG_READ_WITHIN_MS;
        }
        steadyMs = steadyNowMs;
        wallMs = wallNowMs;
    }
}
