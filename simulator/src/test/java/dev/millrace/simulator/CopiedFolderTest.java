package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.consensus.RaftConsensus;
import dev.millrace.cluster.routing.Routers;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node's folder is started at another address, while its cluster runs. */
class CopiedFolderTest {
    private static final String QUERY = "SELECT id FROM s";

    /** The fourth node has never voted. An earlier release stamped no address. */
    @ParameterizedTest
    @CsvSource({"1, true", "3, true", "4, true", "1, false", "3, false", "4, false"})
    void aBackupThatIsTriedOutDoesNotJoinTheRealCluster(int nodes, boolean isStamped) {
        Scene scene = new Scene(nodes, QUERY);
        Machine trial = copyOf(scene, nodes - 1, "trial:7000");
        Environment environment = trial.start();
        if (!isStamped) {
            environment.disk().delete(RaftConsensus.CLUSTER_FILE);
        }
        run(trial, environment, List.of("trial:7000", "other-trial:7000"));

        assertThatThrownBy(() -> scene.world.runFor(5000)).hasMessageContaining("this data folder");
        trial.kill();
        assertThat(status(scene).nodes()).hasSize(nodes);
    }

    @Test
    void norDoesAFolderStartInAnotherVotersPlace() {
        Scene scene = new Scene(3, QUERY);
        scene.machine(1).kill();
        scene.machine(1).disk().restore(scene.machine(2).disk().copy());

        assertThatThrownBy(() -> scene.world.runFor(5000))
                .hasMessageContaining("belongs to the node n2:7000, and not to n1:7000");
    }

    @Test
    void norElsewhereThoughItsJoinListWasCopiedToo() {
        Scene scene = new Scene(3, QUERY);
        Machine trial = copyOf(scene, 2, "trial:7000");
        run(trial, trial.start(), List.of("n0:7000", "n1:7000", "n2:7000"));

        assertThatThrownBy(() -> scene.world.runFor(5000)).hasMessageContaining("belongs to the node n2:7000");
    }

    @Test
    void anEarlierReleasesFoldersStartWhereTheyAre() {
        Scene scene = new Scene(4, QUERY);
        for (Host host : scene.fleet.hosts()) {
            host.machine().kill();
            host.machine().start().disk().delete(RaftConsensus.CLUSTER_FILE);
            host.machine().kill();
        }
        scene.awaitReady();

        assertThat(status(scene).nodes()).hasSize(4);
    }

    private static Machine copyOf(Scene scene, int node, String address) {
        Machine machine = scene.world.machine(address);
        machine.disk().restore(scene.machine(node).disk().copy());
        return machine;
    }

    private static void run(Machine machine, Environment environment, List<String> join) {
        machine.execute(() ->
                new Node(environment, new NodeOptions(join, null, Routers.DEFAULT, NodeOptions.DEFAULT_SHARD_BUDGET)));
    }

    private static ClusterStatus status(Scene scene) {
        return scene.await(scene.node(0).status());
    }
}
