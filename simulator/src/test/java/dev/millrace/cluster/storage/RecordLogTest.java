package dev.millrace.cluster.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordLogTest {
    private static final int SEEDS = 200;

    @Test
    void aPowerCutLeavesAPrefixThatHasAllThatWasSynced() {
        int tornRuns = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Machine machine = new World(seed).machine("a");
            RecordLog log = open(machine, 1);
            List<Bytes> written = append(log, 5, seed);
            log.sync();
            written.addAll(append(log, 5, ~seed));
            machine.cutPower();

            RecordLog reopened = open(machine, 1);
            List<Bytes> kept = new ArrayList<>();
            assertThat(reopened.scan(1, (position, content) -> kept.add(content)))
                    .isTrue();
            assertThat(kept).hasSizeGreaterThanOrEqualTo(5).isEqualTo(written.subList(0, kept.size()));
            assertThat(reopened.read(reopened.append(written.get(0)))).isEqualTo(written.get(0));
            tornRuns += kept.size() < written.size() ? 1 : 0;
        }
        assertThat(tornRuns).isPositive();
    }

    @Test
    void aFlippedBitCostsOneSyncedRecordAndIsReported() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Machine machine = new World(seed).machine("a");
            RecordLog log = open(machine, 1);
            List<Bytes> written = append(log, 6, seed);
            log.sync();
            machine.disk().corrupt("log");
            log.append(Bytes.EMPTY);
            written.add(Bytes.EMPTY);
            machine.kill();

            List<Bytes> kept = new ArrayList<>();
            assertThat(open(machine, 1).scan(1, (position, content) -> kept.add(content)))
                    .isFalse();
            assertThat(kept).hasSize(6).isSubsetOf(written);
        }
    }

    @Test
    void positionsHoldAcrossSegmentsUntilTheyAreDeleted() {
        RecordLog log = open(new World(1).machine("a"), 1);
        Bytes large = Bytes.of(new byte[300_000]);
        long first = log.append(large.slice(0, 100), large.slice(100, large.length() - 100));
        log.roll();
        long second = log.append(Bytes.EMPTY);
        assertThat(log.read(first)).isEqualTo(large);
        log.delete(RecordLog.segmentOf(first));
        assertThat(log.segments()).containsExactly(2);
        assertThat(log.read(first)).isNull();
        assertThat(log.read(second)).isEqualTo(Bytes.EMPTY);
    }

    @Test
    void aNewerFormatIsRefusedAndLeftAlone() {
        Machine machine = new World(1).machine("a");
        long position = open(machine, 2).append(Bytes.EMPTY);
        machine.kill();
        assertThatThrownBy(() -> open(machine, 1))
                .isInstanceOf(NewerFormatException.class)
                .hasMessageContaining("version 2");
        machine.kill();
        assertThat(open(machine, 2).read(position)).isEqualTo(Bytes.EMPTY);
    }

    @Test
    void whatARestartFindsAfterAFailedSyncOutlastsAPowerCut() {
        Machine machine = new World(1).machine("a");
        RecordLog log = open(machine, 1);
        List<Bytes> written = append(log, 3, 1);
        log.sync();
        written.addAll(append(log, 3, 2));
        machine.disk().setBroken(true);
        assertThatThrownBy(log::sync).isInstanceOf(UncheckedIOException.class);
        machine.kill();
        machine.disk().setBroken(false);

        RecordLog restarted = open(machine, 1);
        written.addAll(append(restarted, 3, 3));
        restarted.sync();
        machine.cutPower();

        List<Bytes> kept = new ArrayList<>();
        assertThat(open(machine, 1).scan(1, (position, content) -> kept.add(content)))
                .isTrue();
        assertThat(kept).isEqualTo(written);
    }

    private static RecordLog open(Machine machine, int version) {
        return new RecordLog(machine.start().disk(), "log", version);
    }

    private static List<Bytes> append(RecordLog log, int count, long seed) {
        Random random = new Random(seed);
        List<Bytes> written = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            byte[] content = new byte[1 + random.nextInt(100)];
            random.nextBytes(content);
            written.add(Bytes.of(content));
            log.append(Bytes.of(content));
        }
        return written;
    }
}
