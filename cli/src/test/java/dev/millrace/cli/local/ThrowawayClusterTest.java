package dev.millrace.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.millrace.client.MillraceClient;
import dev.millrace.server.runtime.FreePorts;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(400)
class ThrowawayClusterTest {
    private final List<URI> urls = new ArrayList<>();

    @Test
    void itTakesTheWarmUpLoadAndLeavesNothingBehind() {
        AtomicInteger queries = new AtomicInteger();

        Optional<Throwable> failure = ThrowawayCluster.use(3, null, cluster -> {
            urls.addAll(cluster.urls());
            try (MillraceClient client = MillraceClient.connect(urls)) {
                // So many rounds have each kind of fault.
                WarmUpLoad.run(
                        cluster,
                        Duration.ofMinutes(5),
                        sent -> sent <= 650 * WarmUpSenders.SENDS_IN_ROUND || countQueries(client) <= 1_000);
                queries.set(countQueries(client));
            }
        });

        failure.ifPresent(cause -> fail("a node or the load failed", cause));
        assertThat(queries).hasValueGreaterThan(1_000);
        assertNothingIsLeft();
    }

    @Test
    void aFailureIsReportedAndLeavesNothingBehind() {
        RuntimeException thrown = new IllegalStateException();

        Optional<Throwable> failure = ThrowawayCluster.use(3, null, cluster -> {
            urls.addAll(cluster.urls());
            throw thrown;
        });

        assertThat(failure).containsSame(thrown);
        assertNothingIsLeft();
    }

    private static int countQueries(MillraceClient client) {
        return client.sql("SHOW QUERIES").get(0).listing().orElseThrow().rows().size();
    }

    private void assertNothingIsLeft() {
        assertThat(urls)
                .hasSize(3)
                .allMatch(url -> FreePorts.isFree(new InetSocketAddress(url.getHost(), url.getPort())));
        String ownFolder = "millrace-warm-up-" + ProcessHandle.current().pid() + "-";
        assertThat(FileUtils.getTempDirectory().list()).noneMatch(name -> name.startsWith(ownFolder));
    }
}
