package dev.millrace.bench.workload;

import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a request's readings. A row costs one 64-bit random number, cut into four 16-bit draws that index tables built
 * from the seed. Safe for any number of threads.
 */
public final class ReadingGenerator {
    private static final int DRAW_BITS = 16;
    private static final int DRAWS = 1 << DRAW_BITS;
    private static final double KW_MEDIAN = 2;
    private static final double KW_LOG_DEVIATION = 0.6;
    private static final int SAG_DRAWS = Math.round(DRAWS * 0.001f);
    private static final int LOWEST_SAG_DECIVOLTS = 1800;
    private static final int HIGHEST_SAG_DECIVOLTS = 2150;

    private final long seed;
    private final int[] watts = new int[DRAWS];
    private final short[] decivolts = new short[DRAWS];
    private final byte[] stormFeeders = new byte[DRAWS];

    /** Null if each producer serves one region. */
    private final @Nullable Schedule shuffled;

    /** For a load that is not shuffled. */
    public ReadingGenerator(long seed) {
        this(seed, null);
    }

    ReadingGenerator(long seed, @Nullable Schedule shuffled) {
        this.shuffled = shuffled;
        Random random = Seeds.random(seed, "readings");
        this.seed = random.nextLong();
        for (int draw = 0; draw < DRAWS; draw++) {
            double kw = KW_MEDIAN * StrictMath.exp(KW_LOG_DEVIATION * random.nextGaussian());
            watts[draw] = (int) Math.round(Measure.KW.clamp(kw) * 1000);
            decivolts[draw] = (short) Math.round(Measure.VOLTAGE.clamp(230 + 2 * random.nextGaussian()) * 10);
        }
        fillZipfQuantiles(random);
    }

    /** Fills the block with the request's rows from {@code firstRow} on, as many as fit. */
    public void fill(Request request, int firstRow, Readings into) {
        fill(request, firstRow, request.rows(), 1, into);
    }

    /** Passes the request's rows from one region through the block, in order. */
    public void forEachBlock(Request request, int region, Readings block, Runnable action) {
        if (shuffled == null) {
            forEachBlock(request, 0, request.region() == region ? request.rows() : 0, 1, block, action);
            return;
        }
        int firstCalmRow = Math.floorMod(region - firstCalmRegion(request), Grid.REGIONS);
        forEachBlock(request, firstCalmRow, request.calmRows(), Grid.REGIONS, block, action);
        if (shuffled.stormRegionAt(request.dueMs()) == region) {
            forEachBlock(request, request.calmRows(), request.rows(), 1, block, action);
        }
    }

    private void forEachBlock(Request request, int from, int until, int step, Readings block, Runnable action) {
        for (int row = from; row < until; row += block.count * step) {
            fill(request, row, until, step, block);
            action.run();
        }
    }

    /** Each step is a short loop of its own, so that the compiler can use vector instructions for the random bits and the divisions. */
    private void fill(Request request, int from, int until, int step, Readings into) {
        int count = Math.min(Readings.CAPACITY, rowsBefore(until, from, step));
        int calmCount = Math.min(count, rowsBefore(request.calmRows(), from, step));
        Seeds.fill(seedOf(request), from, step, into.bits, count);
        if (shuffled == null) {
            Arrays.fill(into.region, 0, count, request.region());
            fillMeters(into.bits, calmCount, count, into.meter);
        } else {
            Deal deal = Objects.requireNonNull(shuffled.deal());
            int firstRegion = firstCalmRegion(request) + from;
            int stormRegion = shuffled.stormRegionAt(request.dueMs());
            for (int i = 0; i < count; i++) {
                into.region[i] = i < calmCount ? (firstRegion + i * step) % Grid.REGIONS : stormRegion;
                into.meter[i] = deal.meter(request.producer(), i >= calmCount, (int) into.bits[i]);
            }
        }
        fillValues(into.bits, count, into.kw, into.voltage);
        into.count = count;
    }

    private static int rowsBefore(int until, int from, int step) {
        return Math.max(0, (until - from + step - 1) / step);
    }

    private void fillMeters(long[] bits, int calmCount, int count, int[] meters) {
        for (int i = 0; i < calmCount; i++) {
            meters[i] = meterOf(scale(draw(bits[i], 0), Grid.FEEDERS_PER_REGION), bits[i]);
        }
        byte[] feeders = stormFeeders;
        for (int i = calmCount; i < count; i++) {
            meters[i] = meterOf(Byte.toUnsignedInt(feeders[draw(bits[i], 0)]), bits[i]);
        }
    }

    private void fillValues(long[] bits, int count, double[] kw, double[] voltage) {
        int[] wattsByDraw = watts;
        for (int i = 0; i < count; i++) {
            kw[i] = wattsByDraw[draw(bits[i], 2)];
        }
        short[] decivoltsByDraw = decivolts;
        for (int i = 0; i < count; i++) {
            int draw = draw(bits[i], 3);
            voltage[i] = draw < SAG_DRAWS ? sagDecivolts(bits[i]) : decivoltsByDraw[draw];
        }
        divide(kw, count, 1000);
        divide(voltage, count, 10);
    }

    private static void divide(double[] values, int count, double by) {
        for (int i = 0; i < count; i++) {
            values[i] /= by;
        }
    }

    private long seedOf(Request request) {
        return Seeds.at(Seeds.at(seed, request.producer()), request.number());
    }

    /** Shuffled calm rows go round the regions, so that one region's can be made without the others. */
    private int firstCalmRegion(Request request) {
        return Math.floorMod(seedOf(request), Grid.REGIONS);
    }

    private static int meterOf(int feeder, long bits) {
        return feeder * Grid.METERS_PER_FEEDER + scale(draw(bits, 1), Grid.METERS_PER_FEEDER);
    }

    private static int sagDecivolts(long bits) {
        int levels = HIGHEST_SAG_DECIVOLTS - LOWEST_SAG_DECIVOLTS + 1;
        return LOWEST_SAG_DECIVOLTS + scale(draw(Seeds.at(bits, 0), 0), levels);
    }

    private static int draw(long bits, int index) {
        return (int) (bits >>> (index * DRAW_BITS)) & (DRAWS - 1);
    }

    private static int scale(int draw, int bound) {
        return (draw * bound) >>> DRAW_BITS;
    }

    /** Gives the feeder of rank r a share of the table in proportion to 1/r. The seed ranks the feeders. */
    private void fillZipfQuantiles(Random random) {
        int[] byRank = random.ints(0, Grid.FEEDERS_PER_REGION)
                .distinct()
                .limit(Grid.FEEDERS_PER_REGION)
                .toArray();
        double total = IntStream.rangeClosed(1, byRank.length)
                .mapToDouble(rank -> 1.0 / rank)
                .sum();
        double below = 0;
        for (int rank = 1; rank <= byRank.length; rank++) {
            Arrays.fill(stormFeeders, (int) Math.round(below / total * DRAWS), DRAWS, (byte) byRank[rank - 1]);
            below += 1.0 / rank;
        }
    }
}
