package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreadCpuTest {
    @Test
    void totalsAddUpToTheProcessAndOutliveTheirThreads(@TempDir Path process) throws IOException {
        ThreadCpu cpu = new ThreadCpu(process);
        write(process, "java", 20, 10);
        write(process.resolve("task/1"), "cpu-1", 10, 2);
        write(process.resolve("task/2"), "C2 CompilerThre", 8, 0);
        write(process.resolve("task/3"), "odd) (name", 2, 8);
        assertThat(cpu.readMs())
                .isEqualTo(Map.of(ThreadKind.CPU, 120L, ThreadKind.COMPILER, 80L, ThreadKind.OTHER, 100L));
        assertThat(cpu.readOptimiserMs()).isEqualTo(80);

        Files.delete(process.resolve("task/1/stat"));
        write(process.resolve("task/4"), "cpu-2", 5, 0);
        write(process, "java", 26, 10);
        assertThat(cpu.readMs())
                .isEqualTo(Map.of(ThreadKind.CPU, 170L, ThreadKind.COMPILER, 80L, ThreadKind.OTHER, 110L));
    }

    @Test
    void thereIsNothingToTellWithoutProc(@TempDir Path empty) {
        assertThat(new ThreadCpu(empty).readMs()).isEmpty();
        assertThat(new ThreadCpu(empty).readOptimiserMs()).isZero();
    }

    private static void write(Path folder, String name, int user, int system) throws IOException {
        Files.writeString(
                Files.createDirectories(folder).resolve("stat"),
                "7 (%s) S 1 7 7 0 -1 4194304 90 0 0 0 %d %d 0 0 20 0 1 0\n".formatted(name, user, system));
    }
}
