package dev.millrace.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MirroredFileTest {
    private static final SealedFile.Content.Intact CONTENT =
            new SealedFile.Content.Intact(Bytes.of(new byte[] {1, 2, 3}));

    private final Machine machine = new World(1).machine("a");
    private final MirroredFile file = new MirroredFile(machine.start().disk(), "vote", 1);

    @ParameterizedTest
    @CsvSource({"vote, vote.twin", "vote.twin, vote"})
    void aFileThatCannotBeReadIsMendedFromTheOther(String failsFirst, String failsLater) {
        file.write(CONTENT.bytes());
        machine.disk().makeUnreadable(failsFirst);
        assertThat(file.read()).isEqualTo(CONTENT);
        assertThat(file.scrub().isIntact()).isTrue();

        machine.disk().makeUnreadable(failsLater);
        assertThat(file.read()).isEqualTo(CONTENT);
    }

    @Test
    void aReadErrorWithNoTwinIsNotTakenForAMissingFile() {
        file.write(CONTENT.bytes());
        machine.disk().deleteAll("vote.twin");
        machine.disk().makeUnreadable("vote");
        assertThatThrownBy(file::read).isInstanceOf(UncheckedIOException.class);
    }
}
