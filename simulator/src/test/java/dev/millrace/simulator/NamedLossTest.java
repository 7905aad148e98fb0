package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.Name;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard goes on without is in the log, so that its replicas agree. */
class NamedLossTest {
    private final Scene scene = new Scene(5, "SELECT id FROM s");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatReturnsWithTheLostRecordTakesItBack(boolean restarts) {
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(11_000);
        List<Host> replicas = replicasOfQuery();
        Host ahead = replicas.get(2);
        List<Host> others = new ArrayList<>(scene.fleet.hosts());
        others.remove(ahead);
        replicas.subList(0, 2).forEach(NamedLossTest::stop);
        scene.world.runFor(1000);
        scene.await(scene.ingest(indexOf(ahead), 99, 1));
        scene.world.runFor(11_000);
        scene.world.network().isolate(ahead.address());
        if (restarts) {
            ahead.machine().kill();
        }
        others.forEach(host -> host.machine().kill());
        others.stream()
                .filter(host -> !replicas.contains(host))
                .forEach(host -> host.machine().disk().deleteAll("batches/"));
        replicas.subList(0, 2).forEach(Host::release);
        scene.world.runFor(3000);
        int via = indexOf(replicas.get(0));
        scene.await(scene.node(via).setStanding(ahead.address(), Member.Standing.LOST));
        scene.await(scene.node(via).acceptLoss());
        ClusterView view = ((Node) scene.node(via)).view();
        ShardId shard = view.catalog().lives(Name.unquoted("q")).get(0).shard();
        assertThat(scene.world.runUntil(() -> !view.losses().batchesOf(shard).isEmpty(), 20_000))
                .isTrue();

        // It keeps its place: no other replica can catch up before it is back, and then one that is down is the first
        // to go.
        stop(replicas.get(1));
        others.forEach(host -> host.machine().setCpuTaskMicros(500_000));
        scene.world.network().heal();
        assertThat(scene.world.runUntil(
                        () -> Objects.requireNonNull(view.member(ahead.address()))
                                .isAvailable(),
                        5000))
                .isTrue();
        others.forEach(host -> host.machine().setCpuTaskMicros(100));
        scene.world.runFor(5000);
        scene.await(scene.ingest(via, 98, 1));
        scene.world.runFor(1000);

        assertThat(view.replicaMembers(shard.partition()))
                .extracting(Member::address)
                .contains(ahead.address());
        for (Host host : scene.fleet.hosts()) {
            if (host.node() != null) {
                assertThat(linesOf("q", indexOf(host), 0)).containsExactly("1", "lost", "98");
            }
        }
    }

    @Test
    void aShardWhoseEveryCheckpointIsGoneStopsItsQueriesAndGoesOnOnceThatIsAccepted() {
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(25_000);
        List<Host> replicas = replicasOfQuery();
        // An acceptance from before the last checkpoints excuses nothing.
        scene.await(scene.node(0).acceptLoss());
        scene.world.runFor(25_000);
        for (Host host : replicas) {
            host.machine().kill();
            host.machine().disk().deleteAll("checkpoints/");
        }
        scene.world.runFor(10_000);
        assertThat(status().problems())
                .anyMatch(problem -> problem.contains("every copy of the windows") && problem.contains("accept-loss"));
        assertThat(status().stoppedQueries()).isEmpty();

        scene.await(scene.node(0).acceptLoss());
        scene.awaitReady();

        assertThat(status().stoppedQueries()).hasSize(1);
        long replacedAt =
                scene.sql(0, "CREATE OR REPLACE QUERY q AS SELECT id FROM s").startsAt();
        scene.await(scene.ingest(0, 2, 1));
        scene.world.runFor(25_000);
        assertThat(linesOf("q", 0, replacedAt)).containsExactly("2");
        assertThat(linesOf("q", 0, 0)).startsWith("1").doesNotContain("2");
        assertThat(((Node) scene.node(0)).view().cut().time()).isGreaterThan(replacedAt);
    }

