package dev.millrace.bench.fault;

import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.measure.Timeline;
import java.util.ArrayList;
import java.util.List;

/**
 * What a disruption cost, over everything that was due from just before it until the next.
 *
 * @param resultStallMs the longest from when a result was due until it came
 * @param ackStallMs the longest from a request's due time to its ack
 * @param recoveryMs until the p99 of results and of acks was back under the bound for good; 0 if it never left
 * @param resultWorstSecondMs the highest p99 of any second's results, as {@code ackWorstSecondMs} is of acks
 */
public record Recovery(
        String action,
        String role,
        String node,
        long atMs,
        long resultStallMs,
        long ackStallMs,
        long recoveryMs,
        long resultWorstSecondMs,
        long ackWorstSecondMs) {

    public static List<Recovery> of(List<Disruption> disruptions, Delays delays) {
        List<Recovery> recoveries = new ArrayList<>();
        Timeline results = delays.resultTimeline();
        Timeline acks = delays.ackTimeline();
        for (int index = 0; index < disruptions.size(); index++) {
            Disruption disruption = disruptions.get(index);
            // What was due shortly before may still have been on its way.
            long fromMs = disruption.atMs() - Delays.BOUND_MS;
            long toMs = index + 1 < disruptions.size()
                    ? disruptions.get(index + 1).atMs() - Delays.BOUND_MS
                    : Long.MAX_VALUE;
            long recoveredAtMs = Math.max(results.recoveredAtMs(fromMs, toMs), acks.recoveredAtMs(fromMs, toMs));
            long firstSecond = delays.secondOf(fromMs);
            long ackSeconds = Math.max(1, Math.min(delays.stormSeconds(), delays.secondOf(toMs)) - firstSecond);
            long seconds = Math.max(1, Math.min(delays.stormResultSeconds(), delays.secondOf(toMs)) - firstSecond);
            recoveries.add(new Recovery(
                    disruption.action(),
                    disruption.role(),
                    disruption.node(),
                    disruption.atMs(),
                    results.longestStallMs(fromMs, toMs),
                    acks.longestStallMs(fromMs, toMs),
                    Math.max(0, recoveredAtMs - disruption.atMs()),
                    delays.resultSeconds().worst(firstSecond, seconds, 1).p99(),
                    delays.ackSeconds().worst(firstSecond, ackSeconds, 1).p99()));
        }
        return recoveries;
    }
}
