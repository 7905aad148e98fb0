package dev.millrace.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.archive.Archiver;
import dev.millrace.cluster.archive.Restorer;
import dev.millrace.cluster.backup.BackupRequest;
import dev.millrace.cluster.backup.Dialect;
import dev.millrace.cluster.backup.Inventory;
import dev.millrace.cluster.control.BackupProgress;
import dev.millrace.cluster.control.CutHolds;
import dev.millrace.cluster.runtime.Build;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.World;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Backups during an upgrade, when the command's level is not the cluster's. The nodes' replies are changed to give another level. */
class ArchiveLevelTest {
    private final MemoryStore store = new MemoryStore();
    private final Site source = Site.ofNewCluster(new World(1), Shape.ofNodes(3));

    @Test
    void anArchiveFromBeforeFinalizingHasTheOlderLevel() {
        int older = Build.THIS.level() - 1;
        archiverOfClusterAt(older).backUp();
        assertThat(levelOfArchive()).isEqualTo(older);

        source.archiverTo(store);
        assertThat(levelOfArchive()).as("after a run that only opened it").isEqualTo(older);

        source.backUp(store);
        assertThat(levelOfArchive()).isEqualTo(Build.THIS.level());
    }

    @Test
    void anOlderCommandCopiesNothingFromAFinalizedCluster() {
        long endTime = source.backUp(store).endTime();
        assertThatThrownBy(() -> archiverOfClusterAt(Build.THIS.level() + 1).backUp())
                .hasMessageContaining("the release that the nodes run");
        assertThat(new Restorer(store).view().time()).isEqualTo(endTime);
    }

    @Test
    void norDoesANewerOneFromAClusterWhoseReleaseWouldDeleteWhatItKeeps() {
        assertThatThrownBy(() -> archiverOfClusterAt(Build.THIS.lowestLevel() - 1))
                .hasMessageContaining("the release that the nodes run");
        assertThat(store.list()).isEmpty();
    }

    @Test
    void aCommandThatKnowsNothingOfLevelsIsRefusedByTheNodes() {
        Bytes request = Dialect.request(
                new BackupRequest.Addressed(0, 1, new BackupRequest.TakeStock(CutHolds.NONE, BackupProgress.NONE)));
        assertThatThrownBy(() -> source.ask(node -> node.backup(request)))
                .hasMessageContaining("the release that the nodes run");
    }

    private int levelOfArchive() {
        return new ByteReader(Objects.requireNonNull(store.get("manifest")).slice(Integer.BYTES, Integer.BYTES))
                .getInt();
    }

    private Archiver archiverOfClusterAt(int level) {
        return source.archiverTo(
                store,
                (node, sent) -> node.backup(sent)
                        .thenApply(reply ->
                                Site.requestIn(sent) instanceof BackupRequest.TakeInventory ? at(level, reply) : reply),
                true);
    }

    private static Bytes at(int level, Bytes reply) {
        Codec<Inventory> codec = Codec.of(Inventory.class);
        Inventory real = codec.decode(reply);
        return codec.encode(new Inventory(real.stock(), level, real.tickless()));
    }
}
