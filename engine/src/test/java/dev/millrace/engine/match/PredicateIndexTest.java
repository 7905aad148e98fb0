package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PredicateIndexTest {
    private static final int FIRST_SEED = Integer.getInteger("match.from", 0);
    private static final int SEEDS = Integer.getInteger("match.seeds", 30);

    static IntStream seeds() {
        return IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS);
    }

    /** Filters come and go between blocks of all sizes, so trees are split, added to, swept and made afresh. */
    @ParameterizedTest
    @MethodSource("seeds")
    void findsTheRowsAndFaultsThatEachFilterGivesAlone(int seed) {
        Random random = new Random(HashCommon.murmurHash3((long) seed));
        RandomFilters filters = new RandomFilters(random);
        IndexRig rig = new IndexRig(RandomFilters.COLUMNS);
        IntArrayList slots = new IntArrayList();
        int templates = 1 + random.nextInt(4);
        for (int round = 0; round < 10; round++) {
            for (int count = random.nextInt(round % 4 == 0 ? 150 : 10); count > 0; count--) {
                slots.add(rig.add(filters.filter(), random.nextInt(templates)));
            }
            for (int count = random.nextInt(1 + slots.size() / (round == 6 ? 1 : 20)); count > 0; count--) {
                rig.remove(slots.removeInt(random.nextInt(slots.size())));
            }
            int size = random.nextBoolean() ? ColumnBatch.MAX_ROWS : 1 + random.nextInt(200);
            filters.fill(rig.batch, size);
            for (int small = 0; small < 30; small++) {
                rig.match(random.ints(1 + random.nextInt(12), 0, size)
                        .distinct()
                        .sorted()
                        .toArray());
            }
            rig.matchAndCheck(IntStream.range(0, size)
                    .filter(row -> row == 0 || random.nextInt(10) > 0)
                    .toArray());
        }
    }
}
