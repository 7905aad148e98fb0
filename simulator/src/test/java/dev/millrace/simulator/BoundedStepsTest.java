package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step that is too costly or too large leaves its shard, or is tried again in another way. Work that was given up is not done again. */
@Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BoundedStepsTest {
    private static final String SECONDS = " FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, id";
    private static final String COUNT = "SELECT COUNT(*) AS n" + SECONDS;

    /** Each group takes a tenth of a second, so the query would take many minutes. */
    private static final String ENDLESS =
            COUNT + " HAVING REPEAT(CAST(id * 0 + 1212121212 AS VARCHAR), 3000) ~ '(1|2){1,200}c'";

    private static final int GROUPS = 5000;

    @Test
    void aCostlyQueryLeavesTheFoldThatItSharesAndOnceDroppedIsNeverRunAgain() {
        Scene scene = new Scene(3, COUNT);
        scene.subscribe(1);
        scene.world.runFor(2100 - scene.world.nowMs() % 1000);
        // Its first epoch is the costly one.
        scene.sql(0, "CREATE QUERY p AS " + ENDLESS);
        // A simulated task cannot be interrupted, so other work keeps the fork busy until its query has been given up.
        forEachMachine(scene, host -> host.machine().setBackgroundWorkMicros(30_000_000));
        scene.await(scene.ingest(0, LongStream.range(0, GROUPS)));
        scene.world.runFor(2500);
        assertThat(scene.windows()).singleElement().matches(window -> window.rowCount() == GROUPS);
        assertThat(status(scene).heavyQueries())
                .extracting(ClusterStatus.HeavyQuery::query)
                .containsExactly("p");

        scene.sql(0, "DROP QUERY p");
        scene.world.runFor(15_000);
        forEachMachine(scene, host -> host.machine().setBackgroundWorkMicros(0));
        restartAll(scene);
        scene.awaitReady();
        scene.world.runFor(30_000);
        assertGivenUp(scene, "p");
    }

    @Test
    void aStepThatIsQueuedWhenItsQueryIsGivenUpDoesNoWork() {
        Scene scene = new Scene(1, COUNT);
        scene.sql(0, "CREATE QUERY p AS " + ENDLESS.replace("'1' SECOND", "'20' SECOND"));
        scene.world.runFor(20_000 - scene.await(scene.ingest(0, 1, 1)).acceptedAt() % 20_000 + 100);
        // A close of a few groups takes it to a fork, which then holds the many.
        scene.await(scene.ingest(0, LongStream.range(0, 8)));
        scene.world.runFor(22_000);
        assertThat(status(scene).heavyQueries()).isNotEmpty();
        long acceptedAt =
                scene.await(scene.ingest(0, LongStream.range(0, 5000))).acceptedAt();
        scene.world.runFor(20_000 - acceptedAt % 20_000 - 1500);
        scene.machine(0).setBackgroundWorkMicros(30_000_000);
        scene.world.runFor(2000);
        scene.sql(0, "DROP QUERY p");
        scene.world.runFor(15_000);
        scene.machine(0).setBackgroundWorkMicros(0);
        scene.world.runFor(150_000);
        assertGivenUp(scene, "p");
    }

    /** The kills stand for a crash that the query's work causes, and that no limit foresaw. */
    @Test
    void aDroppedQueryWhoseReplayKeepsEndingTheNodeIsGivenUpInAFoundingShardToo() {
        Scene scene = sceneWithADropThatIsNotReached();
        for (int crash = 0; crash < 3; crash++) {
            restartAll(scene);
            scene.world.runFor(3000);
        }
        // From here on the others catch up, and the node ends only in the fork's work.
        scene.machine(0).setCpuTaskMicros(0);
        scene.machine(0).setBackgroundWaitMicros(60_000_000);
        for (int crash = 0; crash < 2; crash++) {
            restartAll(scene);
            // After three failed starts, a node first waits 10 s for a DROP.
            scene.world.runFor(10_000 + 4000);
        }
        scene.machine(0).setBackgroundWaitMicros(0);
        restartAll(scene);

        assertOnlyTheDroppedQueryIsGivenUp(scene);
    }

    @Test
    void soIsOneWhoseFoundingShardStandsInAStep() {
        Scene scene = sceneWithADropThatIsNotReached();
        scene.world.runFor(30_000);
        scene.machine(0).setCpuTaskMicros(0);
        scene.world.runFor(400_000);
        assertOnlyTheDroppedQueryIsGivenUp(scene);
    }

    @Test
    void oneThatIsMerelyInterruptedEndsAsUsual() {
        Scene scene = sceneWithADropThatIsNotReached();
        restartAll(scene);
        scene.world.runFor(3000);
        scene.machine(0).setCpuTaskMicros(0);
        restartAll(scene);
        scene.awaitReady();
        scene.subscribe(0, "p");
        scene.world.runFor(5000);
        assertThat(scene.windows()).hasSize(1);
        assertThat(scene.lines).anyMatch(ResultLine.Ended.class::isInstance);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 9, 25})
    void soDoesOneWhoseReplayIsInterruptedManyTimes(int cuts) {
        Scene scene = sceneWithADropThatIsNotReached();
        for (int cut = 0; cut < cuts; cut++) {
            scene.machine(0).kill();
            scene.world.runFor(3100);
        }
        scene.machine(0).setCpuTaskMicros(0);
        scene.machine(0).kill();
        scene.world.runFor(30_000);
        scene.subscribe(0, "p");
        scene.world.runFor(5000);
        assertThat(scene.lines).as("its usual end").anyMatch(ResultLine.Ended.class::isInstance);
        assertThat(scene.windows()).hasSize(1);
    }

    @Test
    void andOneWhoseForkIsLateButOnItsWay() {
        assertEndsAsUsualInASlowFork(300_000);
    }

    @Test
    void andOneWhoseForkGetsNoTurnForLong() {
        assertEndsAsUsualInASlowFork(20_000_000);
    }

    @Test
    void butNoDropWaitsForEverForATurn() {
        Scene scene = sceneWithADropInASlowFork(3_000_000_000L);
        scene.world.runFor(600_000);

        assertThat(((Node) scene.node(0)).view().catalog().stops()).hasSize(1);
    }

    private static Scene sceneWithADropInASlowFork(long waitMicros) {
        Scene scene = new Scene(Shape.ofNodes(1).withHeap(8 << 20), "SELECT id FROM s WHERE id < 0");
        scene.sql(0, "CREATE QUERY p AS SELECT id, RPAD('', 100) AS t" + SECONDS + " ORDER BY id");
        scene.world.runFor(2000);
        // One burst takes it to a fork. From then on it is light.
        scene.await(scene.ingest(0, LongStream.range(0, 1000)));
        scene.world.runFor(20_000);
        assertThat(status(scene).heavyQueries()).isNotEmpty();
        scene.machine(0).setBackgroundWaitMicros(waitMicros);
        for (int second = 0; second < 20; second++) {
            scene.await(scene.ingest(0, second, 1));
            scene.world.runFor(1000);
        }
        assertThat(status(scene).shards()).anyMatch(shard -> shard.lagMs() > 4000);
        scene.sql(0, "DROP QUERY p");
        return scene;
    }

    private static void assertEndsAsUsualInASlowFork(long waitMicros) {
        Scene scene = sceneWithADropInASlowFork(waitMicros);
        scene.world.runFor(30_000);
        scene.machine(0).setBackgroundWaitMicros(0);
        scene.world.runFor(30_000);
        scene.subscribe(0, "p");
        scene.world.runFor(5000);

        assertThat(scene.lines).as("its usual end").anyMatch(ResultLine.Ended.class::isInstance);
    }

    @Test
    void aLateForkClosesItsWindowsOneAtATimeRatherThanStop() {
        Scene scene = new Scene(
                Shape.ofNodes(1).withHeap(8 << 20),
                "SELECT id, COUNT(*) AS n FROM HOP(s, accepted_at, INTERVAL '10 ms', INTERVAL '1200 ms')"
                        + " GROUP BY window_end, id ORDER BY n DESC");
        assertGivesWhole(scene, 2000, 120);
    }

    @Test
    void aWindowThatIsTooLargeForAnOrdinaryStepIsGivenInOneByItself() {
        String wide = "SELECT id, RPAD('', 100) AS t";
        assertGivesWhole(new Scene(Shape.ofNodes(3).withHeap(8 << 20), wide + SECONDS + " ORDER BY id"), 4000, 1);
        assertGivesWhole(new Scene(Shape.ofNodes(3).withHeap(8 << 20), wide + " FROM s"), 4000, 1);
        String ranked = "SELECT MIN(id) AS a, AVG(id * 1.5) AS b, MAX(id) AS c" + SECONDS + " ORDER BY b";
        assertGivesWhole(new Scene(Shape.ofNodes(3).withHeap(8 << 20), ranked), 3000, 1);
    }

    @Test
    void aRequestThatClosesMoreWindowsThanAnOrdinaryStepMayGivesThemAll() {
        assertReplayGivesEveryWindow(120);
    }

    @Test
    void soDoesOneThatClosesMoreThanAnyStepMay() {
        assertReplayGivesEveryWindow(1200);
    }

    private static void assertReplayGivesEveryWindow(int hours) {
        Scene scene = new Scene(Shape.ofNodes(1).withHeap(8 << 20), COUNT);
        scene.sql(
                0,
                "CREATE STREAM h (ts TIMESTAMP, WATERMARK FOR ts AS ts); CREATE QUERY p AS SELECT COUNT(*) AS n"
                        + " FROM HOP(h, ts, INTERVAL '1' MINUTE, INTERVAL '1' HOUR) GROUP BY window_end");
        scene.subscribe(0, "p");
        String body = LongStream.rangeClosed(0, hours)
                .mapToObj(hour -> Long.toString((400_000 + hour) * 3_600_000))
                .collect(Collectors.joining("\n", "ts\n", "\n"));
        scene.await(scene.node(0).ingest("h", RecordFormat.CSV, Bytes.of(body.getBytes(StandardCharsets.UTF_8)), null));
        scene.world.runFor(20_000);
        assertThat(status(scene).stoppedQueries()).isEmpty();
        assertThat(scene.windows()).hasSize(60 * hours);
    }

    private static void assertGivesWhole(Scene scene, int rows, int windows) {
        scene.world.runFor(2000);
        scene.subscribe(0);
        scene.await(scene.ingest(0, LongStream.range(0, rows)));
        scene.world.runFor(20_000);
        assertThat(status(scene).stoppedQueries()).isEmpty();
        assertThat(scene.windows().map(ResultLine.Window::rowCount))
                .hasSize(windows)
                .containsOnly(rows);
    }

    private static Scene sceneWithADropThatIsNotReached() {
        Scene scene = new Scene(1, COUNT);
        scene.sql(0, "CREATE QUERY p AS " + COUNT);
        scene.world.runFor(2000);
        scene.await(scene.ingest(0, LongStream.range(0, 10)));
        scene.world.runFor(1500);
        scene.sql(0, "DROP QUERY p");
        scene.world.runFor(100);
        scene.machine(0).setCpuTaskMicros(60_000_000);
        return scene;
    }

    private static void assertOnlyTheDroppedQueryIsGivenUp(Scene scene) {
        scene.world.runFor(30_000);
        scene.awaitReady();
        assertGivenUp(scene, "p");
        scene.lines.clear();
        scene.subscribe(0);
        scene.world.runFor(2000);
        assertThat(scene.windows()).singleElement().matches(window -> window.rowCount() == 10);
    }

    private static void assertGivenUp(Scene scene, String query) {
        scene.lines.clear();
        scene.subscribe(0, query);
        scene.world.runFor(2000);
        assertThat(scene.lines).anyMatch(ResultLine.Stopped.class::isInstance);
        assertThat(status(scene).problems()).isEmpty();
        assertThat(status(scene).shards()).allMatch(shard -> shard.lagMs() < 2000);
    }

    private static void restartAll(Scene scene) {
        forEachMachine(scene, host -> host.machine().kill());
        scene.world.runFor(100);
    }

    private static void forEachMachine(Scene scene, Consumer<Host> action) {
        scene.fleet.hosts().forEach(action);
    }

    private static ClusterStatus status(Scene scene) {
        return scene.await(scene.node(0).status());
    }
}
