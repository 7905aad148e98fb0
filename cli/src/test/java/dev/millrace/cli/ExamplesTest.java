package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.millrace.server.runtime.FreePorts;
import dev.millrace.testkit.Stalls;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs each program in {@code examples/} against a real node. */
@Timeout(120)
class ExamplesTest {
    @TempDir
    static Path dir;

    private static int port;

    @BeforeAll
    static void startNode() {
        port = FreePorts.inARow(2);
        succeed("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + port);
    }

    @AfterAll
    static void stopNode() {
        succeed("cluster", "stop", "--dir=" + dir);
    }

    @Test
    void curl() throws Exception {
        assumeInstalled("curl");
        assertThat(outputOf("../examples/sags.sh"))
                .contains("\"accepted\":2")
                .endsWith("\"rows\":[{\"meter_id\":2,\"voltage\":198.4}]}\n");
    }

    @Test
    void python() throws Exception {
        assumeInstalled("python3");
        assertThat(outputOf("../examples/sags.py")).isEqualTo("[{'meter_id': 2, 'voltage': 198.4}]\n");
    }

    @Test
    void java() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        assertThat(outputOf(java, "-cp", System.getProperty("java.class.path"), "../examples/Sags.java"))
                .isEqualTo("[{meter_id=2, voltage=198.4}]\n");
    }

    private static void assumeInstalled(String program) {
        assumeTrue(Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, program))));
    }

    private static String outputOf(String... program) throws Exception {
        List<String> command = new ArrayList<>(List.of(program));
        command.add("http://127.0.0.1:" + port);
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return Stalls.leftOutOf(output);
    }
}
