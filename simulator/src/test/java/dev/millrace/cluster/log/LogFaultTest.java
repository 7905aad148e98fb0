package dev.millrace.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.log.batches.Placement;
import dev.millrace.records.Ack;
import dev.millrace.simulator.world.Machine;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Acknowledged records outlast crashes, power cuts and a bad network, with one disk at a time wiped or damaged. */
class LogFaultTest {
    private static final int ROUNDS = 4;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nothingAcknowledgedIsLost(long seed) {
        int nodes = 3 + (int) (seed % 3);
        LogCluster cluster = new LogCluster(seed, nodes);
        RandomGenerator random = cluster.world.random();
        cluster.world.network().setRepeatRate(0.02);
        cluster.world.network().setReordering(0.05, 150);
        for (int round = 0; round < ROUNDS; round++) {
            cluster.world.network().setLossRate(random.nextDouble(0.1));
            sendThroughFaults(cluster, nodes, random);
            cluster.world.machines().forEach(Machine::cutPowerMidWrite);
            cluster.world.runFor(100);
            damageOneDisk(cluster.machine(random.nextInt(nodes)), random);
            IntStream.range(0, nodes).forEach(cluster::start);
            cluster.world.network().setLossRate(0);
            cluster.awaitCaughtUp();
            cluster.checkLogFrom(random.nextInt(nodes));
        }
        assertThat(cluster.acknowledgedCount()).isPositive();
        for (int node = 0; node < nodes; node++) {
            assertThat(cluster.log(node).problems()).isEmpty();
            int id = node;
            assertThat(cluster.batchesOnDisk(node))
                    .containsAll(cluster.sequencer.batches().stream()
                            .filter(batch -> Placement.holds(id, batch, cluster.sequencer.view()))
                            .toList());
        }
    }

    private static void sendThroughFaults(LogCluster cluster, int nodes, RandomGenerator random) {
        for (int step = 0; step < 300; step++) {
            int node = random.nextInt(nodes);
            Machine machine = cluster.machine(node);
            switch (random.nextInt(100)) {
                case 0 -> machine.killMidWrite();
                case 1 -> machine.cutPowerMidWrite();
                case 2 -> {
                    machine.pause();
                    cluster.world.after(random.nextLong(500), machine::resume);
                }
                case 3, 4, 5, 6, 7, 8, 9, 10 -> {
                    if (!machine.isUp()) {
                        cluster.start(node);
                    }
                }
                default -> {
                    CompletableFuture<Ack> unused = cluster.send(node, 1 + random.nextInt(10));
                }
            }
            cluster.world.runFor(random.nextLong(20));
        }
    }

    private static void damageOneDisk(Machine machine, RandomGenerator random) {
        switch (random.nextInt(3)) {
            case 0 -> machine.disk().wipe();
            case 1 -> machine.disk().corrupt("batches");
            default -> machine.disk().corrupt("ticks");
        }
    }
}
