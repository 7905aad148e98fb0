package dev.millrace.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.ErrorCode;
import dev.millrace.simulator.world.FakeDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairTest {
    private final LogCluster cluster = new LogCluster(2, 3);

    @Test
    void aNodeThatWasDownFetchesWhatItMissed() {
        cluster.machine(2).kill();
        cluster.sequencer.setStanding(LogCluster.address(2), Member.Standing.ACTIVE, false);
        cluster.load(300, 0, 1);
        cluster.start(2);
        assertThat(cluster.log(2).isCaughtUp()).isFalse();
        assertHoldsEverything(2);
    }

    @Test
    void aDiskThatGetsRoomAgainDoesNotBlameTheOtherNodes() {
        cluster.machine(2).kill();
        cluster.load(50, 0, 1);
        FakeDisk disk = cluster.machine(2).disk();
        disk.setCapacityBytes(disk.usedBytes() + (1 << 20));
        cluster.start(2);
        cluster.world.runFor(15_000);
        assertThat(cluster.log(2).problems()).anyMatch(problem -> problem.endsWith("batches: its disk is nearly full"));

        disk.setCapacityBytes(1L << 40);
        assertThat(cluster.world.runUntil(
                        () -> cluster.log(2).problems().toString().contains("no node that answers"), 15_000))
                .as("whether the others were blamed")
                .isFalse();
        assertHoldsEverything(2);
    }

    @Test
    void theLogOutlivesEveryOneOfItsDisks() {
        for (int node = 0; node < 3; node++) {
            cluster.load(100, 0, 1, 2);
            cluster.machine(node).kill();
            cluster.machine(node).disk().wipe();
            cluster.world.runFor(6_000);
            cluster.start(node);
            cluster.awaitCaughtUp();
        }
        cluster.machine(0).kill();
        cluster.machine(1).kill();
        cluster.checkLogFrom(2);
    }

    @Test
    void anOldDiskCarriesItsOldMark() {
        cluster.load(50, 0, 1, 2);
        cluster.world.runFor(12_000);
        FakeDisk.Image old = cluster.machine(1).disk().copy();
        cluster.load(50, 0, 1, 2);
        cluster.world.runFor(12_000);
        cluster.machine(1).kill();
        cluster.machine(1).disk().restore(old);
        cluster.start(1);
        assertHoldsEverything(1);
    }

    @Test
    void aRestartAuditsOnlyFromItsMark() {
        cluster.load(50, 0, 1, 2);
        long lastLoaded = cluster.sequencer.view().tickIndex();
        cluster.world.runFor(15_000);
        cluster.machine(1).cutPower();
        cluster.start(1);
        cluster.world.runUntil(() -> cluster.log(1).auditedThrough() > 0, 1_000);
        assertThat(cluster.log(1).auditedThrough()).isGreaterThan(lastLoaded);
        assertThat(cluster.log(1).history().syncedThrough())
                .as("before any tick was read")
                .isZero();
    }

    /** It looks like a torn write, so only the mark can tell. */
    @Test
    void damageToTheLastRecordVoidsTheMark() {
        cluster.load(1, 0);
        cluster.world.runFor(15_000);
        cluster.machine(1).kill();
        assertThat(cluster.machine(1).disk().corrupt("batches/keep")).isTrue();
        cluster.start(1);
        assertHoldsEverything(1);
    }

    @Test
    void scrubbingFindsDamageThatNobodyReads() {
        cluster.load(20, 0, 1, 2);
        assertThat(cluster.machine(1).disk().corrupt("batches/keep")).isTrue();
        assertThat(cluster.machine(1).disk().corrupt("ticks")).isTrue();
        cluster.world.runFor(3_700_000);
        cluster.machine(0).kill();
        cluster.machine(2).kill();
        cluster.checkLogFrom(1);
    }

    @Test
    void standInsTakeOverFromLostAndDrainingMembers() {
        LogCluster six = new LogCluster(3, 6);
        six.load(120, 0, 1, 2, 3, 4, 5);
        six.machine(0).kill();
        six.sequencer.setStanding(LogCluster.address(0), Member.Standing.LOST, false);
        six.sequencer.setStanding(LogCluster.address(1), Member.Standing.DRAINING, true);
        six.sequencer.setStanding(LogCluster.address(2), Member.Standing.DRAINING, true);
        six.awaitCaughtUp();
        for (int node = 3; node < 6; node++) {
            assertThat(six.batchesOnDisk(node)).isEqualTo(six.sequencer.batches());
        }
    }

    @Test
    void silenceIsNotLossButThreeDenialsAre() {
        cluster.load(1, 0);
        cluster.awaitCaughtUp();
        for (int node = 0; node < 3; node++) {
            cluster.machine(node).kill();
            cluster.machine(node).disk().corrupt("batches/keep");
        }
        cluster.start(0);
        cluster.start(1);
        cluster.world.runFor(5_000);
        assertThat(cluster.awaitError(cluster.read(0, cluster.stream, 0)).code())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.log(0).copiesShort()).isOne();

        cluster.start(2);
        cluster.awaitCaughtUp();
        assertThat(cluster.awaitError(cluster.read(0, cluster.stream, 0)).code())
                .isEqualTo(ErrorCode.DATA_LOST);
        assertThat(cluster.log(0).problems()).singleElement().asString().contains("readings", "gone");
    }

    @Test
    void batchesOfSilentHoldersDoNotKeepLaterOnesFromRepair() {
        LogCluster six = new LogCluster(3, 6);
        while (six.sequencer.batches().size() < 8300) {
            six.load(100, 0);
        }
        int stranded = six.sequencer.batches().size();
        six.load(100, 2);
        for (int node = 0; node < 3; node++) {
            six.machine(node).kill();
            six.sequencer.setStanding(LogCluster.address(node), Member.Standing.LOST, false);
        }
        six.world.runFor(30_000);

        List<TickBatch> all = six.sequencer.batches();
        assertThat(six.log(5).copiesShort()).isEqualTo(stranded);
        assertThat(six.batchesOnDisk(5)).isEqualTo(all.subList(stranded, all.size()));

        IntStream.of(0, 5).forEach(six::start);
        six.sequencer.setStanding(LogCluster.address(0), Member.Standing.ACTIVE, true);
        six.awaitCaughtUp();
        six.checkLogFrom(4);
    }

    private void assertHoldsEverything(int node) {
        cluster.awaitCaughtUp();
        assertThat(cluster.batchesOnDisk(node)).isEqualTo(cluster.sequencer.batches());
    }
}
