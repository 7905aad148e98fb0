package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A Java process on the tests' class path, which can be killed and started again. */
final class ChildJvm implements AutoCloseable {
    private final Path log;
    private final List<String> command = new ArrayList<>();
    private Process process;
    private boolean exitedAsExpected;

    ChildJvm(Path log, String mainClass, String... arguments) {
        this(log, List.of(), mainClass, arguments);
    }

    ChildJvm(Path log, List<String> jvmOptions, String mainClass, String... arguments) {
        this.log = log;
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(jvmOptions);
        command.add(mainClass);
        command.addAll(List.of(arguments));
        start();
    }

    void start() {
        exitedAsExpected = false;
        try {
            process = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Since its latest start. */
    String output() {
        try {
            return Files.readString(log);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void awaitOutput(String text) throws InterruptedException {
        while (process.isAlive() && !output().contains(text)) {
            Thread.sleep(20);
        }
        assertThat(output()).contains(text);
    }

    void assertExits(int code, String text) throws InterruptedException {
        assertThat(process.waitFor()).as(output()).isEqualTo(code);
        assertThat(output()).contains(text);
        exitedAsExpected = true;
    }

    void assertNoUnexpectedExit() {
        if (!exitedAsExpected) {
            assertAlive();
        }
    }

    void assertAlive() {
        assertThat(process.isAlive()).as(this::output).isTrue();
    }

    void signal(String name) throws IOException, InterruptedException {
        Process kill = new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start();
        assertThat(kill.waitFor()).isZero();
    }

    /** With SIGTERM. */
    void stop() {
        process.destroy();
        process.onExit().join();
    }

    /** As {@code kill -9}. */
    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
