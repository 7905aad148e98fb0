package dev.millrace.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.archive.Archiver;
import dev.millrace.cluster.archive.Lacks;
import dev.millrace.cluster.archive.Restorer;
import dev.millrace.records.MillraceException;
import dev.millrace.simulator.Simulation;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The whole simulation, with a standby that follows the cluster through its faults and keeps losing power itself. The archive is restored as
 * it stood at some moment among the faults, and again as the last backup left it. {@code -Dstandby.seeds=FIRST-LAST} tries others.
 */
class StandbySimulationTest {
    private final List<MemoryStore> amongFaults = new ArrayList<>();
    private MemoryStore store = new MemoryStore();

    static LongStream seeds() {
        String[] ends = System.getProperty("standby.seeds", "1-12").split("-", 2);
        return LongStream.rangeClosed(Long.parseLong(ends[0]), Long.parseLong(ends[1]));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatIsRestoredIsWhatTheClusterHad(long seed) {
        Simulation.Checked run = Simulation.runBeside(this::follow, seed, line -> {});
        Fleet fleet = run.fleet();
        Site source = Site.of(fleet);
        if (!unlessDiverged(() -> source.backUp(store))) {
            source.backUp(store);
        }
        long calmThrough = fleet.world().wallMs() + 10_000;
        fleet.world().runFor(fleet.dice().between(0, 5000));
        restore(run, store, "calm").check(calmThrough);
        if (!amongFaults.isEmpty()) {
            restore(run, fleet.dice().oneOf(amongFaults), "stormy").check(0);
        }
    }

    private static Likeness restore(Simulation.Checked run, MemoryStore archive, String prefix) {
        Fleet fleet = run.fleet();
        assertThat(new Restorer(archive).check()).isEqualTo(Lacks.NONE);
        Shape old = fleet.shape();
        Shape shape = new Shape(fleet.dice().between(1, 6), 0, 2, 256 << 20, 256 << 20, old.shardBudget());
        Site restored = Site.ofEmptyNodes(fleet.world(), prefix, shape).restore(archive);
        return new Likeness(Site.of(fleet), restored, new Restorer(archive).view(), run.serial());
    }

    private void follow(Fleet fleet, long durationMs) {
        World world = fleet.world();
        long endMs = world.nowMs() + durationMs;
        while (world.nowMs() < endMs) {
            store.cutPowerAfter((int) fleet.dice().anyScale(3, 1000), world.random());
            try {
                unlessDiverged(() -> unlessUnavailable(() -> {
                    Archiver archiver = Site.of(fleet).archiverTo(store);
                    while (world.nowMs() < endMs) {
                        unlessUnavailable(() -> followOneRound(archiver));
                    }
                }));
            } catch (MemoryStore.PowerCut cut) {
                world.runFor(fleet.dice().anyScale(10, 15_000));
            }
        }
        store.beforeChange = () -> {};
        store.flush();
    }

    private void followOneRound(Archiver archiver) {
        archiver.backUp();
        amongFaults.add(store.copy());
        archiver.awaitNextRound();
    }

    private static void unlessUnavailable(Runnable work) {
        try {
            work.run();
        } catch (MillraceException refusal) {
            if (!refusal.code().retryable()) {
                throw refusal;
            }
        }
    }

    /** A lone node that gets an old disk back goes on without ticks that the archive has. The operator then begins another. */
    private boolean unlessDiverged(Runnable backup) {
        try {
            backup.run();
            return true;
        } catch (MillraceException refusal) {
            assertThat(refusal).hasMessageContaining("ticks that the cluster has lost");
            store = new MemoryStore();
            amongFaults.clear();
            return false;
        }
    }
}
