package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Seeds;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where one query looks, and the source of its constants. Addresses count in slots. Sites have the even ones, so a query
 * on an odd slot lies between two that get records, and itself gets none.
 */
final class Place {
    static final int SLOTS = 2 * Grid.FEEDERS;
    static final int SLOTS_PER_REGION = 2 * Grid.FEEDERS_PER_REGION;

    /** A run of sites never leaves its street, which on a map is a straight line. */
    static final int SITES_PER_STREET = 25;

    /** For each shape. */
    private static final int AUTHORS = 75;

    enum Aim {
        HIT,
        /** Names an empty slot. */
        MISS_ADDRESS,
        /** Names real sites, and a level just past any that they measure. */
        MISS_LEVEL
    }

    /** From one slot to another, both included. */
    record Run(int first, int last) {}

    final RandomGenerator random;
    private int site;
    private final Aim aim;
    private final Set<Integer> named = new TreeSet<>();
    private boolean missesLevel;
    private @Nullable RandomGenerator habits;

    Place(RandomGenerator random, Aim aim) {
        this.random = random;
        this.aim = aim;
        site = random.nextInt(Grid.FEEDERS);
    }

    /**
     * The choices of whoever wrote the query, which are the same in all of that person's queries of one shape. A few people write most
     * of them.
     */
    RandomGenerator habits(long seed) {
        if (habits == null) {
            habits = new SplittableRandom(Seeds.at(seed, (long) (AUTHORS * Math.pow(random.nextDouble(), 2))));
        }
        return habits;
    }

    static int slotOf(int site) {
        return 2 * site;
    }

    int region() {
        return site / Grid.FEEDERS_PER_REGION;
    }

    /** To the same house on another street of its region. */
    void moveToStreet(int street) {
        site = region() * Grid.FEEDERS_PER_REGION + street * SITES_PER_STREET + site % SITES_PER_STREET;
    }

    int slot() {
        return name(site);
    }

    /** Up to this many neighbouring sites. */
    Run run(int most) {
        int streetEnd = site - site % SITES_PER_STREET + SITES_PER_STREET;
        return run(site, Math.min(streetEnd, site + 1 + random.nextInt(most)) - 1);
    }

    /** One of the fixed blocks that a street is cut into, so that many queries name the very same. */
    Run block(int sites) {
        return run(site - site % sites, site - site % sites + sites - 1);
    }

    /** Slots from all over the region, of which only the first few have sites. */
    int[] scattered(int withSites, int count) {
        return IntStream.range(0, count)
                .map(index -> {
                    int other = region() * Grid.FEEDERS_PER_REGION + random.nextInt(Grid.FEEDERS_PER_REGION);
                    return index < withSites ? name(other) : slotOf(other) + 1;
                })
                .distinct()
                .toArray();
    }

    /** A test that about this share of values pass. The whole filter must fail where it does. */
    Cond exceeds(Gauge gauge, double share) {
        missesLevel = aim == Aim.MISS_LEVEL;
        double level = missesLevel
                ? gauge.highest() * random.nextDouble(1.0001, 1.05)
                : gauge.exceededBy(share * random.nextDouble(0.5, 1.5));
        return gauge.value().above(Num.of(level));
    }

    /** The only sites whose records can pass the filter that has been built. */
    int[] sites() {
        return missesLevel
                ? new int[0]
                : named.stream().mapToInt(Integer::intValue).toArray();
    }

    private Run run(int first, int last) {
        if (aim == Aim.MISS_ADDRESS) {
            return new Run(slot(), slot());
        }
        IntStream.rangeClosed(first, last).forEach(named::add);
        return new Run(slotOf(first), slotOf(last));
    }

    private int name(int other) {
        if (aim == Aim.MISS_ADDRESS) {
            return slotOf(other) + 1;
        }
        named.add(other);
        return slotOf(other);
    }
}
