package dev.millrace.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SealedFileTest {
    private static final Bytes OLD = Bytes.of(new byte[] {1, 2, 3});
    private static final Bytes NEW = Bytes.of(new byte[] {4, 5, 6, 7});

    @Test
    void aPowerCutLeavesTheOldContentOrTheNew() {
        Set<Bytes> seen = new HashSet<>();
        for (int seed = 0; seed < 100; seed++) {
            World world = new World(seed);
            Machine machine = world.machine("a");
            SealedFile file = open(machine, 1);
            file.write(OLD);
            machine.cutPowerMidWrite();
            machine.execute(() -> file.write(NEW.slice(0, 1), NEW.slice(1, 3)));
            world.runFor(100);
            seen.add(open(machine, 1).readIfIntact());
        }
        assertThat(seen).containsExactlyInAnyOrder(OLD, NEW);
    }

    @Test
    void tellsMissingFromCorrupt() {
        Machine machine = new World(1).machine("a");
        SealedFile file = open(machine, 1);
        assertThat(file.read()).isEqualTo(new SealedFile.Content.Missing());
        file.write(OLD);
        machine.disk().corrupt("state");
        assertThat(file.read()).isEqualTo(new SealedFile.Content.Corrupt());
        file.delete();
        assertThat(machine.disk().paths()).isEmpty();
    }

    @Test
    void refusesANewerFormat() {
        Machine machine = new World(1).machine("a");
        open(machine, 2).write(OLD);
        machine.kill();
        assertThatThrownBy(open(machine, 1)::read)
                .isInstanceOf(NewerFormatException.class)
                .hasMessageContaining("state/file");
    }

    private static SealedFile open(Machine machine, int version) {
        return new SealedFile(machine.start().disk(), "state/file", version);
    }
}
