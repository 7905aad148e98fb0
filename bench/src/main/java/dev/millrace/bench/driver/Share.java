package dev.millrace.bench.driver;

import dev.millrace.bench.workload.Grid;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/**
 * One driver's part of a run's producers and subscribers.
 *
 * @param index from 0
 * @param startsAt when the load begins, by the cluster's clock. It also names the run, which is its only use when alone
 */
public record Share(int index, int count, long startsAt) {
    public static final int MOST = Grid.REGIONS;

    public Share {
        if (index < 0 || index >= count) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, "a share's number must be from 1 to their count");
        }
    }

    public static Share alone() {
        return new Share(0, 1, System.currentTimeMillis());
    }

    public boolean isAlone() {
        return count == 1;
    }

    public boolean definesQueries() {
        return index == 0;
    }

    /** Whether it runs this producer or subscriber. Each region's producers are dealt out, so a storm is shared too. */
    public boolean has(int number) {
        return (number / Grid.REGIONS + number % Grid.REGIONS) % count == index;
    }
}
