package dev.millrace.cluster.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Gap;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RunningTimeTest {
    private static final List<Gap> SKIPS = List.of(new Gap(10, 20), new Gap(20, 23), new Gap(30, 45));

    @Test
    void itCountsEachMillisecondOutsideTheSkipsAndSurvivesASnapshot() {
        ClusterView view = new ClusterView();
        SKIPS.forEach(skip -> view.apply(new Change.TimeUncounted(skip)));
        ClusterView restored = new ClusterView();
        restored.restore(view.snapshot());
        restored.restore(view.snapshot());
        RunningTime running = restored.running();

        for (long to = 0; to < 60; to++) {
            for (long from = 0; from <= to; from++) {
                long counted = LongStream.range(from, to)
                        .filter(ms -> SKIPS.stream().noneMatch(skip -> skip.from() <= ms && ms < skip.to()))
                        .count();
                assertThat(running.between(from, to)).isEqualTo(counted);
                assertThat(running.before(to, counted)).isGreaterThanOrEqualTo(from);
                assertThat(running.before(to, counted + 1)).isLessThan(from);
            }
        }
    }
}
