package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ShardMap;
import dev.millrace.engine.Lane;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows go out before the log has their place, and still none is taken back. */
class LeaseTest {
    private static final String COUNT =
            "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end";
    private static final String ALERT = "SELECT id FROM s";
    private static final long SLOW_TASK_MICROS = 60_000;
    private static final long ENDLESS_MICROS = 600_000_000;

    @ParameterizedTest
    @ValueSource(strings = {COUNT, ALERT})
    void noHealthyWindowWaitsForTheLog(String select) {
        Scene scene = new Scene(3, select);
        scene.subscribe(1);
        for (int round = 0; round < 20; round++) {
            scene.world.runFor(1000 + 130 * round);
            scene.lines.clear();
            var unused = scene.ingest(0, 1, 1);
            ResultLine.Window window = awaitWindow(scene);
            assertThat(map(scene, 1).reachOf(window.query().shard())).isLessThan(window.end());
        }
    }

    /** The power goes before, while and after the nodes tell the log. The query is then taken for the cause of further crashes. */
    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "3, true", "3, false"})
    void aWindowStaysReadableThoughEveryNodeDiesAsItIsGiven(int nodes, boolean hasWindows) {
        for (int afterMs = 0; afterMs <= 440; afterMs += 40) {
            Scene scene = new Scene(nodes, hasWindows ? COUNT : ALERT);
            ResultLine.Window given = giveAndCrash(scene, afterMs, 5);
            scene.world.runFor(30_000);
            scene.awaitReady();

            assertReadsAgain(scene, given);
        }
    }

    @Test
    void workInDoubtThatKeepsEndingTheNodeIsHeldUntilItsLossIsAccepted() {
        Scene scene = new Scene(1, COUNT);
        giveAndCrash(scene, 0, 20);
        scene.world.runFor(70_000);
        assertThat(status(scene, 0).problems()).anyMatch(problem -> problem.contains("accept-loss"));

        scene.await(scene.node(0).acceptLoss());
        scene.world.runFor(30_000);

        assertThat(map(scene, 0).forks())
                .isNotEmpty()
                .allMatch(fork -> map(scene, 0).isFinished(fork.shard()));
    }

    @Test
    void repeatingThatWordDoesNotPutTheEndOff() {
        Scene scene = new Scene(1, COUNT);
        giveAndCrash(scene, 0, 20);
        scene.world.runFor(70_000);

        for (int word = 0; word < 3; word++) {
            scene.await(scene.node(0).acceptLoss());
            scene.world.runFor(10_000);
        }

        assertThat(map(scene, 0).forks())
                .isNotEmpty()
                .allMatch(fork -> map(scene, 0).isFinished(fork.shard()));
    }

    @Test
    void norDoesTheNextLeaderForgetIt() {
        Scene scene = new Scene(3, COUNT);
        giveAndCrash(scene, 0, 20);
        scene.world.runFor(70_000);
        String leader = status(scene, 0).leader();
        assertThat(status(scene, 0).problems()).anyMatch(problem -> problem.contains("accept-loss"));

        scene.await(scene.node(0).acceptLoss());
        scene.world.runFor(2000);
        scene.world.network().isolate(leader);
        scene.world.runFor(3000);
        scene.world.network().heal();
        scene.world.runFor(28_000);

        assertThat(status(scene, 0).leader()).isNotEqualTo(leader);
        assertThat(map(scene, 0).forks())
                .isNotEmpty()
                .allMatch(fork -> map(scene, 0).isFinished(fork.shard()));
    }

    @Test
    void andIsTriedAgainIfItIsNot() {
        Scene scene = new Scene(1, COUNT);
        ResultLine.Window given = giveAndCrash(scene, 0, 20);
        scene.world.runFor(70_000);
        assertThat(status(scene, 0).problems()).anyMatch(problem -> problem.contains("accept-loss"));
        scene.world.runFor(80_000);

        assertReadsAgain(scene, given);
    }

    @Test
    void aStepThatNoLeaseAllowsIsStoppedThoughAHolderHasJustDied() {
        Scene scene = new Scene(Shape.ofNodes(3).withHeap(8 << 20), "SELECT id, RPAD('', 1000) AS t FROM s");
        int leader = scene.fleet.hosts().stream()
                .map(Host::address)
                .toList()
                .indexOf(status(scene, 0).leader());
        scene.subscribe(leader);
        scene.world.runFor(2000);

        scene.machine((leader + 1) % 3).kill();
        long acceptedAt =
                scene.await(scene.ingest(leader, LongStream.range(0, 4000))).acceptedAt();
        scene.world.runUntil(() -> scene.lines.stream().anyMatch(ResultLine.Stopped.class::isInstance), 20_000);

        ShardMap map = map(scene, leader);
        assertThat(map.forks()).anyMatch(fork -> map.leases().mayHaveGivenThrough(fork.shard()) > acceptedAt);
        assertThat(scene.windows()).isEmpty();
        assertThat(scene.lines).anyMatch(ResultLine.Stopped.class::isInstance);
    }

    /** No step of the query gets done between the window and the last crash. */
    private static ResultLine.Window giveAndCrash(Scene scene, int afterMs, int crashes) {
        scene.subscribe(0);
        scene.world.runFor(2000);
        // So slow that the query is dropped while its last window is being worked out.
        scene.fleet.hosts().forEach(host -> host.machine().setCpuTaskMicros(SLOW_TASK_MICROS));
        Lane lane = ((Node) scene.node(0))
                .view()
                .catalog()
                .queries()
                .iterator()
                .next()
                .shard()
                .lane();
        long end = lane.epochEnd(scene.await(scene.ingest(0, 1, 1)).acceptedAt());
        scene.world.runFor(Math.max(0, end - scene.world.wallMs()));
        dropAtOnce(scene);
        assertThat(scene.windows()).isEmpty();
        ResultLine.Window given = awaitWindow(scene);
        assertThat(map(scene, 0).fitsThrough(given.query().shard())).isLessThan(end);
        scene.world.runFor(afterMs);
        for (int crash = 0; crash < crashes; crash++) {
            // After three, the query is in a fork, which is tried only once the others have caught up.
            boolean isInFork = crash >= 3;
            restartAll(scene, isInFork ? 0 : ENDLESS_MICROS, isInFork ? ENDLESS_MICROS : 0);
            // Long enough for the leader to give the query up.
            scene.world.runFor(crash == 5 ? 70_000 : 0);
        }
        restartAll(scene, 0, 0);
        return given;
    }

    /** The statement is compiled at full speed, and away from the node that folds, or it would race the window. */
    private static void dropAtOnce(Scene scene) {
        int last = scene.fleet.hosts().size() - 1;
        scene.machine(last).setCpuTaskMicros(0);
        var dropped = scene.node(last).sql("DROP QUERY q", null);
        scene.world.runFor(1);
        scene.machine(last).setCpuTaskMicros(SLOW_TASK_MICROS);
        scene.await(dropped);
    }

    private static void restartAll(Scene scene, long taskMicros, long forkTaskMicros) {
        for (Host host : scene.fleet.hosts()) {
            host.machine().setCpuTaskMicros(taskMicros);
            host.machine().setBackgroundWorkMicros(forkTaskMicros);
            host.machine().cutPower();
        }
        scene.world.runFor(3000);
    }

    private static ResultLine.Window awaitWindow(Scene scene) {
        assertThat(scene.world.runUntil(() -> scene.windows().findAny().isPresent(), 30_000))
                .isTrue();
        return scene.windows().findAny().orElseThrow();
    }

    private static void assertReadsAgain(Scene scene, ResultLine.Window given) {
        scene.lines.clear();
        scene.subscribe(0);
        scene.world.runFor(2000);
        assertThat(scene.windows())
                .singleElement()
                .matches(window -> window.end() == given.end() && window.rows().equals(given.rows()));
        assertThat(scene.lines)
                .anyMatch(line -> line instanceof ResultLine.Stopped || line instanceof ResultLine.Ended);
    }

    private static ShardMap map(Scene scene, int node) {
        return ((Node) scene.node(node)).view().shardMap();
    }

    private static ClusterStatus status(Scene scene, int node) {
        return scene.await(scene.node(node).status());
    }
}
