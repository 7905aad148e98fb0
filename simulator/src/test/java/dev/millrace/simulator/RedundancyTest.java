package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.view.Member;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedundancyTest {
    private static final String SELECT = "SELECT id FROM s";

    @Test
    void ofTwoDrainsAtOnceTheOneThatWouldLeaveTwoNodesIsRefused() {
        Scene scene = new Scene(4, SELECT);
        List<CompletableFuture<Void>> drains = List.of(drain(scene, 0, 2), drain(scene, 1, 3));
        scene.world.runFor(2000);
        assertThat(drains)
                .allMatch(CompletableFuture::isDone)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(1);
        assertThatThrownBy(() -> scene.await(drain(scene, 0, 1))).hasMessageContaining("would end fault tolerance");
        assertThat(problems(scene)).isEmpty();
    }

    @Test
    void aNodeThatIsDownCountsForNothingAndIsAProblem() {
        Scene scene = new Scene(4, SELECT);
        switchOff(scene, 3);
        assertThat(problems(scene)).singleElement().asString().contains("Redundancy is reduced", "n3:7000");
        assertThatThrownBy(() -> scene.await(drain(scene, 0, 1))).hasMessageContaining("2 would be left");
        scene.await(drain(scene, 0, 3));
        assertThat(problems(scene)).singleElement().asString().contains("shards or votes move");
        scene.world.runFor(10_000);
        assertThat(scene.await(scene.node(0).status()).ready()).isTrue();
        assertThat(problems(scene)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDrainedNodeThatWasDeclaredLostReturnsDrained(boolean restarts) {
        Scene scene = new Scene(4, SELECT);
        scene.await(scene.ingest(3, 1, 10));
        scene.await(drain(scene, 0, 3));
        scene.world.runFor(10_000);
        scene.world.network().isolate("n3:7000");
        scene.world.runFor(5000);
        for (int declared = 0; declared < 2; declared++) {
            scene.await(scene.node(0).setStanding("n3:7000", Member.Standing.LOST));
        }
        assertThat(stateOf(scene, 3)).isEqualTo("lost");

        if (restarts) {
            scene.machine(3).kill();
        }
        scene.world.network().heal();
        scene.world.runFor(10_000);

        assertThat(stateOf(scene, 3)).isEqualTo("drained");
    }

    @ParameterizedTest
    @CsvSource({"4, 0", "4, 3", "5, 1", "7, 2", "7, 6"})
    void aNodeStaysDrainedWhileNoOtherFails(int nodes, int drained) {
        Scene scene = new Scene(nodes, SELECT);
        scene.await(scene.ingest(drained, 1, 5000));
        scene.await(drain(scene, 0, drained));
        List<String> states = new ArrayList<>();
        for (int look = 0; look < 800; look++) {
            var unused = scene.ingest((drained + 1) % nodes, 1, 1);
            states.add(scene.await(scene.node(0)
                    .status()
                    .handle((status, noLeader) -> status == null
                            ? "draining"
                            : Operator.stateOf(scene.fleet.hosts().get(drained), status))));
            scene.world.runFor(20);
        }
        assertThat(states.stream().dropWhile("draining"::equals).distinct()).containsExactly("drained");
    }

    @Test
    void aClusterThatHasLostItsThirdNodeSaysSo() {
        Scene scene = new Scene(3, SELECT);
        switchOff(scene, 2);
        scene.await(scene.node(0).setStanding("n2:7000", Member.Standing.LOST));
        scene.world.runFor(3000);
        assertThat(problems(scene)).singleElement().asString().contains("no fault tolerance", "2 of 3");
    }

    @Test
    void theLastNodeOfOneOfThreeRacksStays() {
        Shape usual = Shape.ofNodes(4);
        Scene scene = new Scene(new Shape(4, 3, usual.mostCpus(), usual.memoryBytes(), usual.shardBudget()), SELECT);
        assertThatThrownBy(() -> scene.await(drain(scene, 0, 1))).hasMessageContaining("3 racks");
        scene.await(drain(scene, 0, 3));
    }

    @Test
    void noRackOfThreeHasMostVotes() {
        Scene scene = racksOfThreeOneAndOne();
        assertThat(scene.await(scene.node(0).status()).ready()).isTrue();
        assertThat(problems(scene)).singleElement().asString().contains("Only three nodes vote");

        for (int node : new int[] {0, 3, 6}) {
            scene.fleet.hosts().get(node).hold();
            scene.machine(node).kill();
        }
        scene.world.runFor(3000);
        assertThat(scene.await(scene.ingest(1, 1, 10)).accepted()).isEqualTo(10);
    }

    @KnownBug(value = "L24", shows = "has had no tick")
    @Test
    void andFiveNodesThereStillSurviveARestartWhileOneIsDown() {
        Scene scene = racksOfThreeOneAndOne();
        switchOff(scene, 2);
        scene.machine(1).kill();
        scene.world.runFor(5000);
        assertThat(scene.await(scene.ingest(0, 1, 10)).accepted()).isEqualTo(10);
    }

    /** Nodes 0, 3 and 6 are in one rack, and the drains leave 1 and 2 alone in theirs. */
    private static Scene racksOfThreeOneAndOne() {
        Shape usual = Shape.ofNodes(7);
        Scene scene = new Scene(new Shape(7, 3, usual.mostCpus(), usual.memoryBytes(), usual.shardBudget()), SELECT);
        scene.await(drain(scene, 0, 4));
        scene.await(drain(scene, 0, 5));
        scene.world.runFor(10_000);
        return scene;
    }

    private static void switchOff(Scene scene, int node) {
        scene.fleet.hosts().get(node).hold();
        scene.machine(node).kill();
        scene.world.runFor(5000);
    }

    private static CompletableFuture<Void> drain(Scene scene, int asked, int node) {
        return scene.node(asked).setStanding(scene.machine(node).address(), Member.Standing.DRAINING);
    }

    private static String stateOf(Scene scene, int node) {
        return Operator.stateOf(
                scene.fleet.hosts().get(node), scene.await(scene.node(0).status()));
    }

    private static List<String> problems(Scene scene) {
        return scene.await(scene.node(0).status()).problems();
    }
}
