package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.assertFails;
import static dev.millrace.cli.CommandsTest.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Letters outside ASCII in a command's arguments. */
class ArgumentTextTest {
    @Test
    void anArgumentThatJavaCouldNotDecodeIsRefused() {
        assertFails(run("run", "Z\uFFFDrich.sql", "readings.csv"), 2, "locale");
    }

    /** The launcher is run as in a release, with a {@code java} that only says which encoding it would get. */
    @ParameterizedTest
    @EnabledOnOs(OS.LINUX)
    @ValueSource(strings = {"LANG=C", "LANG=xx_XX.UTF-8", "LC_ALL=xx_XX.UTF-8", "LC_TIME=xx_XX.UTF-8"})
    void aLocaleThatIsNotInstalledGivesUtf8(String setting, @TempDir Path dir) throws IOException {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/locale")));
        Path launcher = Files.copy(Path.of("../millrace"), dir.resolve("millrace"));
        Files.createFile(dir.resolve("millrace.jar"));
        Files.createFile(dir.resolve(".build"));
        Path java = Files.createDirectory(dir.resolve("bin")).resolve("java");
        assertThat(Files.writeString(java, "#!/bin/sh\nlocale charmap 2>&1\n")
                        .toFile()
                        .setExecutable(true))
                .isTrue();

        Process process = new ProcessBuilder(
                        "env",
                        "-i",
                        "PATH=/usr/bin:/bin",
                        "JAVA_HOME=" + dir,
                        "LANG=C.UTF-8",
                        setting,
                        "sh",
                        launcher.toString(),
                        "sql")
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .isEqualTo("UTF-8\n");
    }
}
