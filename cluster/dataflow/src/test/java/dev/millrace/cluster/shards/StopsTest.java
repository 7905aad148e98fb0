package dev.millrace.cluster.shards;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.QueryStop;
import org.junit.jupiter.api.Test;

class StopsTest {
    @Test
    void aStopInTheLogIsReportedOnceTheShardHasReachedIt() {
        Stops stops = new Stops(Engine.newShard(Lane.ALERTS));
        QueryStop stop = new QueryStop(3, 101, "no room");
        stops.add(new Change.QueryStopped(stop, new ShardId(Lane.ALERTS, 0), 100));

        assertThat(stops.asOf(99)).isEmpty();
        assertThat(stops.asOf(100)).containsExactly(stop);
    }
}
