package dev.millrace.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.consensus.RaftConsensus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
    @Test
    void theFoundersAreToldOfEveryOtherNodeThatHasData(@TempDir Path home) throws IOException {
        ClusterFile file = new ClusterFile(
                3,
                true,
                IntStream.range(0, 6)
                        .mapToObj(id -> new LocalNode(id, URI.create("http://localhost"), 1, home.resolve("n" + id)))
                        .toList());
        assertThat(file.joinList()).containsExactly(0, 1, 2);

        for (int id : new int[] {1, 3, 5}) {
            Files.createFile(Files.createDirectory(home.resolve("n" + id)).resolve(RaftConsensus.CLUSTER_FILE));
        }

        assertThat(file.joinList()).containsExactly(0, 1, 2, 3, 5);
    }
}