    @ParameterizedTest
    @ValueSource(longs = {250, 500})
    void shardsRestartInMidEpochUnderLoad(long phaseMs) {
        scene.sql(
                0,
                "CREATE QUERY n AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end");
        scene.world.runFor(25_000 + phaseMs);
        for (Host host : scene.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll("checkpoints/");
        }
        scene.world.runFor(400);
        scene.world.every(20, () -> {
            var unused = scene.ingest(0, 1, 1);
        });

        scene.await(scene.node(0).acceptLoss());
        scene.awaitReady();

        assertThat(status().stoppedQueries()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"14000, false", "14000, true", "25000, true"})
    void aReplicaThatWasDownCarriesOnFromItsOlderCheckpointWhenTheOthersLoseTheirs(long downMs, boolean leaderChanges) {
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(11_000);
        List<Host> replicas = replicasOfQuery();
        stop(replicas.get(2));
        if (leaderChanges) {
            scene.world.runFor(2000);
            String leader =
                    scene.await(scene.node(indexOf(replicas.get(0))).status()).leader();
            Machine leading = scene.world.machine(Objects.requireNonNull(leader));
            leading.pause();
            scene.world.after(1000, leading::resume);
        }
        scene.world.runFor(downMs);
        for (Host host : replicas.subList(0, 2)) {
            host.machine().kill();
            host.machine().disk().wipe();
        }
        replicas.get(2).release();
        scene.world.runFor(15_000);

        assertThat(status().problems()).noneMatch(problem -> problem.contains("is gone"));
        // Two voters are empty and a third has restarted, so the time without a leader is in doubt.
        assertThat(linesOf("q", 0, 0)).containsExactly("1", "lost", "lost");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void theCutGoesOnWithoutOneThatIsReplacedOrCannotBe(int nodes) {
        Scene small = new Scene(nodes, "SELECT id FROM s");
        small.world.runFor(11_000);
        stop(small.fleet.hosts().get(2));
        small.world.runFor(45_000);

        ClusterView view = ((Node) small.node(0)).view();
        assertThat(view.cut().time()).isGreaterThan(view.time() - 25_000);
    }

    @Test
    void replicasThatWereOnlyGivenUpAreWaitedFor() {
        Scene seven = new Scene(7, "SELECT id FROM s");
        seven.world.runFor(25_000);
        ClusterStatus before = seven.await(seven.node(0).status());
        List<String> cutOff = before.shards().stream()
                .map(ClusterStatus.ShardStatus::replicas)
                .filter(replicas -> before.nodes().stream()
                        .anyMatch(node -> replicas.contains(node.address())
                                && !node.roles().contains("voter")))
                .findFirst()
                .orElseThrow();
        int via = IntStream.range(0, 7)
                .filter(node -> !cutOff.contains(seven.machine(node).address()))
                .findFirst()
                .orElseThrow();
        cutOff.forEach(seven.world.network()::isolate);
        ClusterView view = ((Node) seven.node(via)).view();
        assertThat(seven.world.runUntil(() -> view.topology().active().size() == 4, 700_000))
                .isTrue();
        seven.await(seven.node(via).acceptLoss());
        seven.world.runFor(15_000);

        assertThat(seven.await(seven.node(via).status()).problems())
                .noneMatch(problem -> problem.contains("is gone"))
                .anyMatch(problem -> problem.contains("Copies may be on"));

        seven.world.network().heal();
        seven.awaitReady();
        assertThat(view.shards()).allMatch(shard -> view.losses().restartOf(shard) == null);
    }

    private List<String> linesOf(String query, int node, long after) {
        List<String> told = new ArrayList<>();
        scene.lines.clear();
        scene.subscribe(node, query, after);
        scene.world.runFor(700);
        for (ResultLine line : scene.lines) {
            if (line instanceof ResultLine.Lost) {
                told.add("lost");
            } else if (line instanceof ResultLine.Window window) {
                told.add(String.valueOf(ResultValues.read(new ByteReader(window.rows()))));
            }
        }
        return told;
    }

    private List<Host> replicasOfQuery() {
        ClusterView view = ((Node) scene.node(0)).view();
        ShardId shard = view.catalog().lives(Name.unquoted("q")).get(0).shard();
        return scene.fleet.hosts().stream()
                .filter(host -> view.replicaMembers(shard.partition()).contains(view.member(host.address())))
                .toList();
    }

    private int indexOf(Host host) {
        return scene.fleet.hosts().indexOf(host);
    }

    private ClusterStatus status() {
        return scene.await(scene.node(0).status());
    }

    private static void stop(Host host) {
        host.hold();
        host.machine().kill();
    }
}
