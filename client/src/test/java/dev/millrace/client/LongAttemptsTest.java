package dev.millrace.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.millrace.client.FakeNode.Received;
import dev.millrace.records.Ack;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An attempt that is within the node's limits is not given up, since the next would take as long. So the node answers only the first. */
class LongAttemptsTest {
    private static final int NEEDED_SECONDS = 14;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** A node allows a body 1 s for each 32 kB. */
    private static final int BYTES_PER_SECOND = 42_000;

    @Test
    @KnownBug(value = "XU5", shows = "no reply in 10")
    void aBodyThatIsStillOnItsWayGetsIn() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1)) {
            cluster.nodes.get(0).readEachSecond(BYTES_PER_SECOND);
            String rows = "{}\n".repeat(NEEDED_SECONDS * BYTES_PER_SECOND / 3);
            CompletableFuture<Ack> ack = cluster.client
                    .producer("s", ProducerOptions.DEFAULTS.withTimeout(TIMEOUT))
                    .send(Bytes.of(rows.getBytes(StandardCharsets.UTF_8)), RecordFormat.NDJSON);
            Received first = cluster.next();
            var hangUp = catchIOException(first::ack);

            assertThat(ack.get().accepted()).isPositive();
            assertThat(hangUp).isNull();
        }
    }

    @Test
    @KnownBug(value = "XU9", shows = "no reply in 10")
    void aSelectMayTakeAsLongAsTheNodeAllows() throws Exception {
        try (FakeCluster cluster = new FakeCluster(1);
                MillraceClient client = MillraceClient.connect(
                        List.of(cluster.nodes.get(0).url()), ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
            var results = CompletableFuture.supplyAsync(() -> client.sql("SELECT COUNT(*) FROM s"));
            Received first = cluster.next();
            Thread.sleep(1_000L * NEEDED_SECONDS);
            var hangUp = catchIOException(() -> first.reply(200, "{'results':[]}"));

            assertThat(results.get()).isEmpty();
            assertThat(hangUp).isNull();
        }
    }
}
