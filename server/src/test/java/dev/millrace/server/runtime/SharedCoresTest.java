package dev.millrace.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedCoresTest {
    @Test
    void countsTheUsedShareOfWhatTheHostGaveTheAllowedCoresAndOnlyIfTheyAreShared(@TempDir Path proc)
            throws IOException {
        Files.createDirectory(proc.resolve("self"));
        Files.writeString(proc.resolve("self/status"), "Name:\tjava\nCpus_allowed:\t00000000,00000006\n");
        writeStat(proc, "5 0 0 5 0 0 0 0", "5 0 0 5 0 0 0 0", "5 0 0 5 0 0 0 0");
        SharedCores sharing = new SharedCores(proc, 1);
        SharedCores alone = new SharedCores(proc, 2);

        writeStat(proc, "105 0 0 5 0 0 0 0", "55 20 20 5 0 0 10 0", "5 0 0 25 10 0 0 70");

        assertThat(sharing.busyShare()).isEqualTo(0.5 / (1 - 0.35));
        assertThat(alone.busyShare()).isZero();
        assertThat(alone.stolenShare()).isEqualTo(0.35);
        assertThat(alone.stolenShare()).isZero();
    }

    @Test
    void noneIsSharedWithoutLinux(@TempDir Path empty) {
        assertThat(new SharedCores(empty, 1).busyShare()).isZero();
    }

    private static void writeStat(Path proc, String... cores) throws IOException {
        StringBuilder text = new StringBuilder("cpu  1 1 1 1 1 1 1 1 0 0\n");
        for (int core = 0; core < cores.length; core++) {
            text.append("cpu" + core + " " + cores[core] + " 0 0\n");
        }
        Files.writeString(proc.resolve("stat"), text + "intr 1 2 3\n");
    }
}
