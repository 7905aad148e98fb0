package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of five voters, three lose their disks. One of the others had been down, so their logs differ. */
class LongerLogTest {
    private final Scene scene = new Scene(5, "SELECT id FROM s");
    private final Host behind = scene.fleet.hosts().get(0);
    private final Host ahead = scene.fleet.hosts().get(1);

    LongerLogTest() {
        scene.await(scene.ingest(1, 1, 1));
        scene.world.runFor(1000);
        behind.hold();
        behind.machine().kill();
        // The terms go on without it.
        for (int election = 0; election < 4; election++) {
            scene.world.runFor(1000);
            Machine leader =
                    scene.world.machine(scene.await(scene.node(1).status()).leader());
            leader.pause();
            scene.world.runFor(700);
            leader.resume();
        }
        scene.world.runFor(1000);
        scene.await(scene.ingest(1, 2, 1));
        scene.world.runFor(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void theLongerLogWinsWhereverTheLossIsAccepted(int via) {
        loseDisksAndAcceptThat(via);

        assertThat(scene.await(scene.ingest(via, 3, 1)).firstOffset()).isEqualTo(2);
    }

    @Test
    void ifItWasCutOffMeanwhileItGivesWay() {
        int lostTerm = scene.await(scene.node(1).status()).term();
        scene.world.network().isolate(ahead.address());
        loseDisksAndAcceptThat(0);
        scene.sql(0, "CREATE STREAM later (id INT)");
        assertThat(scene.await(scene.node(0).status()).term()).isGreaterThan(lostTerm);
        ahead.hold();

        // There is an election just as it returns.
        Machine leader = scene.world.machine(scene.await(scene.node(0).status()).leader());
        scene.world.network().heal();
        leader.pause();
        scene.world.after(1000, leader::resume);

        assertThatThrownBy(() -> scene.world.runFor(10_000))
                .hasMessageContaining(ahead.address())
                .hasMessageContaining("Start it again");
        ahead.machine().kill();
        ahead.release();
        scene.world.runFor(1000);
        scene.await(scene.node(0).acceptLoss());
        scene.awaitReady();
        assertThat(scene.await(scene.ingest(1, 3, 1)).firstOffset()).isOne();
        assertThat(scene.await(scene.node(1).currentStream("later")).name().written())
                .isEqualTo("later");
    }

    private void loseDisksAndAcceptThat(int via) {
        for (int node = 2; node < 5; node++) {
            scene.machine(node).kill();
            scene.machine(node).disk().wipe();
        }
        behind.release();
        scene.world.runFor(5000);
        scene.await(scene.node(via).acceptLoss().exceptionally(unanswered -> null));
        scene.world.runFor(3000);
    }
}
