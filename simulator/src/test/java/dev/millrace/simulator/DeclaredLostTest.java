package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Member;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.FakeDisk;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Of three voters, one is declared lost, and the only other that had the newest records comes back with a bad disk. */
class DeclaredLostTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");
    private final Host gone = scene.fleet.hosts().get(2);

    @Test
    void aRolledBackVolumeIsTold() {
        long lostAt = loseARecord(old -> scene.machine(1).disk().restore(old));

        declareLost();

        assertThat(scene.results()).isEmpty();
        assertThat(losses()).anyMatch(lost -> lost.from() <= lostAt && lostAt < lost.to());
    }

    @Test
    void aRestoredFolderWaitsForTheLossToBeAccepted() {
        loseARecord(old -> scene.machine(1).disk().restoreFileByFile(old));

        assertThatThrownBy(this::declareLost).hasMessageContaining("accept-loss");
    }

    @Test
    void soDoesAnEmptyOne() {
        loseARecord(old -> scene.machine(1).disk().wipe());

        assertThatThrownBy(this::declareLost).hasMessageContaining("accept-loss");
    }

    @Test
    void nothingIsToldIfTheOthersHaveNotRestarted() {
        scene.await(scene.ingest(1, 1, 1));
        stop(gone);
        scene.world.runFor(3000);

        declareLost();

        assertThat(scene.results()).containsExactly(1L);
        assertThat(losses()).isEmpty();
    }

    private long loseARecord(Consumer<FakeDisk.Image> damage) {
        Host behind = scene.fleet.hosts().get(0);
        stop(behind);
        scene.world.runFor(1500);
        FakeDisk.Image old = scene.machine(1).disk().copy();
        long acceptedAt = scene.await(scene.ingest(1, 1, 1)).acceptedAt();
        stop(gone);
        scene.machine(1).kill();
        damage.accept(old);
        behind.release();
        scene.world.runFor(3000);
        return acceptedAt;
    }

    private void declareLost() {
        scene.await(scene.node(0).setStanding(gone.address(), Member.Standing.LOST));
        scene.world.runFor(3000);
        scene.subscribe(0);
        scene.world.runFor(1000);
    }

    private static void stop(Host host) {
        host.hold();
        host.machine().kill();
    }

    private List<ResultLine.Lost> losses() {
        return scene.lines.stream()
                .filter(ResultLine.Lost.class::isInstance)
                .map(ResultLine.Lost.class::cast)
                .toList();
    }
}
