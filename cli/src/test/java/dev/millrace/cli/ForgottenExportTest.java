package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.client.MillraceClient;
import dev.millrace.server.runtime.FreePorts;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On a broker that forgets a transactional id after a second, and not a week. */
class ForgottenExportTest {
    /** All that is left of the first start is the offset that it took among the results. */
    @Test
    @Timeout(120)
    void cursorsThatAreDeletedBeforeTheFirstResultStopTheExportForGood(@TempDir Path dir) throws Exception {
        int port = FreePorts.inARow(4);
        LocalCluster cluster = new LocalCluster(dir.resolve("cluster"), 1, port, null, List.of());
        cluster.start();
        URI url = cluster.nodes().get(0).url();
        try (KafkaBroker broker = new KafkaBroker(
                        dir,
                        port + 2,
                        "transactional.id.expiration.ms=1000",
                        "transaction.remove.expired.transaction.cleanup.interval.ms=200");
                Admin admin = broker.admin();
                MillraceClient client = MillraceClient.connect(List.of(url))) {
            client.sql("CREATE STREAM s (id BIGINT); CREATE QUERY q AS SELECT id FROM s");
            String[] export = {
                "kafka", "out", "q", "--topic=" + broker.createTopic("t"), "--url=" + url, "--brokers=" + broker.address
            };
            try (ChildJvm first = new ChildJvm(dir.resolve("out.log"), Millrace.class.getName(), export)) {
                first.awaitOutput("Writing to");
            }
            admin.deleteTopics(List.of("t.millrace-cursors")).all().get();
            client.producer("s").append(1L).join();
            client.sql("DROP QUERY q");
            while (!admin.listTransactions().all().get().isEmpty()) {
                Thread.sleep(100);
            }

            assertThat(CommandsTest.run(export).err()).contains("does not say where it began");
        } finally {
            cluster.stop();
        }
    }
}
