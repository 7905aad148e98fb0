package dev.millrace.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.DataFolder;
import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.FolderFormat;
import dev.millrace.cluster.storage.MirroredLog;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnreleasedFormatTest {
    private final Machine machine = new World(1).machine("n0");
    private final Disk disk = machine.start().disk();

    @Test
    void aLogThatNoReleaseWroteIsRefusedBeforeTheFolderIsMarked() {
        // A time, no envelopes, and one AllHeldUp as it was before it had its first component.
        Bytes proposal = Bytes.of(new byte[] {2, 0, 1, 11, 0});
        new SealedFile(disk, "format", 2).write();
        try (MirroredLog log = new MirroredLog(disk, "raft/log", 2, (content, segment) -> {})) {
            RaftFiles.Write put = new RaftFiles.Put(new Entry(2, 1, new Operation.Command(proposal)));
            log.append(Codec.of(RaftFiles.Writes.class).encode(new RaftFiles.Writes(List.of(put))));
        }

        assertThatThrownBy(() -> DataFolder.prepare(disk)).hasMessageContaining("format of no release");
        assertThat(FolderFormat.isEarlier(disk)).isTrue();
    }
}
