package dev.millrace.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import io.microraft.impl.log.RaftLog;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.RaftGroupMembersView;
import java.util.List;
import java.util.stream.LongStream;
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
        RaftGroupMembersView nobody = MODELS.createRaftGroupMembersViewBuilder()
                .setMembers(List.of())
                .setVotingMembers(List.of())
                .build();
        log.setSnapshot(
                MODELS.createSnapshotEntryBuilder()
                        .setIndex(20)
                        .setTerm(1)
                        .setSnapshotChunks(List.of())
                        .setGroupMembersView(nobody)
                        .build(),
                1);

        new CoveredEntries().trim(log);

        assertThat(LongStream.rangeClosed(1, 22).filter(log::containsLogEntry))
                .containsExactly(18L, 19L, 20L, 21L, 22L);
    }
}
