package dev.millrace.bench.fault;

import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.workload.Load;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Which faults a run has. One node is down at a time.
 *
 * @param everyMs the time between faults, or {@link #ONCE}
 * @param lastsMs how long the node stays down before it is restarted or resumed
 */
public record FaultPlan(Kind kind, Role role, long everyMs, long lastsMs) {
    public static final long ONCE = 0;

    private static final long LONGEST_PLANNED_STALL_MS = 1000;

    /** The loss of the leader adds an election. */
    private static final long LEADER_BOUND_MS = 500;

    public enum Kind {
        KILL,
        PAUSE,
        /** Every node in turn is stopped and started again, as in an upgrade. */
        ROLLING
    }

    public FaultPlan {
        if (kind == Kind.ROLLING && (role != Role.ANY || everyMs != ONCE)) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST, "a rolling restart takes every node once, so it has no role or period");
        }
        if (lastsMs <= 0 || (everyMs != ONCE && everyMs <= lastsMs)) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST, "a fault must last some time, and less than the time between faults");
        }
    }

    /** Each way in which the faults cost more than they may, in words. */
    public List<String> shortfalls(List<Recovery> recoveries, int nodes) {
        return kind == Kind.ROLLING ? rollingShortfalls(recoveries, nodes) : slowSeconds(recoveries);
    }

    private static List<String> slowSeconds(List<Recovery> recoveries) {
        List<String> shortfalls = new ArrayList<>();
        if (recoveries.isEmpty()) {
            shortfalls.add("the storm ended before any fault");
        }
        for (Recovery event : recoveries) {
            boolean lostLeader = event.role().equals(Role.LEADER.label())
                    && List.of("kill", "pause").contains(event.action());
            long boundMs = lostLeader ? LEADER_BOUND_MS : Delays.BOUND_MS;
            if (Math.max(event.resultWorstSecondMs(), event.ackWorstSecondMs()) > boundMs) {
                shortfalls.add(
                        "after the %s of %s, the worst second's p99 was %d ms for results and %d for acks, over %d"
                                .formatted(
                                        event.action(),
                                        event.node(),
                                        event.resultWorstSecondMs(),
                                        event.ackWorstSecondMs(),
                                        boundMs));
            }
        }
        return shortfalls;
    }

    /** A rolling restart reaches every node, and stalls nothing for long. */
    private static List<String> rollingShortfalls(List<Recovery> recoveries, int nodes) {
        List<String> shortfalls = new ArrayList<>();
        if (recoveries.size() < nodes) {
            shortfalls.add(
                    "the storm ended after " + recoveries.size() + " of " + nodes + " restarts; raise --seconds");
        }
        for (Recovery restart : recoveries) {
            long stallMs = Math.max(restart.resultStallMs(), restart.ackStallMs());
            if (stallMs > LONGEST_PLANNED_STALL_MS) {
                shortfalls.add("the restart of " + restart.node() + " caused a stall of " + stallMs + " ms");
            }
        }
        return shortfalls;
    }

    /** When faults begin, from the start of the load: each in the middle of its share of the storm. */
    List<Long> times(Load load, int nodes) {
        if (kind == Kind.ROLLING) {
            // Early in each share, so that the last node's return is under load too.
            long turnMs = load.stormMs() / nodes;
            return LongStream.range(0, nodes)
                    .mapToObj(index -> load.warmupMs() + index * turnMs + turnMs / 4)
                    .toList();
        }
        long shareMs = everyMs == ONCE ? load.stormMs() : Math.min(everyMs, load.stormMs());
        return LongStream.range(0, load.stormMs() / shareMs)
                .mapToObj(index -> load.warmupMs() + index * shareMs + shareMs / 2)
                .toList();
    }
}
