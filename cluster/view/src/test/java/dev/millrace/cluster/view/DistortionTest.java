package dev.millrace.cluster.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.time.Edition;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;

class DistortionTest {
    private final ClusterView view = new ClusterView();

    @Test
    void theRestartThatBeganLevelFiveIsTheLastDistortionOnlyOfOlderStreams() {
        createStream(0, 50);
        view.apply(new Change.EditionBegun(Edition.FIFTH, 100));
        createStream(1, 150);
        view.apply(new Change.EditionBegun(Edition.EIGHTH, 200));

        assertThat(view.distortedBefore(0)).isEqualTo(100);
        assertThat(view.distortedBefore(1)).isZero();
    }

    private void createStream(int id, long time) {
        view.apply(new Change.StreamCreated(
                new StreamInfo(id, new Name("s" + id, false), new Schema(List.of(), false), time, 60_000)));
    }
}
