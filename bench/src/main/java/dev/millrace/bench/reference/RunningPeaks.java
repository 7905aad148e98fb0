package dev.millrace.bench.reference;

import dev.millrace.bench.workload.Grid;
import java.util.Arrays;

/** By feeder: how many readings were above each of some thresholds of kw, and the highest reading. */
final class RunningPeaks {
    private static final int FEEDERS = Grid.FEEDERS_PER_REGION;
    private static final int BUCKETS_PER_KW = 16;

    private final double[] thresholds;

    /** How many thresholds lie below each sixteenth of a kw: a head start in finding a reading's band. */
    private final int[] bandAtBucket = new int[128 * BUCKETS_PER_KW];

    /** Readings by band, then feeder. A reading's band is the number of thresholds that it exceeds. */
    private final History counts;

    /** Not a running total: each mark holds only the highest since the mark before. Positive doubles sort by bits. */
    private final History peakBits;

    RunningPeaks(double[] thresholds, long keepMs) {
        this.thresholds = Arrays.stream(thresholds).distinct().sorted().toArray();
        Arrays.setAll(bandAtBucket, bucket -> band((double) bucket / BUCKETS_PER_KW, 0));
        counts = new History((this.thresholds.length + 1) * FEEDERS, keepMs);
        peakBits = new History(FEEDERS, keepMs);
    }

    void add(int feeder, double kw) {
        counts.now[band(kw, bandAtBucket[(int) (kw * BUCKETS_PER_KW)]) * FEEDERS + feeder]++;
        peakBits.now[feeder] = Math.max(peakBits.now[feeder], Double.doubleToRawLongBits(kw));
    }

    void mark(long time) {
        counts.mark(time);
        peakBits.mark(time);
        Arrays.fill(peakBits.now, 0);
    }

    long[] countsAbove(double threshold, long since) {
        long[] before = counts.at(since);
        long[] above = new long[FEEDERS];
        for (int band = Arrays.binarySearch(thresholds, threshold) + 1; band <= thresholds.length; band++) {
            for (int feeder = 0; feeder < FEEDERS; feeder++) {
                above[feeder] += counts.now[band * FEEDERS + feeder] - before[band * FEEDERS + feeder];
            }
        }
        return above;
    }

    /** The highest readings from a marked time to the latest mark. */
    double[] peaks(long since) {
        long[] highest = new long[FEEDERS];
        for (long[] slice : peakBits.after(since)) {
            for (int feeder = 0; feeder < FEEDERS; feeder++) {
                highest[feeder] = Math.max(highest[feeder], slice[feeder]);
            }
        }
        return Arrays.stream(highest).mapToDouble(Double::longBitsToDouble).toArray();
    }

    private int band(double kw, int atLeast) {
        int band = atLeast;
        while (band < thresholds.length && kw > thresholds[band]) {
            band++;
        }
        return band;
    }
}
