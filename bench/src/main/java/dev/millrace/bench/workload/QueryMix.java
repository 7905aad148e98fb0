package dev.millrace.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Draws queries in the proportions of the storm's table. */
public final class QueryMix {
    private static final int[] AVERAGE_SIZES_MS = {5_000, 10_000, 30_000, 60_000};
    private static final double METER_SUMS_PASSING = 0.01;

    private final long seed;
    private final List<Integer> stormRegions;
    private final double meterSumThreshold;

    public QueryMix(long seed, Schedule schedule, ReadingGenerator generator) {
        this.seed = Seeds.random(seed, "queries").nextLong();
        stormRegions = schedule.stormRegions();
        meterSumThreshold = meterSumThreshold(schedule.load(), generator);
    }

    /** Queries numbered from 0. However few are asked for, each storm region has its per-meter query if there is room. */
    public List<StormQuery> standing(int count) {
        List<StormQuery> queries = new ArrayList<>(count);
        List<QueryKind> kinds = QueryKind.MIXED;
        for (int index = kinds.size() - 1; index >= 0; index--) {
            QueryKind kind = kinds.get(index);
            long scaled = Math.round((double) count * kind.inFullMix() / QueryKind.FULL_MIX);
            long wanted = index == 0 ? count : Math.max(scaled, kind == QueryKind.METER_SUMS ? stormRegions.size() : 1);
            for (long made = 0; made < wanted && queries.size() < count; made++) {
                queries.add(draw(queries.size(), kind, random(queries.size())));
            }
        }
        return queries;
    }

    /** A query to be created and dropped while the load runs. It is never one of the few per-meter queries. */
    public StormQuery passing(int id) {
        RandomGenerator random = random(id);
        int position = random.nextInt(QueryKind.FULL_MIX - QueryKind.METER_SUMS.inFullMix());
        for (QueryKind kind : QueryKind.MIXED) {
            position -= kind.inFullMix();
            if (position < 0) {
                return draw(id, kind, random);
            }
        }
        throw new IllegalStateException("the kinds add up to the full mix");
    }

    public StormQuery ofNewShape(int id) {
        return draw(id, QueryKind.NEW_SHAPE, random(id));
    }

    private RandomGenerator random(int id) {
        return new SplittableRandom(Seeds.at(seed, id));
    }

    private StormQuery draw(int id, QueryKind kind, RandomGenerator random) {
        int target = random.nextInt(Grid.REGIONS * kind.targetsPerRegion());
        return switch (kind) {
            case FEEDER_AVERAGE -> {
                Measure measure = random.nextBoolean() ? Measure.KW : Measure.VOLTAGE;
                int sizeMs = AVERAGE_SIZES_MS[random.nextInt(AVERAGE_SIZES_MS.length)];
                yield new StormQuery(id, kind, target, measure, 0, 1000, sizeMs);
            }
            case ALERT, NEW_SHAPE -> new StormQuery(id, kind, target, Measure.VOLTAGE, between(random, 190, 215), 1, 1);
            case FEEDER_SUMS -> {
                int sizeMs = random.nextBoolean() ? 1000 : 5000;
                yield new StormQuery(id, kind, target, Measure.KW, 0, sizeMs, sizeMs);
            }
            case LOW_VOLTAGE -> new StormQuery(id, kind, target, Measure.VOLTAGE, between(random, 228, 230), 200, 2000);
            case REGION_PEAKS -> new StormQuery(id, kind, target, Measure.KW, between(random, 1, 5), 1000, 10_000);
            case METER_SUMS -> {
                int region = stormRegions.get(id % stormRegions.size());
                yield new StormQuery(id, kind, region, Measure.KW, meterSumThreshold, 1000, 1000);
            }
            case METER_WATCH, METER_FLOOD, METER_LEADER ->
                throw new IllegalArgumentException(kind + " is no part of the mix");
        };
    }

    private static double between(RandomGenerator random, int lowest, int highest) {
        return random.nextInt(lowest * 10_000, highest * 10_000 + 1) / 10_000.0;
    }

    /** Plays one second of the storm's region, and finds the sum that the wanted share of its meters exceed. */
    private static double meterSumThreshold(Load load, ReadingGenerator generator) {
        Request second = new Request(0, -1, 0, (int) (load.calmRate() / Grid.REGIONS), (int) load.extraRate());
        double[] sums = new double[Grid.METERS_PER_REGION];
        Readings readings = new Readings();
        for (int done = 0; done < second.rows(); done += readings.count) {
            generator.fill(second, done, readings);
            for (int row = 0; row < readings.count; row++) {
                sums[readings.meter[row]] += readings.kw[row];
            }
        }
        Arrays.sort(sums);
        return Math.round(sums[(int) (sums.length * (1 - METER_SUMS_PASSING))] * 10) / 10.0;
    }
}
