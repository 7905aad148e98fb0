package dev.millrace.engine.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CodesTest {
    private static final long FAR = 1L << 50;

    @Test
    void areEvenAndNeverFallAsKeysRise() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            long pivot = random.nextLong() >> random.nextInt(Long.SIZE);
            int[] codes = LongStream.concat(
                            LongStream.of(Keys.NULL, Keys.LOWEST, 0, pivot),
                            LongStream.generate(() -> pivot + (random.nextLong() >> random.nextInt(Long.SIZE)))
                                    .limit(100))
                    .flatMap(key -> LongStream.of(key - 1, key, key + 1))
                    .sorted()
                    .mapToInt(key -> Codes.of(key, pivot))
                    .toArray();

            assertThat(codes).isSorted();
            assertThat(IntStream.of(codes).filter(code -> code % 2 != 0)).isEmpty();
            assertThat(LongStream.rangeClosed(Keys.NULL, Keys.LOWEST).mapToInt(key -> Codes.oneIfShared(key, pivot)))
                    .containsOnly(0);
        }
    }

    @Test
    void boundsThatShareACodeWithTheirRowsAreStillExact() {
        IndexRig rig = new IndexRig("n BIGINT, x DOUBLE");
        for (int i = 0; i < 4; i++) {
            rig.add("n BETWEEN %d AND %d AND x <> 1e9".formatted(FAR + i, FAR + 2L * i), 0);
            rig.add("n NOT IN (%d, %d) AND x > 1e9".formatted(FAR + i, FAR + i + 2), 0);
            rig.add("n IN (%d, %d) AND x <= 1e9".formatted(FAR + i, i), 0);
        }
        // Most rows are near zero, and so is the pivot.
        for (int row = 0; row < 100; row++) {
            rig.batch.column(0).longs[row] = row < 40 ? FAR - 1 + row % 10 : row % 5;
            rig.batch.column(1).doubles[row] = row < 40 ? 1e9 + Math.ulp(1e9) * (row % 3 - 1) : 1;
        }
        rig.matchAndCheck(IntStream.range(0, 100).toArray());
    }

    @Test
    void aPivotThatIsFarFromLaterRowsIsReplaced() {
        IndexRig rig = new IndexRig("n BIGINT");
        rig.add("n BETWEEN %d AND %d".formatted(FAR + 3, FAR + 5), 0);
        rig.matchAndCheck(new int[] {0});
        Arrays.setAll(rig.batch.column(0).longs, row -> FAR + row);
        int[] rows = IntStream.range(0, 100).toArray();

        rig.matchAndCheck(rows);
        assertThat(rig.unsureCount()).isEqualTo(rows.length);
        for (int block = 0; block < 5; block++) {
            rig.matchAndCheck(rows);
        }
        assertThat(rig.unsureCount()).isZero();
    }
}
