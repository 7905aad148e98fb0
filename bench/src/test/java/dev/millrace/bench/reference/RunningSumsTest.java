package dev.millrace.bench.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.workload.Measure;
import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RunningSumsTest {
    @Test
    void roundsTheExactSumOnceHoweverLongTheWindow() {
        Random random = new Random(3);
        for (Measure measure : Measure.values()) {
            RunningSums sums = new RunningSums(measure, 1, 1000);
            sums.add(0, measure == Measure.KW ? 0.063 : 180.1);
            sums.mark(0);
            BigDecimal exact = BigDecimal.ZERO;
            for (int round = 0; round < 2000; round++) {
                double value = measure == Measure.KW
                        ? random.nextInt(63, 127_000) / 1000.0
                        : random.nextInt(1280, 2550) / 10.0;
                int repeats = 1 + round * 5;
                for (int repeat = 0; repeat < repeats; repeat++) {
                    sums.add(0, value);
                }
                exact = exact.add(new BigDecimal(value).multiply(BigDecimal.valueOf(repeats)));

                assertThat(sums.since(0).sum(0, 1)).isEqualTo(Double.parseDouble(exact.toString()));
            }
        }
    }
}
