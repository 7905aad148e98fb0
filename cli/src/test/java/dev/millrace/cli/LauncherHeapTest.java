package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    @ValueSource(ints = {64, 256, 512, 1024, 4096})
    void aOneCoreNodeKeepsMostOfItsHeapForOldObjects(int heapMib, @TempDir Path dir) throws IOException {
        String output = launch("-Xmx" + heapMib + "m -XX:+PrintFlagsFinal", 1, dir);

        // G1 shrinks the young generation to this size as old objects need the room.
        assertThat(output).containsPattern(" UseG1GC += true");
        assertThat(mibOf("NewSize", output)).isLessThanOrEqualTo(heapMib / 5);
    }

    /** As in a service whose memory is limited below the root of its control groups, where only the JVM looks. */
    @Test
    void theFirstHeapKeepsToALimitThatOnlyJavaKnows(@TempDir Path dir) throws IOException {
        String output = launch("-XX:+PrintFlagsFinal", 2, dir, Map.of("_JAVA_OPTIONS", "-XX:MaxRAM=1g"));

        assertThat(mibOf("MaxHeapSize", output)).isEqualTo(512);
    }

    @ParameterizedTest
    @CsvSource({
        "JAVA_TOOL_OPTIONS, -XX:+UseG1GC",
        "JDK_JAVA_OPTIONS, -XX:+UseParallelGC",
        "JAVA_TOOL_OPTIONS, -XX:+PrintCommandLineFlags"
    })
    void optionsInTheEnvironmentLeaveTheNodeItsProfile(String variable, String option, @TempDir Path dir)
            throws IOException {
        String output = launch("-XX:MaxRAM=1g -XX:+PrintFlagsFinal", 2, dir, Map.of(variable, option));

        assertThat(mibOf("MaxHeapSize", output)).isEqualTo(512);
        assertThat(mibOf("MetaspaceSize", output)).isEqualTo(128);
    }

    @Test
    void aNodeWhoseProfileCannotBeChosenDoesNotStart(@TempDir Path dir) throws IOException {
        String output = launch("-Xms2g -Xmx1g", 2, dir);

        assertThat(output)
                .startsWith("millrace: Java failed while choosing its options")
                .contains("heap size");
    }

    private static long mibOf(String flag, String output) {
        Matcher size = Pattern.compile(" " + flag + " += (\\d+)").matcher(output);
        assertThat(size.find()).as(output).isTrue();
        return Long.parseLong(size.group(1)) >> 20;
    }

    private static String launch(String options, int cores, Path dir) throws IOException {
        return launch(options, cores, dir, Map.of());
    }

    /** The launcher is run as in a release, from a folder with a space and with nowhere to keep an archive. Java only prints its flags. */
    private static String launch(String options, int cores, Path parent, Map<String, String> environment)
            throws IOException {
        Path dir = Files.createDirectory(parent.resolve("a release"));
        Path launcher = Files.copy(Path.of("../millrace"), dir.resolve("millrace"));
        PathUtils.copyDirectory(Path.of("../deploy"), Files.createDirectory(dir.resolve("deploy")));
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        new JarOutputStream(Files.newOutputStream(dir.resolve("millrace.jar")), manifest).close();
        Files.createFile(dir.resolve(".build"));
        ProcessBuilder command = new ProcessBuilder("sh", launcher.toString(), "node").redirectErrorStream(true);
        command.environment().putAll(environment);
        command.environment().put("JAVA_HOME", System.getProperty("java.home"));
        command.environment().put("MILLRACE_NODE_OPTS", options + " -XX:ActiveProcessorCount=" + cores + " -version");

        return new String(command.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
