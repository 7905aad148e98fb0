package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import java.util.Objects;

/** How often the leader ticks. Quick ticks cut every record's wait, but cost CPU, so they need records and time to spare. */
final class TickPace {
    private static final long MOST_BACKLOG_MS = 25;
    private static final long STAY_SLOW_MS = 2000;

    private final Clock clock;
    private final ClusterView view;
    private final Reports reports;
    private long busyUntilMs = Long.MIN_VALUE;
    private long slowUntilMs = Long.MIN_VALUE;

    TickPace(Clock clock, ClusterView view, Reports reports) {
        this.clock = clock;
        this.view = view;
        this.reports = reports;
    }

    void onSubmissions() {
        busyUntilMs = clock.steadyMs() + view.roles().tickPeriodMs();
    }

    /** Call a few times a second. */
    void review() {
        boolean pressed = view.roles().active().stream()
                .filter(Member::up)
                .map(reports::of)
                .filter(Objects::nonNull)
                .anyMatch(report -> report.cores() == 1 || report.health().backlogMs() > MOST_BACKLOG_MS);
        if (pressed) {
            slowUntilMs = clock.steadyMs() + STAY_SLOW_MS;
        }
    }

    long periodMs() {
        long nowMs = clock.steadyMs();
        return nowMs < busyUntilMs && nowMs >= slowUntilMs
                ? view.roles().busyTickPeriodMs()
                : view.roles().tickPeriodMs();
    }
}
