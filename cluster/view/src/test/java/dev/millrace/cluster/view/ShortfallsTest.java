package dev.millrace.cluster.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShortfallsTest {
    private final ClusterView view = new ClusterView();

    @Test
    void pastTheLimitTheOldestAreJoinedAndASnapshotHasThemAll() {
        for (long stall = 1; stall <= Shortfalls.KEPT_DELAYS + 2; stall++) {
            delay(10 * stall, 10 * stall + 2);
            delay(10 * stall + 1, 10 * stall + 5);
        }
        ClusterView restored = new ClusterView();
        restored.restore(view.snapshot());

        assertThat(view.shortfalls().delays().get(0))
                .hasSize(Shortfalls.KEPT_DELAYS)
                .startsWith(new Gap(10, 35), new Gap(40, 45));
        assertThat(restored.shortfalls().delays()).isEqualTo(view.shortfalls().delays());
    }

    @Test
    void ofThoseBeforeTheEditionOnlyTheStallOfTheUpgradeIsKept() {
        delay(10, 20);
        delay(50, 110);
        view.apply(new Change.EditionBegun(Edition.SEVENTH, 100));

        assertThat(view.shortfalls().delays()).isEqualTo(Map.of(0, List.of(new Gap(50, 110))));
    }

    private void delay(long from, long to) {
        view.apply(new Change.RowsDelayed(0, new Gap(from, to)));
    }
}
