package dev.millrace.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProcessesTest {
    /** It takes longer to stop than {@code cluster stop} allows, as a node does whose receiver is slow. */
    private static final String SLOW_TO_STOP = """
            class SlowToStop {
                public static void main(String[] arguments) throws Exception {
                    Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                        try {
                            Thread.sleep(7000);
                            Runtime.getRuntime().halt(0);
                        } catch (InterruptedException e) {
                            throw new IllegalStateException(e);
                        }
                    }));
                    System.out.println("running");
                    Thread.sleep(120_000);
                }
            }
            """;

    @Test
    void aNodeThatIsEndedPatientlyFinishesItsStop(@TempDir Path dir) throws Exception {
        Path home = dir.toRealPath();
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Dmillrace.cluster=" + home,
                        "-Dmillrace.node=0",
                        "-Xmx128m",
                        Files.writeString(home.resolve("SlowToStop.java"), SLOW_TO_STOP)
                                .toString())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(node.inputReader().lines().anyMatch("running"::equals)).isTrue();
            NodeProcesses processes = new NodeProcesses(home);
            assertThat(processes.running()).containsOnlyKeys(0);

            processes.endPatiently(List.of(node.toHandle()));

            assertThat(node.waitFor()).isZero();
        } finally {
            node.destroyForcibly();
        }
    }
}
