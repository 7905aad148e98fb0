package dev.millrace.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import io.microraft.impl.log.RaftLog;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import org.junit.jupiter.api.Test;

class CoveredEntriesTest {
    private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    @Test
    void ofWhatASnapshotCoversOnlySoManyBytesStayInMemory() {
        Operation large = new Operation.Command(Bytes.of(new byte[10 << 20]));
        RaftLog log = RaftLog.create(100);
        for (int index = 1; index <= 22; index++) {
            log.appendEntry(MODELS.createLogEntryBuilder()
                    .setIndex(index)
                    .setTerm(1)
                    .setOperation(large)
                    .build());
        }

        assertThat(CoveredEntries.countToKeep(log, 20, 500)).isEqualTo(3);
        assertThat(CoveredEntries.countToKeep(log, 20, 2)).isEqualTo(2);
        assertThat(CoveredEntries.countToKeep(log, 2, 500))
                .as("all that there are")
                .isEqualTo(2);
    }
}
