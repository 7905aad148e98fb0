package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.assertFails;
import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.LocalNode;
import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.Subscription;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.server.runtime.FileDisk;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.testkit.Stalls;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restarts of real nodes, and what a node does with a later release's folder or connection. */
@Timeout(300)
class UpgradeTest {
    private static final int LATER_VERSION = 999;

    @TempDir
    Path dir;

    @AfterEach
    void stopNodes() {
        run("cluster", "stop", "--dir=" + dir);
    }

    @Test
    void aRollingRestartReplacesEveryProcessWhileRecordsFlow() throws Exception {
        LocalCluster cluster = new LocalCluster(dir, 3, FreePorts.inARow(6), null, List.of());
        cluster.start();
        List<LocalNode> before = cluster.nodes();
        List<Long> seen = new CopyOnWriteArrayList<>();
        long sent = 0;
        try (MillraceClient client = MillraceClient.connect(
                        before.stream().map(LocalNode::url).toList());
                Producer producer = client.producer("s")) {
            client.sql("CREATE STREAM s (k BIGINT); CREATE QUERY q AS SELECT k FROM s");
            Subscription q = client.subscribe(List.of(Cursor.fromStart("q")), window -> seen.add(window.getLong(0, 0)));
            CompletableFuture<String> restart =
                    CompletableFuture.supplyAsync(() -> succeed("cluster", "restart", "--dir=" + dir, "--rest=0"));
            while (!restart.isDone()) {
                producer.append(sent++).join();
            }
            assertThat(restart.join()).hasLineCount(3);
            client.sql("DROP QUERY q");
            q.await();
        }

        assertThat(seen).isEqualTo(LongStream.range(0, sent).boxed().toList());
        assertThat(cluster.nodes()).hasSize(3).doesNotContainAnyElementsOf(before);
    }

    @Test
    void aLaterReleasesFolderIsRefusedAndLeftAlone() throws IOException {
        Path folder = dir.resolve("node-0");
        try (FileDisk disk = FileDisk.lock(folder)) {
            new SealedFile(disk, "format", LATER_VERSION).write();
        }
        byte[] mark = Files.readAllBytes(folder.resolve("format"));

        assertFails(
                run("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + FreePorts.inARow(2)),
                1,
                "has format version 999, and this release reads up to version");

        assertThat(folder.resolve("format")).hasBinaryContent(mark);
        try (Stream<Path> files = Files.list(folder)) {
            assertThat(files).containsExactlyInAnyOrder(folder.resolve("format"), folder.resolve(".lock"));
        }
    }

    @Test
    void aLaterReleasesNodeIsRefusedWithTheReasonInTheLog() throws Exception {
        int port = FreePorts.inARow(2);
        succeed("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + port);

        try (Socket peer = new Socket(InetAddress.getLoopbackAddress(), port + 1)) {
            DataOutputStream greeting = new DataOutputStream(peer.getOutputStream());
            greeting.writeBytes("MLRC");
            greeting.writeShort(LATER_VERSION);
            greeting.writeShort(0);
            peer.getInputStream().readAllBytes();
        }

        assertThat(dir.resolve("node-0.log")).content().contains("it speaks protocol 999, and this node speaks");
        assertThat(Stalls.outlast(() -> succeed("status", "--url=http://127.0.0.1:" + port)))
                .contains("Ready");
    }
}
