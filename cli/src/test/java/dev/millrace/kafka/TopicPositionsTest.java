package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.client.MillraceClient;
import dev.millrace.connector.Fields;
import dev.millrace.connector.Target;
import dev.millrace.records.SentThrough;
import dev.millrace.server.runtime.FreePorts;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It is in this module since it needs a real node. */
class TopicPositionsTest {
    @Test
    void aWriterThatCanOnlyRestateItsProgressWarnsOfNoPauses(@TempDir Path dir) throws Exception {
        LocalCluster cluster = new LocalCluster(dir, 1, FreePorts.inARow(2), null, List.of());
        cluster.start();
        try (MillraceClient client =
                MillraceClient.connect(List.of(cluster.nodes().get(0).url()))) {
            client.sql("CREATE STREAM s (ts TIMESTAMP, WATERMARK FOR ts AS ts)");
            TopicPositions positions = new TopicPositions(Target.open(client, "s", Fields.BY_NAME, line -> {}), "t");
            positions.takeOver(1);
            positions.showSignOfLife(SentThrough.END);
            positions.warnOfPauses(true);
            assertThat(client.position("s", "pulse:kafka:t").join()).endsWith("may-pause");

            String before = client.position("s", "kafka:t").join();
            while (client.position("s", "kafka:t").join().equals(before)) {
                Thread.sleep(100);
                positions.restate();
            }

            assertThat(client.position("s", "pulse:kafka:t").join()).doesNotEndWith("may-pause");
        } finally {
            cluster.stop();
        }
    }
}
