package dev.millrace.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.routing.Routers;
import dev.millrace.server.runtime.Address;
import dev.millrace.server.runtime.FreePorts;
import dev.millrace.server.runtime.Sockets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessTest {
    /** A node that needs no warm-up. */
    static final class Main {
        private Main() {}

        public static void main(String[] arguments) {
            NodeProcess.startOrExit(
                    NodeConfig.fromArguments(List.of(arguments)), CompletableFuture.completedFuture(null));
        }
    }

    /** One that runs out of heap in a task whose failure Netty would only log. */
    static final class Greedy {
        private Greedy() {}

        public static void main(String[] arguments) {
            Main.main(arguments);
            Sockets.newLoops("greedy", 1).execute(() -> System.out.println(new byte[1 << 30].length));
        }
    }

    private record Exit(int code, String output) {}

    @TempDir
    Path scratch;

    @Test
    void withoutInsecureAnAddressBeyondLoopbackIsRefusedBeforeAnythingIsOpened() throws Exception {
        // Reserved for documentation, so no machine has it: an attempt to bind would fail with another message.
        Exit exit = runNode(new Address("192.0.2.1", 7400));

        assertThat(exit.code()).isEqualTo(1);
        assertThat(exit.output()).contains("Pass --insecure").doesNotContain("Listening");
        assertThat(dataDir()).doesNotExist();
    }

    /** The check opens nothing. */
    @Test
    void eitherSecurityOrInsecureAllowsAnAddressBeyondLoopback() {
        Address address = new Address("192.0.2.1", 7400);
        assertThatNoException().isThrownBy(() -> {
            NodeProcess.checkAddress(
                    new NodeConfig(dataDir(), address, List.of(), null, Routers.DEFAULT, scratch, false));
            NodeProcess.checkAddress(new NodeConfig(dataDir(), address, List.of(), null, Routers.DEFAULT, null, true));
        });
    }

    /** Debian gives a host's own name a loopback address. The check opens nothing. */
    @Test
    void aNodeThatOtherHostsCouldNeverReachIsRefused() {
        Address own = new Address("localhost", 7400);
        List<Address> join = List.of(own, new Address("192.0.2.1", 7400));
        NodeConfig config = new NodeConfig(dataDir(), own, join, null, Routers.DEFAULT, null, true);

        assertThatThrownBy(() -> NodeProcess.checkAddress(config))
                .hasMessageContainingAll("loopback", "192.0.2.1:7400 could never reach it");
    }

    /** Nothing is opened here either. */
    @Test
    void nodesThatJoinOthersAwaitInitUnlessAllAreOnLoopback() {
        Address near = new Address("127.0.0.1", 7400);
        Address far = new Address("192.0.2.1", 7400);
        assertThat(awaitsInit(near, near, new Address("localhost", 7402))).isFalse();
        assertThat(awaitsInit(far)).isFalse();
        assertThat(awaitsInit(near, near, far)).isTrue();
        assertThat(awaitsInit(far, near)).isTrue();
    }

    private boolean awaitsInit(Address own, Address... join) {
        NodeConfig config = new NodeConfig(dataDir(), own, List.of(join), null, Routers.DEFAULT, null, true);
        return NodeConfig.fromArguments(config.toArguments())
                .toOptions(1, false)
                .awaitsInit();
    }

    @Test
    void aRunningNodeHaltsWhenAWriteFails() throws Exception {
        // A folder stands where the node must write once it has founded its cluster.
        Files.createDirectories(dataDir().resolve("raft/charter.draft"));

        Exit exit = runNode(FreePorts.address());

        assertThat(exit.code()).as(exit.output()).isEqualTo(74);
    }

    @Test
    void aNodeHaltsWhenItRunsOutOfHeapOnAnyThread() throws Exception {
        List<String> command = commandFor(dataDir(), FreePorts.address(), "-Xmx128m");
        Collections.replaceAll(command, Main.class.getName(), Greedy.class.getName());
        Exit exit = run(command);
        assertThat(exit.code()).as(exit.output()).isEqualTo(3);
    }

    private Path dataDir() {
        return scratch.resolve("data");
    }

    static List<String> commandFor(Path dataDir, Address address, String heapFlag) {
        return commandFor(dataDir, address, List.of(), heapFlag);
    }

    static List<String> commandFor(Path dataDir, Address address, List<Address> join, String heapFlag) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                heapFlag,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(new NodeConfig(dataDir, address, join, null, Routers.DEFAULT, null, false).toArguments());
        return command;
    }

    private Exit runNode(Address address) throws IOException, InterruptedException {
        return run(commandFor(dataDir(), address, "-Xmx128m"));
    }

    private Exit run(List<String> command) throws IOException, InterruptedException {
        Path log = scratch.resolve("log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(process.waitFor(60, TimeUnit.SECONDS))
                    .as("the node exits by itself")
                    .isTrue();
            return new Exit(process.exitValue(), Files.readString(log));
        } finally {
            process.destroyForcibly();
        }
    }
}
