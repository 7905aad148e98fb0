package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.records.Notice;
import dev.millrace.server.runtime.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node runs on a copy of its volume while the original is out of reach, and then gets the original back. */
@Timeout(180)
class RolledBackTest {
    private static final class Listener implements SubscriptionListener {
        final CompletableFuture<Long> window = new CompletableFuture<>();
        final CompletableFuture<Boolean> progressAfterIt = new CompletableFuture<>();
        final CompletableFuture<Notice> loss = new CompletableFuture<>();

        @Override
        public void onWindow(Window given) {
            window.complete(given.end());
        }

        @Override
        public void onProgress(long time) {
            if (window.isDone()) {
                progressAfterIt.complete(true);
            }
        }

        @Override
        public void onShort(String query, Notice notice) {
            if (notice.cause() == Notice.Cause.LOST) {
                loss.complete(notice);
            }
        }
    }

    @Test
    void theJavaClientsReaderAndWriterEachProveIt(@TempDir Path dir) throws Exception {
        Path volume = Files.createDirectory(dir.resolve("volume"));
        Path unmounted = Files.createDirectories(dir.resolve("unmounted/far")).resolve("volume");
        LocalCluster cluster = new LocalCluster(volume.resolve("c"), 1, FreePorts.inARow(2), null, List.of());
        cluster.start();
        try (MillraceClient client =
                        MillraceClient.connect(List.of(cluster.nodes().get(0).url()));
                Producer writer = client.producer("r")) {
            client.sql(
                    "CREATE STREAM r (v INT); CREATE QUERY q AS SELECT v FROM r; CREATE ALARM high ON r RAISE WHEN v > 5");
            cluster.stop();
            Files.move(volume, unmounted);
            assertThat(new ProcessBuilder("cp", "-a", unmounted.toString(), volume.toString())
                            .start()
                            .waitFor())
                    .isZero();
            cluster.start();
            long lostAt = writer.append(7).get().acceptedAt();
            Listener before = new Listener();
            Subscription reader = client.subscribe(List.of(Cursor.fromStart("q")), before);
            before.progressAfterIt.get();
            reader.close();
            cluster.stop();
            Files.move(volume, dir.resolve("copy"));
            Files.move(unmounted, volume);
            cluster.start();

            assertThat(firstLoss(client, reader.cursor("q")).covers(lostAt)).isTrue();
            assertThat(isInDoubt(client)).as("before the writer is back").isFalse();
            writer.append(8).get();
            assertThat(isInDoubt(client)).isTrue();
            assertThat(firstLoss(client, Cursor.fromStart("q")).covers(lostAt)).isTrue();
        } finally {
            cluster.stop();
        }
    }

    private static Notice firstLoss(MillraceClient client, Cursor cursor) throws Exception {
        Listener listener = new Listener();
        Subscription subscription = client.subscribe(List.of(cursor), listener);
        try (subscription) {
            return listener.loss.get();
        }
    }

    private static boolean isInDoubt(MillraceClient client) {
        return client.raised(List.of("high")).get(0).gap();
    }
}
