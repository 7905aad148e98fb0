package dev.millrace.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** When each producer sends and how much. A producer sends on a fixed beat; a large beat is split into parts. */
public final class Schedule {
    public static final int MAX_REQUEST_ROWS = 32_768;
    public static final int NO_REGION = -1;

    private static final int STORM_REGIONS = 4;
    public static final long STORM_MOVES_EVERY_MS = 10_000;
    private static final int PART_BITS = 20;

    /** {@code carry} is a fraction of a row, so that slow producers do not all reach their next whole row together. */
    private record Rhythm(int periodMs, int phaseMs, double carry) {}

    private final Load load;
    private final int mostRequestRows;
    private final List<Integer> stormRegions;
    private final List<Rhythm> rhythms = new ArrayList<>();
    private final @Nullable Deal deal;

    public Schedule(long seed, Load load, int mostRequestRows) {
        this.mostRequestRows = mostRequestRows;
        this.load = load;
        deal = load.shuffled() ? new Deal(seed, load.producers()) : null;
        Random random = Seeds.random(seed, "schedule");
        stormRegions = random.ints(0, Grid.REGIONS)
                .distinct()
                .limit(STORM_REGIONS)
                .boxed()
                .toList();
        for (int producer = 0; producer < load.producers(); producer++) {
            int periodMs = random.nextInt(load.shortestPeriodMs(), load.longestPeriodMs() + 1);
            rhythms.add(new Rhythm(periodMs, random.nextInt(periodMs), random.nextDouble()));
        }
    }

    public static int regionOf(int producer) {
        return producer % Grid.REGIONS;
    }

    public Load load() {
        return load;
    }

    /** Null unless the load is shuffled. */
    @Nullable
    Deal deal() {
        return deal;
    }

    /** The regions that the storm visits, in order, over and over. */
    public List<Integer> stormRegions() {
        return stormRegions;
    }

    /** Where the storm is at a time counted from the start of the load, or {@link #NO_REGION}. */
    public int stormRegionAt(long timeMs) {
        if (timeMs < load.warmupMs() || timeMs >= load.stormEndMs()) {
            return NO_REGION;
        }
        return stormRegions.get((int) ((timeMs - load.warmupMs()) / STORM_MOVES_EVERY_MS % STORM_REGIONS));
    }

    public long beats(int producer) {
        Rhythm rhythm = rhythms.get(producer);
        return (load.durationMs() - rhythm.phaseMs + rhythm.periodMs - 1) / rhythm.periodMs;
    }

    /** The most requests that can fall due for a producer within this time. */
    public int mostRequestsIn(long spanMs, int producer) {
        long mostRows = 1;
        for (long beat = beats(producer) - 1; beat >= 0; beat--) {
            mostRows = Math.max(mostRows, calmRows(producer, beat) + stormRows(producer, beat));
        }
        return Math.toIntExact(parts(mostRows) * (spanMs / rhythms.get(producer).periodMs + 1));
    }

    public long dueMs(int producer, long beat) {
        Rhythm rhythm = rhythms.get(producer);
        return rhythm.phaseMs + beat * rhythm.periodMs;
    }

    /** What is due on a beat: nothing, if the rate is too low to have made a whole row since the last. */
    public List<Request> requests(int producer, long beat) {
        int parts = parts(calmRows(producer, beat) + stormRows(producer, beat));
        List<Request> requests = new ArrayList<>(parts);
        for (int part = 0; part < parts; part++) {
            requests.add(request(producer, beat << PART_BITS | part));
        }
        return requests;
    }

    public Request request(int producer, long number) {
        long beat = number >>> PART_BITS;
        int part = (int) (number & ((1 << PART_BITS) - 1));
        long calmRows = calmRows(producer, beat);
        long allRows = calmRows + stormRows(producer, beat);
        int parts = parts(allRows);
        long from = allRows * part / parts;
        long to = allRows * (part + 1) / parts;
        int calm = (int) Math.max(0, Math.min(to, calmRows) - from);
        return new Request(producer, number, dueMs(producer, beat), calm, (int) (to - from) - calm);
    }

    public long totalRows() {
        return totalRows(producer -> true);
    }

    public long totalRows(IntPredicate ofProducers) {
        long rows = 0;
        for (int producer :
                IntStream.range(0, load.producers()).filter(ofProducers).toArray()) {
            for (long beat = beats(producer) - 1; beat >= 0; beat--) {
                rows += calmRows(producer, beat) + stormRows(producer, beat);
            }
        }
        return rows;
    }

    private int parts(long rows) {
        return (int) ((rows + mostRequestRows - 1) / mostRequestRows);
    }

    private long calmRows(int producer, long beat) {
        double share = deal == null ? shareOfRegion(producer) / Grid.REGIONS : deal.calmShare(producer);
        return rowsAt(load.calmRate() * share, producer, beat);
    }

    private long stormRows(int producer, long beat) {
        int region = stormRegionAt(dueMs(producer, beat));
        if (deal == null ? region != regionOf(producer) : region == NO_REGION) {
            return 0;
        }
        double share = deal == null ? shareOfRegion(producer) : deal.stormShare(producer);
        return rowsAt(load.extraRate() * share, producer, beat);
    }

    private double shareOfRegion(int producer) {
        int producersInRegion = (load.producers() - regionOf(producer) + Grid.REGIONS - 1) / Grid.REGIONS;
        return 1.0 / producersInRegion;
    }

    private long rowsAt(double rate, int producer, long beat) {
        Rhythm rhythm = rhythms.get(producer);
        double perBeat = rate * load.scaleAt(dueMs(producer, beat)) * rhythm.periodMs / 1000;
        return (long) (perBeat * (beat + 1) + rhythm.carry) - (long) (perBeat * beat + rhythm.carry);
    }
}
