package dev.millrace.simulator.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.ErrorCode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class StoredResultsTest {
    @Test
    void aShortRetentionBoundsTheDiskBesideALongOne() {
        Rig rig = new Rig(3, 1);
        rig.script.create("long", Rig.ALERTS, Rig.DAY_MS);
        IntStream.range(0, 100).forEach(index -> rig.script.create("short" + index, Rig.ALERTS, 5_000));
        rig.cutEverySecond(2_000);
        rig.world.runFor(15_000);
        long early = rig.node(0).machine.disk().usedBytes();
        rig.world.runFor(45_000);
        assertThat(rig.node(0).machine.disk().usedBytes()).isLessThan(2 * early);

        Reader whole = rig.read(0, List.of("long"), 0L);
        Reader kept = rig.read(0, List.of("short1"), rig.time() - 4_900);
        Reader tooOld = rig.read(0, List.of("long", "short1"), 0L);
        rig.world.runFor(1_000);
        whole.assertComplete();
        kept.assertComplete();
        assertThat(tooOld.wasRefused()).isTrue();
        assertThat(tooOld.error.code()).isEqualTo(ErrorCode.PAST_RETENTION);
    }

    @Test
    void nothingAfterTheCutIsDeleted() {
        Rig rig = new Rig(4, 1);
        rig.script.create("q", Rig.ALERTS, 1_000);
        rig.world.runFor(20_000);
        Reader reader = rig.read(0, List.of("q"), 0L);
        rig.world.runFor(1_000);
        reader.assertComplete();
    }

    @Test
    void onlyARealDeletionIsPastRetentionEvenOnAReplicaThatCameLater() {
        Rig rig = new Rig(5, 4);
        rig.script.silence(rig.script.create("never", Rig.ALERTS, 2_000));
        QueryInfo once = rig.script.create("once", Rig.ALERTS, 2_000);
        rig.cutEverySecond(1_000);
        rig.world.runFor(1_000);
        rig.script.silence(once);
        long lastEnd =
                LongStream.of(rig.script.windowEnds(once, 0, rig.time())).max().orElseThrow();
        rig.world.runFor(10_000);
        moveEverythingToNode3(rig);

        Reader never = rig.read(0, List.of("never"), 0L);
        Reader afterLast = rig.read(0, List.of("once"), lastEnd);
        Reader beforeLast = rig.read(0, List.of("once"), lastEnd - 1);
        rig.world.runFor(1_000);
        never.assertComplete();
        afterLast.assertComplete();
        assertThat(beforeLast.error.code()).isEqualTo(ErrorCode.PAST_RETENTION);
    }

    @Test
    void aNewReplicaCopiesEverythingInManyPagesAndTheOldOnesDeleteTheirs() {
        Rig rig = new Rig(6, 4, 4 << 20);
        List<String> names = rig.createQueries(1_500);
        rig.world.runFor(8_000);
        rig.node(1).machine.kill();
        moveEverythingToNode3(rig);
        rig.node(1).start();

        Reader reader = rig.read(0, names, 0L);
        rig.world.runFor(2_000);
        reader.assertComplete();
        assertThat(rig.node(0).machine.disk().paths()).isEmpty();
        assertThat(rig.node(1).machine.disk().paths()).isEmpty();
    }

    @Test
    void whatEveryReplicaLostIsAnErrorAndNeverASkip() {
        Rig rig = new Rig(7, 3);
        List<String> names = rig.createQueries(3);
        rig.world.runFor(3_000);
        for (ScriptedNode node : rig.nodes) {
            node.machine.kill();
            node.machine.disk().wipe();
            node.start();
        }
        rig.world.runFor(3_000);
        Reader fromStart = rig.read(0, names, 0L);
        Reader recent = rig.read(0, names, rig.time() - 1_000);
        rig.world.runFor(1_000);

        assertThat(fromStart.error.code()).isEqualTo(ErrorCode.DATA_LOST);
        assertThat(fromStart.linesOf(ResultLine.Window.class)).isEmpty();
        recent.assertComplete();
        assertThat(rig.node(0).savedThrough()).isGreaterThan(rig.time() - 2_000);
    }

    @Test
    void aShardThatNoReplicaCanComputeEndsItsSubscriptions() {
        Rig rig = new Rig(8, 4);
        Reader reader = rig.read(3, rig.createQueries(3), 0L);
        for (ScriptedNode node : rig.nodes.subList(0, 3)) {
            rig.world.runFor(1_000);
            assertThat(reader.error).isNull();
            node.stalled.add(Rig.ALERTS);
            node.shards.get(Rig.ALERTS).reportDataLost("a batch is gone");
        }
        rig.world.runFor(1_000);
        assertThat(reader.error).hasMessage("a batch is gone");
        assertThat(reader.error.code()).isEqualTo(ErrorCode.DATA_LOST);
    }

    @Test
    void corruptBytesAreNotServedAndAreReplaced() {
        Rig rig = new Rig(9, 3);
        List<String> names = rig.createQueries(60);
        rig.world.runFor(10_000);
        for (int flip = 0; flip < 10; flip++) {
            rig.node(0).machine.disk().corrupt("results/" + Rig.ALERTS + "/0.segment");
        }
        Reader first = rig.read(0, names, 0L);
        rig.world.runFor(3_000);
        first.assertComplete();
        assertThat(rig.node(0).machine.disk().paths()).doesNotContain("results/" + Rig.ALERTS + "/0.segment");

        rig.node(1).machine.kill();
        rig.node(2).machine.kill();
        Reader second = rig.read(0, names, 0L);
        rig.world.runFor(1_000);
        second.assertComplete();
    }

    private static void moveEverythingToNode3(Rig rig) {
        long movedAt = rig.time();
        rig.setReplicas(List.of(0, 1, 2, 3));
        assertThat(rig.world.runUntil(() -> rig.node(3).savedThrough() > movedAt + 200, 10_000))
                .isTrue();
        rig.setReplicas(List.of(3));
        rig.world.runFor(200);
    }
}
