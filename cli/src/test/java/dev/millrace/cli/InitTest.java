package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.assertFails;
import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cli.security.Keyring;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.testkit.Stalls;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How real nodes come to found a cluster, or to join one. */
@Timeout(300)
class InitTest {
    @TempDir
    Path dir;

    @AfterEach
    void stopNodes() {
        run("cluster", "stop", "--dir=" + dir);
    }

    @Test
    void itKeepsTryingANodeThatDoesNotListenYet() {
        long beganNanos = System.nanoTime();
        assertFails(run("init", "--url=http://" + FreePorts.address(), "--timeout=3"), 3, "");
        assertThat(Duration.ofNanos(System.nanoTime() - beganNanos))
                .as("the least that it waits")
                .isGreaterThanOrEqualTo(Duration.ofSeconds(3));
    }

    @Test
    void aNodeRefusesAnEmptyRack() throws InterruptedException {
        String address = FreePorts.address().toString();
        try (ChildJvm node = node(address, address, "--rack=")) {
            node.assertExits(1, "--rack is empty");
        }
    }

    /** A chart of one node grows so, since Kubernetes restarts the first pod last. */
    @Test
    void othersJoinALoneNodeThatAwaitedInit() throws InterruptedException {
        int port = FreePorts.inARow(4);
        String first = "127.0.0.1:" + port;
        String second = "127.0.0.1:" + (port + 2);
        try (ChildJvm lone = node(first, first, "--await-init")) {
            succeed("init", "--url=http://" + first, "--timeout=120");
            try (ChildJvm added = node(second, first + "," + second, "--await-init")) {
                while (!run("status", "--url=http://" + first).out().contains(second)) {
                    lone.assertAlive();
                    added.assertAlive();
                    Thread.sleep(200);
                }
            }
        }
    }

    private ChildJvm node(String address, String join, String flag) {
        Path home = dir.resolve(address.replace(':', '-'));
        return new ChildJvm(
                Path.of(home + ".log"),
                List.of("-Xmx512m", "-Dmillrace.warmUpMs=0"),
                Millrace.class.getName(),
                "node",
                "--data-dir=" + home,
                "--address=" + address,
                "--join=" + join,
                flag);
    }

    @Test
    void theyFoundNoSecondClusterUntilAnAdministratorSaysSo() throws Exception {
        int port = FreePorts.inARow(6);
        Keyring keys = new Keyring(dir.resolve("security"));
        String[] start = {"cluster", "start", "--dir=" + dir, "--port=" + port, "--secure"};
        String url = "--url=https://127.0.0.1:" + (port + 2);
        String ca = "--ca=" + keys.authority();
        String token = "--token-file=" + keys.adminToken();
        succeed(start);
        succeed("sql", "CREATE STREAM s (k INT)", url, ca, token);
        assertFails(run("init", url, ca, token), 1, "already belongs to a cluster");
        stopNodes();
        for (int node = 0; node < 3; node++) {
            Files.move(dir.resolve("node-" + node), dir.resolve("unmounted-" + node));
        }

        assertFails(run(start), 1, "millrace init --url https://127.0.0.1:" + port);
        while (!Files.readString(dir.resolve("node-1.log")).contains("millrace init")) {
            run("status", url, ca, token, "--timeout=1");
        }
        assertFails(Stalls.outlast(() -> run("status", url, ca, token, "--timeout=2")), 3, "millrace init");
        assertFails(run("init", url, ca), 1, "needs a token");

        succeed("init", url, ca, token, "--timeout=120");
        succeed(start);
        assertThat(succeed("sql", "SHOW STREAMS", "--json", url, ca, token)).doesNotContain("\"s\"");
        assertFails(run("init", url, ca, token), 1, "already belongs to a cluster");
    }
}
