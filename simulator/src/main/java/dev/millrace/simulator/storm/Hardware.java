package dev.millrace.simulator.storm;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/**
 * The machines of a simulated storm, which are all alike.
 *
 * @param cpuSlowdown what every cost in the {@link CostTable} is multiplied by
 * @param cardMbS what a machine can send, and receive, in all
 * @param linkMbS the same for one connection between nodes
 * @param delayUs one way, give or take a quarter
 */
record Hardware(
        int nodes,
        int racks,
        int cores,
        long heapMb,
        double cpuSlowdown,
        double cardMbS,
        double linkMbS,
        long delayUs,
        long syncUs) {
    Hardware {
        if (nodes < 1 || racks < 1 || cores < 1 || heapMb < 64) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST, "a storm needs a node, a rack, a core and 64 MB of heap");
        }
        if (!(cpuSlowdown > 0 && cardMbS >= 0.001 && linkMbS >= 0.001) || delayUs < 0 || syncUs < 0) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST,
                    "the slowdown must be over 0, bandwidths at least 0.001, and times not negative");
        }
    }
}
