package dev.millrace.simulator.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Network;
import dev.millrace.cluster.runtime.Network.Traffic;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorldTest {
    private static final Bytes WORD = Bytes.of("word".getBytes(UTF_8));

    private final World world = new World(1);
    private final Machine machine = world.machine("a");
    private final List<String> seen = new ArrayList<>();

    @Test
    void aSeedReplaysExactly() {
        assertThat(chatter(7)).isEqualTo(chatter(7)).isNotEqualTo(chatter(8));
    }

    @Test
    void aDeadStartRunsNothing() {
        machine.start().loop().schedule(5, () -> seen.add("first start"));
        machine.kill();
        machine.start().loop().schedule(5, () -> seen.add("second start"));
        world.runFor(10);
        assertThat(seen).containsExactly("second start");
    }

    @Test
    void aPauseHoldsTasksInOrder() {
        Loop loop = machine.start().loop();
        machine.pause();
        loop.schedule(2, () -> seen.add("second"));
        loop.schedule(1, () -> seen.add("first"));
        world.runFor(10);
        assertThat(seen).isEmpty();
        machine.resume();
        world.runFor(1);
        assertThat(seen).containsExactly("first", "second");
    }

    @Test
    void aCpuTaskSeesItsOwnCost() {
        machine.setCpuTaskMicros(10_000);
        Environment node = machine.start();
        List<Long> costsMs = new ArrayList<>();
        node.newCpuQueue().submit(() -> -node.clock().steadyMs() + node.clock().steadyMs(), costsMs::add);
        assertThat(world.runUntil(() -> !costsMs.isEmpty(), 100)).isTrue();
        assertThat(costsMs.get(0)).isBetween(5L, world.nowMs());
    }

    @Test
    void aPowerCutSparesOnlySyncedBytes() {
        int damagedTails = 0;
        for (int round = 0; round < 20; round++) {
            machine.disk().wipe();
            Disk.File file = machine.start().disk().open("f");
            file.append(WORD);
            file.sync();
            file.append(WORD);
            machine.cutPower();
            Disk.File survivor = machine.start().disk().open("f");
            assertThat(Bytes.of(survivor.read(0, 4))).isEqualTo(WORD);
            damagedTails += Bytes.of(survivor.read(4, 4)).equals(WORD) ? 0 : 1;
            machine.kill();
        }
        assertThat(damagedTails).isGreaterThan(10);
    }

    @Test
    void aFullDiskStopsTheNodeButABugFailsTheRun() {
        machine.disk().setCapacityBytes(2);
        Environment node = machine.start();
        node.io().execute(() -> node.disk().open("f").append(WORD));
        world.runFor(10);
        assertThat(machine.isUp()).isFalse();

        machine.start().loop().execute(() -> Invariants.check(false, "planted"));
        assertThatThrownBy(() -> world.runFor(1)).hasMessageContaining("planted");
    }

    @Test
    void aOneWayPartitionLetsRepliesThrough() {
        Network a = machine.start().network();
        Network b = world.machine("b").start().network();
        a.listen((from, frame) -> seen.add(from));
        b.listen((from, frame) -> seen.add(from));
        world.network().partitionOneWay(List.of("a"), List.of("b"));
        a.send("b", WORD, Traffic.ORDINARY);
        b.send("a", WORD, Traffic.ORDINARY);
        world.runFor(10);
        assertThat(seen).containsExactly("b");
    }

    private static long chatter(long seed) {
        World run = new World(seed);
        run.network().setLossRate(0.1);
        run.network().setReordering(0.2, 5);
        for (String address : List.of("a", "b")) {
            Environment node = run.machine(address).start();
            node.loop()
                    .every(
                            3,
                            () -> node.network().send(node.random().nextBoolean() ? "a" : "b", WORD, Traffic.ORDINARY));
        }
        run.runFor(500);
        return run.fingerprint();
    }
}
