package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two of three voters lose their disks twice within a few seconds. */
class SecondLossTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void itNeedsAnOrderOfItsOwnAndSubscribersAreTold() {
        scene.world.runFor(11_000);
        loseTwoDisks();
        scene.world.runFor(5000);
        acceptLoss();
        scene.world.runFor(2000);

        scene.machine(0).pause();
        scene.world.network().partition(addresses(0), addresses(1, 2));
        scene.world.runFor(1500);
        long lostAt = scene.await(scene.ingest(2, 1, 1)).acceptedAt();
        loseTwoDisks();
        scene.machine(0).resume();
        scene.world.network().heal();
        scene.world.runFor(8000);
        long standsAt = ((Node) scene.node(0)).view().time();

        acceptLoss();
        scene.awaitReady();
        scene.subscribe(0);
        scene.world.runFor(1000);
        assertThat(scene.results()).isEmpty();
        assertThat(scene.lines)
                .anyMatch(line -> line instanceof ResultLine.Lost lost && lost.from() <= lostAt && lostAt < lost.to());
        assertThat(standsAt).isLessThan(lostAt);
    }

    @Test
    void alsoIfTheFirstOrderWentToANodeThatDoesNotVote() {
        Scene four = new Scene(4, "SELECT id FROM s");
        four.world.runFor(11_000);
        List<String> voters = ((Node) four.node(0)).view().voters();
        int other = IntStream.range(0, 4)
                .filter(node -> !voters.contains(four.machine(node).address()))
                .findFirst()
                .orElseThrow();
        Runnable loseTwo = () -> four.fleet.hosts().stream()
                .filter(host -> voters.indexOf(host.address()) > 0)
                .forEach(host -> {
                    host.machine().kill();
                    host.machine().disk().wipe();
                });
        loseTwo.run();
        four.world.runFor(5000);
        four.await(four.node(other).acceptLoss().exceptionally(unanswered -> null));
        four.world.runFor(2000);
        long lostAt = four.world.wallMs();

        loseTwo.run();
        four.world.runFor(8000);

        assertThat(((Node) four.node(other)).view().time())
                .as("the log's time, with no second order")
                .isLessThan(lostAt + 100);

        four.await(four.node(other).acceptLoss().exceptionally(unanswered -> null));
        four.world.runFor(3000);
        assertThat(((Node) four.node(other)).view().time()).isGreaterThan(lostAt + 8000);
    }

    private void loseTwoDisks() {
        for (int node = 1; node < 3; node++) {
            scene.machine(node).kill();
            scene.machine(node).disk().wipe();
        }
    }

    private void acceptLoss() {
        scene.await(scene.node(0).acceptLoss().exceptionally(unanswered -> null));
    }

    private List<String> addresses(int... nodes) {
        return Arrays.stream(nodes)
                .mapToObj(node -> scene.machine(node).address())
                .toList();
    }
}
