package dev.millrace.simulator.storm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.routing.Ingest;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.RecordFormat;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One record takes so long to fold that every shard waits for it. */
class BehindTest {
    private static final Ingest REQUEST = new Ingest(
            CountingCluster.streamName(0), RecordFormat.BINARY, CountingCluster.body(RecordFormat.BINARY, 1), null);

    private final CountingCluster cluster = new CountingCluster(1, 3, "default", 1, 1);
    private final List<MillraceException> refusals = new ArrayList<>();

    @Test
    void refusesWhileQueriesAreBehind() {
        cluster.world().machines().forEach(machine -> machine.setCpuTaskMicros(5_000_000));
        send();
        cluster.world().runFor(3000);

        send();
        assertThat(refusals).singleElement().satisfies(refusal -> {
            assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
            assertThat(refusal.retryAfterMs()).isEqualTo(250);
            assertThat(refusal).hasMessageContaining("behind");
        });

        cluster.world().machines().forEach(machine -> machine.setCpuTaskMicros(20));
        cluster.settleAndCheck();
        cluster.world().runFor(1000);
        send();
        cluster.settleAndCheck();
        assertThat(refusals).hasSize(1);
        assertThat(cluster.windowsChecked()).isEqualTo(2);
        assertThat(cluster.status().nodes())
                .extracting(ClusterStatus.NodeStatus::requestsRefused)
                .containsExactlyInAnyOrder(1L, 0L, 0L);
    }

    private void send() {
        cluster.send(0, REQUEST, 1, cluster.world().wallMs(), error -> {
            if (error != null) {
                refusals.add(error);
            }
        });
        cluster.world().runFor(100);
    }
}
