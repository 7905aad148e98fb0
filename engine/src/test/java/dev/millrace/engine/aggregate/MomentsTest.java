package dev.millrace.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Aggregate;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MomentsTest {
    private static final CellLayout LAYOUT = new CellLayout(List.of(StateKind.MOMENTS));

    /** Few digits give ties, and a small spread around a large mean gives cancellation. */
    @Test
    void aVarianceIsTheExactOneRoundedOnce() {
        Random random = new Random(1);
        ColumnVector values = new ColumnVector(ColumnType.DOUBLE, 16);
        ColumnVector result = new ColumnVector(ColumnType.DOUBLE, 1);
        int[] rows = IntStream.range(0, 16).toArray();
        for (int trial = 0; trial < 5000 * Integer.getInteger("engine.seeds", 6); trial++) {
            int count = 2 + random.nextInt(15);
            double mean = random.nextBoolean() ? 0 : Math.scalb(random.nextDouble(), random.nextInt(60));
            int bits = 1 + random.nextInt(53);
            int scale = random.nextInt(40) - 20 - bits;
            WideSum sum = WideSum.ofInteger(0);
            WideSum squares = sum;
            for (int row = 0; row < count; row++) {
                values.doubles[row] = mean + Math.scalb((double) (random.nextLong() >> (Long.SIZE - bits)), scale);
                WideSum exact = WideSum.of(values.doubles[row]);
                sum = sum.plus(exact);
                squares = squares.plus(exact.times(exact));
            }
            Cells cells = new Cells(LAYOUT.wordCount());
            LAYOUT.accumulate(0, new Arguments(values, row -> 0, row -> 0), rows, new int[count], count, cells);
            LAYOUT.finish(0, Aggregate.Kind.VAR_POP, cells, new int[1], 1, result);
            assertThat(result.doubles[0])
                    .isEqualTo(squares.times(WideSum.ofInteger(count))
                            .minus(sum.times(sum))
                            .over(BigInteger.valueOf((long) count * count)));
        }
    }
}
