package dev.millrace.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SlowestTest {
    private final Slowest slowest = new Slowest();

    @Test
    void keepsTheSlowestOfEachKindInEachSecondWithItsHops() {
        List<Slowest.Hop> hops = List.of(new Slowest.Hop("copied", 80, "b:7400"));
        slowest.note("batch", 5100, 20);
        slowest.note("batch", 5200, 90, () -> hops);
        slowest.note("batch", 5999, 30);
        slowest.note("pause", 5300, 7);
        slowest.note("batch", 6000, 4);

        assertThat(slowest.trails())
                .containsExactly(
                        new Slowest.Trail(5, "batch", 90, hops),
                        new Slowest.Trail(5, "pause", 7, List.of()),
                        new Slowest.Trail(6, "batch", 4, List.of()));
    }

    @Test
    void forgetsTheOldestSecondsEvenAfterTheClockIsSetBack() {
        for (long second = 0; second < 2 * Slowest.KEPT_SECONDS; second++) {
            slowest.note("batch", 9_000_000 + 1000 * second, 1);
        }
        assertThat(slowest.trails()).hasSize(Slowest.KEPT_SECONDS);
        assertThat(slowest.trails().get(0).second()).isEqualTo(9000 + Slowest.KEPT_SECONDS);

        slowest.note("batch", 1000, 1);
        slowest.note("batch", 2000, 1);

        assertThat(slowest.trails())
                .hasSize(Slowest.KEPT_SECONDS)
                .extracting(Slowest.Trail::second)
                .startsWith(1L, 2L);
    }
}
