package dev.millrace.bench.fault;

import dev.millrace.bench.workload.Load;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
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

    public enum Kind {
        KILL,
        PAUSE
    }

    public FaultPlan {
        if (lastsMs <= 0 || (everyMs != ONCE && everyMs <= lastsMs)) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST, "a fault must last some time, and less than the time between faults");
        }
    }

    /** When faults begin, from the start of the load: each in the middle of its share of the storm. */
    List<Long> times(Load load) {
        long shareMs = everyMs == ONCE ? load.stormMs() : Math.min(everyMs, load.stormMs());
        return LongStream.range(0, load.stormMs() / shareMs)
                .mapToObj(index -> load.warmupMs() + index * shareMs + shareMs / 2)
                .toList();
    }
}
