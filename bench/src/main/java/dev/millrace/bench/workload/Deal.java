package dev.millrace.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * A region's meters, dealt to all producers at random. Every region is dealt alike. Each producer sends in proportion
 * to what its meters report, so the stream as a whole is as it would be with no deal. Safe for any number of threads.
 */
public final class Deal {
    /** The mean number of places that a meter has in its producer's table. The quietest get a sixth of it. */
    private static final int PLACES_PER_METER = 32;

    private final char[][] hands;
    private final char[][] stormTables;
    private final double[] stormShares;

    Deal(long seed, int producers) {
        Random random = Seeds.random(seed, "deal");
        List<Integer> meters = shuffled(Grid.METERS_PER_REGION, random);
        double[] zipf = shuffled(Grid.FEEDERS_PER_REGION, random).stream()
                .mapToDouble(rank -> 1.0 / (rank + 1))
                .toArray();
        double total = Arrays.stream(zipf).sum() * Grid.METERS_PER_FEEDER;
        hands = new char[producers][];
        stormTables = new char[producers][];
        stormShares = new double[producers];
        for (int producer = 0; producer < producers; producer++) {
            char[] hand = new char[(meters.size() - producer + producers - 1) / producers];
            double[] weights = new double[hand.length];
            for (int card = 0; card < hand.length; card++) {
                hand[card] = (char) meters.get(producer + card * producers).intValue();
                weights[card] = zipf[hand[card] / Grid.METERS_PER_FEEDER];
            }
            hands[producer] = hand;
            stormTables[producer] = quantiles(hand, weights);
            stormShares[producer] = Arrays.stream(weights).sum() / total;
        }
    }

    double calmShare(int producer) {
        return (double) hands[producer].length / Grid.METERS_PER_REGION;
    }

    double stormShare(int producer) {
        return stormShares[producer];
    }

    /** One of the producer's meters, counted from its region's first, for 32 random bits. */
    int meter(int producer, boolean inStorm, int bits) {
        char[] table = inStorm ? stormTables[producer] : hands[producer];
        return table[(int) ((Integer.toUnsignedLong(bits) * table.length) >>> Integer.SIZE)];
    }

    private static char[] quantiles(char[] hand, double[] weights) {
        char[] table = new char[hand.length * PLACES_PER_METER];
        double total = Arrays.stream(weights).sum();
        double below = 0;
        for (int card = 0; card < hand.length; card++) {
            int from = (int) Math.round(below / total * table.length);
            below += weights[card];
            Arrays.fill(table, from, (int) Math.round(below / total * table.length), hand[card]);
        }
        return table;
    }

    private static List<Integer> shuffled(int count, Random random) {
        List<Integer> numbers =
                new ArrayList<>(IntStream.range(0, count).boxed().toList());
        Collections.shuffle(numbers, random);
        return numbers;
    }
}
