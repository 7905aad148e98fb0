package dev.millrace.engine.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PairSortTest {
    @Test
    void sortsAStretchOfAnySpreadAndKeepsThePairs() {
        Random random = new Random(1);
        List<LongSupplier> spreads = List.of(
                random::nextLong,
                () -> 7,
                () -> random.nextInt(5) - 2,
                () -> random.nextLong() >> random.nextInt(64),
                () -> random.nextInt(50) == 0 ? Long.MIN_VALUE : Long.MAX_VALUE - random.nextInt(100_000));
        for (LongSupplier spread : spreads) {
            for (int size : new int[] {0, 1, 24, 25, 300, 5000, 200_000}) {
                long[] values = LongStream.generate(spread).limit(size + 4L).toArray();
                long[] counts = Arrays.stream(values).map(value -> ~value).toArray();
                long[] expected = values.clone();
                Arrays.sort(expected, 3, size + 3);
                new PairSort(values, counts, new long[size], new long[size]).sort(3, size + 3);
                assertThat(values).isEqualTo(expected);
                assertThat(counts)
                        .isEqualTo(Arrays.stream(expected).map(value -> ~value).toArray());
            }
        }
    }
}
