package dev.millrace.cluster.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.Lane;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardMapTest {
    /** Its results wait for its reach, so it would otherwise never give one. */
    @Test
    void aShardOfAHeavyLaneCanRaiseItsReachThoughNoSplitMadeIt() {
        ClusterView view = new ClusterView();
        ShardId heavy = new ShardId(Lane.LONG_PANES.heavyTwin(), 1);
        Reach reach = new Reach(heavy, 5000);
        assertThat(heavy.isForked()).isTrue();
        assertThat(view.shardMap().isNews(reach)).isTrue();

        view.apply(new Change.ReachesRaised(List.of(reach)));
        ClusterView restored = new ClusterView();
        restored.restore(view.snapshot());

        assertThat(restored.shardMap().fitsThrough(heavy)).isEqualTo(5000);
        assertThat(restored.shardMap().isNews(reach)).isFalse();
    }
}
