package dev.millrace.engine.alarm;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HeardTimesTest {
    @Test
    void actsAsAMap() {
        Random random = new Random(1);
        for (int keys : new int[] {3, 12, 1000}) {
            HeardTimes times = new HeardTimes();
            Map<Long, Long> expected = new HashMap<>();
            for (long step = 0; step < 20_000; step++) {
                long code = random.nextInt(keys) == 0 ? Long.MIN_VALUE : random.nextInt(keys);
                boolean puts = random.nextInt(3) > 0;
                Long before = puts ? expected.put(code, step) : expected.remove(code);
                assertThat(puts ? times.put(code, step) : times.remove(code))
                        .isEqualTo(Objects.requireNonNullElse(before, HeardTimes.UNKNOWN));
            }
            Map<Long, Long> held = new HashMap<>();
            times.forEach(held::put);
            assertThat(held).isEqualTo(expected).hasSize(times.size());
        }
    }
}
