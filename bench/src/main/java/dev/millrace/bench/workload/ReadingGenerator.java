package dev.millrace.bench.workload;

import java.util.Arrays;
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

    private void fill(Request request, int from, int until, int step, Readings into) {
        long requestSeed = seedOf(request);
        Deal deal = shuffled == null ? null : shuffled.deal();
        int stormRegion = shuffled == null ? request.region() : shuffled.stormRegionAt(request.dueMs());
        int firstCalmRegion = firstCalmRegion(request);
        int count = 0;
        for (int row = from; row < until && count < Readings.CAPACITY; row += step, count++) {
            long bits = Seeds.at(requestSeed, row);
            boolean inStorm = row >= request.calmRows();
            into.region[count] = inStorm || deal == null ? stormRegion : (firstCalmRegion + row) % Grid.REGIONS;
            into.meter[count] =
                    deal == null ? anyMeter(inStorm, bits) : deal.meter(request.producer(), inStorm, (int) bits);
            into.bits[count] = bits;
            into.kw[count] = watts[draw(bits, 2)] / 1000.0;
            into.voltage[count] = (draw(bits, 3) < SAG_DRAWS ? sagDecivolts(bits) : decivolts[draw(bits, 3)]) / 10.0;
        }
        into.count = count;
    }

    private long seedOf(Request request) {
        return Seeds.at(Seeds.at(seed, request.producer()), request.number());
    }

    /** Shuffled calm rows go round the regions, so that one region's can be made without the others. */
    private int firstCalmRegion(Request request) {
        return Math.floorMod(seedOf(request), Grid.REGIONS);
    }

    private int anyMeter(boolean inStorm, long bits) {
        int feeder = inStorm
                ? Byte.toUnsignedInt(stormFeeders[draw(bits, 0)])
                : scale(draw(bits, 0), Grid.FEEDERS_PER_REGION);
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
