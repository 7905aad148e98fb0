package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.Member;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Operator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of two becomes one, and never two clusters. */
class TwoNodesTest {
    private final Scene scene = new Scene(2, "SELECT id FROM s");

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void eitherCanBeDrained(int leaving) {
        scene.await(scene.ingest(leaving, 1, 1));

        drainAndGoOnWithout(leaving);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneThatIsLostIsStartedEmptyAndThenDrained(int leaving) {
        scene.await(scene.ingest(leaving, 1, 1));
        Host lost = scene.fleet.hosts().get(leaving);
        lost.hold();
        lost.machine().kill();
        lost.machine().disk().wipe();
        scene.world.runFor(5000);
        assertThatThrownBy(() -> scene.await(scene.node(1 - leaving).setStanding(lost.address(), Member.Standing.LOST)))
                .hasMessageContaining("with an empty folder if need be, and then drain it");

        lost.release();
        scene.awaitReady();

        drainAndGoOnWithout(leaving);
    }

    @Test
    void neitherTakesRecordsIfEachIsToldThatTheOtherIsLost() {
        scene.world.network().isolate(scene.machine(0).address());
        scene.world.runFor(5000);
        for (int node = 0; node < 2; node++) {
            var unused = scene.node(node).setStanding(scene.machine(1 - node).address(), Member.Standing.LOST);
        }
        scene.world.runFor(10_000);

        var acks = List.of(scene.ingest(0, 1, 1), scene.ingest(1, 2, 1));
        scene.world.runFor(10_000);

        assertThat(acks).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private void drainAndGoOnWithout(int leaving) {
        Host host = scene.fleet.hosts().get(leaving);
        int kept = 1 - leaving;
        scene.await(scene.node(kept).setStanding(host.address(), Member.Standing.DRAINING));
        scene.world.runFor(15_000);
        assertThat(Operator.stateOf(host, scene.await(scene.node(kept).status())))
                .isEqualTo("drained");

        host.hold();
        host.machine().kill();
        scene.await(scene.ingest(kept, 2, 1));
        scene.machine(kept).cutPower();
        scene.world.runFor(5000);
        scene.await(scene.ingest(kept, 3, 1));
        scene.subscribe(kept);
        scene.world.runFor(1000);

        assertThat(scene.results()).containsExactly(1L, 2L, 3L);
        assertThat(scene.lines).noneMatch(ResultLine.Lost.class::isInstance);
        assertThat(scene.await(scene.node(kept).status()).ready()).isTrue();
    }
}
