package dev.millrace.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.cluster.archive.Archiver;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.World;
import dev.millrace.testkit.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FullArchiveDiskTest {
    private final World world = new World(1);
    private final Site source = Site.ofNewCluster(world, Shape.ofNodes(1));
    private final MemoryStore files = new MemoryStore();
    private final ArchiveStore folder = new Folder();
    private long capacityBytes = Long.MAX_VALUE;

    @Test
    void aFailedRunsLeftoversDoNotKeepTheNextOut() {
        source.ask(node -> node.sql("CREATE STREAM burst (n BIGINT)", null));
        long firstEnd = source.backUp(folder).endTime();
        capacityBytes = files.bytes() + 100_000;
        send("burst", 30_000);
        assertThatThrownBy(() -> source.backUp(folder)).hasMessageContaining("No space");

        source.ask(node -> node.sql("DROP STREAM burst", null));
        world.runFor(30_000);
        assertThat(source.backUp(folder).endTime()).isGreaterThan(firstEnd);
    }

    @KnownBug(value = "N30", shows = "No space")
    @Test
    void norDoesTheLastBackupIfTheNextWouldFitInItsPlace() {
        source.ask(node -> node.sql("CREATE STREAM big (n BIGINT); CREATE STREAM small (n BIGINT)", null));
        send("big", 30_000);
        long firstEnd = source.backUp(folder).endTime();
        capacityBytes = files.bytes() + 1000;
        send("small", 3000);
        source.ask(node -> node.sql("DROP STREAM big", null));
        world.runFor(30_000);
        assertThat(source.backUp(new MemoryStore()).archiveBytes()).isLessThan(capacityBytes / 2);

        assertThat(source.backUp(folder).endTime()).isGreaterThan(firstEnd);
    }

    @Test
    void runsThatFailDoNotPushAStandbyOutOfTheStatus() {
        follow(folder);
        capacityBytes = 0;
        for (int run = 0; run < 20; run++) {
            assertThatThrownBy(() -> source.backUp(folder)).hasMessageContaining("No space");
        }
        world.runFor(16_000);
        assertThat(source.status().problems()).anyMatch(problem -> problem.startsWith("A standby's archive is"));
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 20})
    void norDoesTheRestartOfAnotherArchivesStandby(int secondsBetween) {
        MemoryStore other = new MemoryStore();
        Archiver sound = source.archiverTo(other);
        keepUp(3, source.archiverTo(folder), sound);
        long diedBy = source.status().time();
        keepUp(secondsBetween, sound);
        keepUp(secondsBetween, source.archiverTo(other));
        keepUp(20, source.archiverTo(other));
        assertThat(source.status().problems()).as("standbys that are behind").hasSize(1);
        assertThat(source.status().backups())
                .hasSize(2)
                .anySatisfy(dead -> assertThat(dead.asOf()).isLessThanOrEqualTo(diedBy));
    }

    @Test
    void standbysThatAllBeginAgainElsewhereLeaveNoProblem() {
        source.backUp(new MemoryStore());
        keepUp(20, source.archiverTo(folder), source.archiverTo(new MemoryStore()));
        keepUp(20, source.archiverTo(new MemoryStore()), source.archiverTo(new MemoryStore()));
        assertThat(source.status().problems()).isEmpty();
    }

    @Test
    void aStandbyThatKeepsFailingIsNamedAgainAfterTheVotersRestart() {
        follow(folder);
        capacityBytes = 0;
        source.machines().get(0).kill();
        world.runFor(20_000);
        assertThatThrownBy(() -> source.archiverTo(folder, NodeApi::backup, false))
                .hasMessageContaining("No space");
        assertThat(source.status().problems()).anyMatch(problem -> problem.startsWith("A standby's archive is"));
    }

    private void follow(ArchiveStore store) {
        keepUp(3, source.archiverTo(store));
    }

    private static void keepUp(int rounds, Archiver... standbys) {
        for (int round = 0; round < rounds; round++) {
            Stream.of(standbys).forEach(Archiver::backUp);
            Stream.of(standbys).forEach(Archiver::awaitNextRound);
        }
    }

    private void send(String stream, int count) {
        String rows =
                world.random().longs(count).mapToObj(Long::toString).collect(Collectors.joining("\n", "n\n", "\n"));
        source.ask(
                node -> node.ingest(stream, RecordFormat.CSV, Bytes.of(rows.getBytes(StandardCharsets.UTF_8)), null));
    }

    private final class Folder implements ArchiveStore {
        @Override
        public String place() {
            return files.place();
        }

        @Override
        public boolean isLocked() {
            return true;
        }

        @Override
        public void put(String name, Bytes content) {
            if (files.bytes() >= capacityBytes) {
                throw new UncheckedIOException(new IOException("No space left on device"));
            }
            files.put(name, content);
        }

        @Override
        public @Nullable Bytes get(String name) {
            return files.get(name);
        }

        @Override
        public Map<String, Long> list() {
            return files.list();
        }

        @Override
        public void delete(String name) {
            files.delete(name);
        }

        @Override
        public void flush() {
            files.flush();
        }
    }
}
