package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.simulator.fleet.Shape;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three working nodes, and reserves from index 3 on. */
class ReserveTest {
    /** In ten seconds: ten check-ins, and its share of the operator's forty looks at the status. */
    private static final long DOZING_MESSAGES = 30;

    private final Scene scene = new Scene(
            Shape.ofNodes(3).withReserves(3),
            "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");

    @Test
    void aReserveTakesRecordsWithoutWaking() {
        scene.subscribe(0);
        long before = statusOf(3).messagesSent();
        scene.await(scene.ingest(3, 1, 7));
        scene.world.runFor(10_000);

        assertThat(scene.results()).containsExactly(7L);
        assertThat(statusOf(3).roles()).containsExactly("reserve");
        assertThat(statusOf(3).messagesSent() - before).isLessThan(DOZING_MESSAGES);
    }

    @Test
    void aReserveWakesForAClientAndDozesAgainWhenLeftAlone() {
        scene.await(scene.node(4).stream("s"));
        assertThat(messagesInTenSeconds(4)).isGreaterThan(DOZING_MESSAGES + 15);
        scene.world.runFor(60_000);
        assertThat(messagesInTenSeconds(4)).isLessThan(DOZING_MESSAGES);

        scene.await(scene.ingest(0, 1, 5));
        scene.subscribe(4);
        scene.world.runFor(70_000);
        scene.await(scene.ingest(4, 1, 6));
        scene.world.runFor(2000);
        assertThat(scene.results()).containsExactly(5L, 6L);
    }

    @Test
    void oneReserveTakesThePlaceOfANodeThatDies() {
        scene.fleet.takeAway(scene.fleet.hosts().get(2));
        scene.world.runFor(40_000);

        assertThat(status().nodes())
                .filteredOn(node -> node.state().equals("up") && node.roles().containsAll(List.of("voter", "owner")))
                .hasSize(3);
        assertThat(status().nodes())
                .filteredOn(node -> node.roles().contains("reserve"))
                .hasSize(2);
    }

    @Test
    void aReserveThatIsCutOffRefusesRecords() {
        scene.world
                .network()
                .partition(
                        List.of(scene.machine(3).address()),
                        IntStream.range(0, 3)
                                .mapToObj(index -> scene.machine(index).address())
                                .toList());
        scene.world.runFor(8000);

        assertThat(scene.await(scene.node(3).isReady())).isFalse();
        assertThat(statusOf(3).state()).isEqualTo("down");
        assertThatThrownBy(() -> scene.await(scene.ingest(3, 1, 1))).hasMessageContaining("nothing was applied");
    }

    private long messagesInTenSeconds(int node) {
        scene.world.runFor(1500);
        long before = statusOf(node).messagesSent();
        scene.world.runFor(10_000);
        return statusOf(node).messagesSent() - before;
    }

    private ClusterStatus.NodeStatus statusOf(int node) {
        return status().nodes().stream()
                .filter(member -> member.address().equals(scene.machine(node).address()))
                .findAny()
                .orElseThrow();
    }

    private ClusterStatus status() {
        return scene.await(scene.node(0).status());
    }
}
