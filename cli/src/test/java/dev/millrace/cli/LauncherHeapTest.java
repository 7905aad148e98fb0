package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LauncherHeapTest {
    @ParameterizedTest
    @CsvSource({
        "-Xmx80m, false",
        "-Xmx1g -Xmx81920k, false",
        "-XX:MaxRAM=400m, false",
        "-Xmx256m, true",
        "-XX:MaxRAM=2g, true"
    })
    void onlyAHeapOfManyLargeRegionsGetsThem(String options, boolean getsThem, @TempDir Path dir) throws IOException {
        String output = launch(options + " -XX:+PrintCommandLineFlags", 2, dir);

        assertThat(output.lines().filter(line -> line.contains("-XX:+UseG1GC")))
                .singleElement()
                .matches(flags -> flags.contains("-XX:G1HeapRegionSize=8388608") == getsThem);
    }

    @ParameterizedTest
    @CsvSource({"64, 12", "256, 51", "512, 102", "1024, 256", "4096, 256"})
    void aOneCoreNodeKeepsMostOfItsHeapForOldObjects(int heapMib, long youngMib, @TempDir Path dir) throws IOException {
        String directives = "one-core-compiler.json";
        Files.copy(
                Path.of("../deploy", directives),
                Files.createDirectory(dir.resolve("deploy")).resolve(directives));

        String output = launch("-Xmx" + heapMib + "m -XX:-AlwaysPreTouch -XX:+PrintFlagsFinal", 1, dir);

        assertThat(Pattern.compile(" MaxNewSize += (\\d+)").matcher(output).results())
                .singleElement()
                .extracting(flag -> Long.parseLong(flag.group(1)) >> 20)
                .isEqualTo(youngMib);
    }

    /** The launcher is run as in a release, with an empty jar and nowhere to keep an archive. Java only prints its flags. */
    private static String launch(String options, int cores, Path dir) throws IOException {
        Path launcher = Files.copy(Path.of("../millrace"), dir.resolve("millrace"));
        new JarOutputStream(Files.newOutputStream(dir.resolve("millrace.jar")), new Manifest()).close();
        Files.createFile(dir.resolve(".build"));
        ProcessBuilder command = new ProcessBuilder("sh", launcher.toString(), "node").redirectErrorStream(true);
        command.environment().put("JAVA_HOME", System.getProperty("java.home"));
        command.environment().put("MILLRACE_NODE_OPTS", options + " -version");
        // This is what nproc then says.
        command.environment().put("OMP_NUM_THREADS", Integer.toString(cores));

        return new String(command.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
