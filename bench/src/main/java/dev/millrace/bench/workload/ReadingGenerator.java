package dev.millrace.bench.workload;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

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

    public ReadingGenerator(long seed) {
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
        long requestSeed = Seeds.at(Seeds.at(seed, request.producer()), request.number());
        int count = Math.min(Readings.CAPACITY, request.rows() - firstRow);
        int calmCount = request.calmRows() - firstRow;
        for (int row = 0; row < count; row++) {
            long bits = Seeds.at(requestSeed, firstRow + row);
            int feeder = row < calmCount
                    ? scale(draw(bits, 0), Grid.FEEDERS_PER_REGION)
                    : Byte.toUnsignedInt(stormFeeders[draw(bits, 0)]);
            into.meter[row] = feeder * Grid.METERS_PER_FEEDER + scale(draw(bits, 1), Grid.METERS_PER_FEEDER);
            into.kw[row] = watts[draw(bits, 2)] / 1000.0;
            into.voltage[row] = (draw(bits, 3) < SAG_DRAWS ? sagDecivolts(bits) : decivolts[draw(bits, 3)]) / 10.0;
        }
        into.count = count;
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
