package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Any command whose standard output cannot be written. */
@EnabledOnOs(OS.LINUX)
class FullOutputTest {
    private final ProcessBuilder command = new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Millrace.class.getName(),
            "--version");

    @Test
    void aFullDiskIsAFailure() throws Exception {
        Process process = command.redirectOutput(new File("/dev/full")).start();

        assertThat(new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("could not write all the output");
        assertThat(process.waitFor()).isOne();
    }

    @Test
    void aReaderThatHasHadEnoughIsNone() throws Exception {
        Process process = command.start();
        process.getInputStream().close();

        assertThat(process.waitFor()).isZero();
    }
}
