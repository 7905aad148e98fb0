package dev.millrace.cluster.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Holds;
import org.junit.jupiter.api.Test;

class SpellsTest {
    @Test
    void aSnapshotKeepsThoseThatTheCutHasPassedSinceTheyCame() {
        ClusterView view = new ClusterView();
        for (long from = 10; from <= 3000; from += 10) {
            view.apply(new Change.WatermarkHeld(0, new Holds.Hold(from, from + 5)));
            view.apply(new Change.WindowsMarked(0, from, from + 5));
            view.apply(new Change.TimersMarked(0, new Holds.Hold(from, from + 5)));
        }
        view.apply(new Change.Cut(5000, 0));

        ClusterView restored = new ClusterView();
        restored.restore(view.snapshot());

        assertThat(restored.spells(0).holds().all())
                .hasSize(300)
                .isEqualTo(view.spells(0).holds().all());
        assertThat(restored.spells(0).markedTimers())
                .hasSize(600)
                .isEqualTo(view.spells(0).markedTimers());
    }
}
