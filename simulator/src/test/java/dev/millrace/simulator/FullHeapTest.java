package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.OwnHeap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A query's work that finds no memory is done again, or in the end stops that query. It ends no node. */
class FullHeapTest {
    private static final int MIB = 1 << 20;
    private static final String COUNT =
            "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end";

    /** The greatest text is copied into each earlier pane of its window. */
    private static final String LONGEST = "SELECT CHAR_LENGTH(MAX(t)) AS n"
            + " FROM HOP(notes, accepted_at, INTERVAL '100 ms', INTERVAL '6' SECOND) GROUP BY window_end";

    /** Takes the place of the large arrays that leave a real heap no free stretch. */
    private final List<byte[]> ballast = new ArrayList<>();

    @Test
    @OwnHeap(mib = 640)
    void aStepThatFindsNoMemoryIsTakenAgain() {
        Scene scene = sceneWith(4096, LONGEST);
        leaveFree(60);
        sendTwoLongTexts(scene, MIB);
        scene.world.runFor(6500);
        assertThat(scene.results().stream().filter(length -> length == MIB)).hasSizeLessThan(90);

        ballast.clear();
        scene.world.runFor(30_000);
        assertThat(status(scene).stoppedQueries()).isEmpty();
        assertThat(scene.results().stream().filter(length -> length == MIB)).hasSize(90);
        assertThat(scene.windows().map(ResultLine.Window::end)).isSorted().doesNotHaveDuplicates();
    }

    @Test
    @OwnHeap(mib = 640)
    void oneThatNeverFindsAnyStopsOnlyItsQuery() {
        Scene scene = sceneWith(4096, LONGEST);
        leaveFree(60);
        sendTwoLongTexts(scene, MIB);
        assertOnlyItIsStopped(scene);
    }

    /** The rows that stay take 90 MB. */
    @Test
    @OwnHeap(mib = 640)
    void aTableFreesItsOldRowsWithNoRoomForASecondCopy() {
        Scene scene = sceneWith(4096, COUNT);
        scene.sql(0, LargeStateTest.WIDE);
        scene.await(LargeStateTest.load(scene, 0, LargeStateTest.keys(0, 40_000)));
        scene.await(LargeStateTest.load(
                scene,
                0,
                "k,c1\n" + IntStream.range(0, 25_000).mapToObj(k -> k + ",1\n").collect(Collectors.joining())));
        scene.world.runFor(2000);
        MemoryAccount.Share tables = scene.machine(0).memory().share(MemoryUse.TABLES);
        assertThat(tables.usedBytes()).isGreaterThan(130L * MIB);
        leaveFree(50);

        scene.world.runFor(60_000);

        assertThat(tables.usedBytes()).isLessThan(100L * MIB);
        assertThat(status(scene).problems()).isEmpty();
        TableVersion copy = scene.await(scene.node(0).table("t"));
        assertThat(copy.table().rowCountAt(copy.time())).isEqualTo(40_000);
    }

    /** The load is broken off once some of its rows are in the table's store. */
    @Test
    @OwnHeap(mib = 640)
    void aTableThatFindsNoMemoryToGrowWaitsAndThenHasEveryRow() {
        Scene scene = sceneWith(4096, COUNT);
        scene.sql(0, LargeStateTest.WIDE);
        scene.await(LargeStateTest.load(scene, 0, LargeStateTest.keys(0, 40_000)));
        scene.world.runFor(2000);
        leaveFree(25);
        scene.await(LargeStateTest.load(scene, 0, LargeStateTest.keys(40_000, 60_000)));
        scene.world.runFor(3000);
        assertThat(status(scene).problems()).anyMatch(problem -> problem.contains("has no room for a change"));

        ballast.clear();
        scene.world.runFor(5000);
        assertThat(status(scene).problems()).isEmpty();
        TableVersion copy = scene.await(scene.node(0).table("t"));
        assertThat(copy.table().rowCountAt(copy.time())).isEqualTo(60_000);
    }

    @Test
    @OwnHeap(mib = 1024)
    void aDroppedQueryWhoseCheckpointNoLongerFitsEndsOnAnOperatorsWord() {
        Scene scene = sceneWithALargeCheckpoint();
        scene.sql(0, "DROP QUERY p");
        restartWithNoRoom(scene);
        assertThat(status(scene).problems()).anyMatch(problem -> problem.contains("accept-loss"));
        scene.await(scene.node(0).acceptLoss());
        scene.world.runFor(30_000);
        assertThat(status(scene).shards()).allMatch(shard -> shard.lagMs() < 2000);
        assertThat(status(scene).problems()).noneMatch(problem -> problem.contains("accept-loss"));

        List<Long> given = scene.windows().map(ResultLine.Window::end).toList();
        readAgain(scene);
        assertThat(given).startsWith(scene.windows().map(ResultLine.Window::end).toArray(Long[]::new));
        assertThat(scene.lines)
                .last()
                .isInstanceOfSatisfying(
                        ResultLine.Failed.class,
                        failed -> assertThat(failed.error().code()).isEqualTo(ErrorCode.DATA_LOST));
    }

    @Test
    @OwnHeap(mib = 1024)
    void withoutThatWordItKeepsEveryWindowForALargerHeap() {
        Scene scene = sceneWithALargeCheckpoint();
        scene.await(scene.node(0).acceptLoss());
        scene.sql(0, "DROP QUERY p");
        restartWithNoRoom(scene);
        scene.world.runFor(60_000);
        ballast.clear();
        scene.world.runFor(30_000);
        assertThat(status(scene).problems()).isEmpty();

        List<Long> given = scene.windows().map(ResultLine.Window::end).toList();
        readAgain(scene);
        assertThat(scene.windows().map(ResultLine.Window::end)).containsAll(given);
    }

    @Test
    @OwnHeap(mib = 1024)
    void aStoppedOneEndsOnThatWordTooAndSoDoesAQueryThatHadYetToReadIt() {
        Scene scene = sceneWithALargeCheckpoint();
        scene.sql(0, "CREATE QUERY above AS SELECT n FROM p");
        scene.world.runFor(2000);
        long given = scene.windows().count();
        assertThat(scene.world.runUntil(() -> scene.windows().count() > given, 2000))
                .isTrue();
        restartWithNoRoom(scene);
        assertThat(status(scene).stoppedQueries()).isNotEmpty();
        scene.await(scene.node(0).acceptLoss());
        scene.world.runFor(30_000);
        assertThat(status(scene).stoppedQueries()).hasSize(2);
        assertThat(status(scene).shards()).allMatch(shard -> shard.lagMs() < 2000);
    }

    @Test
    @OwnHeap(mib = 2048)
    void panesDoNotMultiplyALongTextPastWhatAQueryMayHold() {
        Scene scene = sceneWith(512, LONGEST);
        sendTwoLongTexts(scene, 8 * MIB);
        assertOnlyItIsStopped(scene);
        assertThat(Runtime.getRuntime().totalMemory()).isLessThan(512L * MIB);
    }

    @Test
    @OwnHeap(mib = 2048)
    void aLargerNeighbourIsNotBlamedForThoseCopies() {
        Scene scene = sceneWith(1024, LONGEST);
        scene.sql(0, "CREATE STREAM memos (t VARCHAR)");
        String neighbour = "CREATE QUERY neighbour AS SELECT COUNT(*) AS n"
                + " FROM TUMBLE(memos, accepted_at, INTERVAL '3600100 ms') WHERE t <> '%d' GROUP BY window_end, t";
        int tries = 0;
        do {
            scene.sql(0, "DROP QUERY IF EXISTS neighbour;" + neighbour.formatted(tries));
        } while (!shardOf(scene, "neighbour").equals(shardOf(scene, "p")) && ++tries < 100);
        assertThat(shardOf(scene, "neighbour")).isEqualTo(shardOf(scene, "p"));
        for (int key = 0; key < 56; key++) {
            send(scene, "memos", key + "z".repeat(MIB / 8));
            scene.world.runFor(200);
        }

        sendTwoLongTexts(scene, 2 * MIB);
        scene.world.runFor(8000);

        assertThat(status(scene).heavyQueries())
                .singleElement()
                .matches(heavy -> heavy.query().equals("p"));
        assertOnlyItIsStopped(scene);
    }

    @Test
    void oneNodesFullHeapStopsNoQueryThatTheOthersCarry() {
        Scene scene = new Scene(
                Shape.ofNodes(3).withShardBudget(1),
                "SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end, id");
        scene.world.every(100, () -> {
            var unused = scene.ingest(0, LongStream.range(0, 200));
        });
        scene.world.runFor(20_000);
        assertThat(status(scene).heavyQueries()).isNotEmpty();

        scene.machine(2).denyHeapTo(Work.MERGED_BYTE);
        scene.world.runFor(90_000);
        scene.machine(2).denyHeapTo(null);
        scene.world.runFor(30_000);

        assertThat(status(scene).stoppedQueries()).isEmpty();
        assertThat(status(scene).shards()).allMatch(shard -> shard.lagMs() < 2000);
    }

    @Test
    @OwnHeap(mib = 640)
    void aFoldThatFindsNoMemoryIsDoneAgain() {
        String copies = IntStream.range(0, 50).mapToObj(n -> "t AS c" + n).collect(Collectors.joining(", "));
        Scene scene = sceneWith(4096, "SELECT " + copies + " FROM notes");
        scene.machine(0).setBackgroundWaitMicros(6_000_000);
        send(scene, "z".repeat(MIB));
        scene.world.runFor(500);
        assertThat(status(scene).heavyQueries()).isNotEmpty();
        leaveFree(40);
        scene.machine(0).setBackgroundWaitMicros(0);
        scene.world.runFor(15_000);
        assertThat(scene.windows()).isEmpty();

        ballast.clear();
        scene.world.runFor(30_000);
        assertThat(scene.windows())
                .singleElement()
                .matches(window -> window.rows().length() > 50 * MIB);
    }

    private static Scene sceneWith(long heapMib, String select) {
        Scene scene = new Scene(
                new Shape(1, 1, 2, 256L * MIB, heapMib * MIB, Shape.ofNodes(1).shardBudget()), COUNT);
        scene.sql(0, "CREATE STREAM notes (t VARCHAR); CREATE QUERY p AS " + select);
        scene.subscribe(0, "p");
        scene.world.runFor(2000);
        return scene;
    }

    private static Scene sceneWithALargeCheckpoint() {
        Scene scene = sceneWith(
                4096,
                "SELECT COUNT(*) AS n FROM HOP(notes, accepted_at, INTERVAL '1' SECOND, INTERVAL '1' HOUR) GROUP BY window_end, t");
        IntStream.range(0, 60).forEach(key -> send(scene, key + "z".repeat(MIB)));
        scene.world.runFor(33_000);
        assertThat(status(scene).heavyQueries()).isNotEmpty();
        return scene;
    }

    private void restartWithNoRoom(Scene scene) {
        scene.machine(0).kill();
        scene.world.runFor(1);
        leaveFree(10);
        scene.world.runFor(70_000);
    }

    private static void readAgain(Scene scene) {
        scene.lines.clear();
        scene.subscribe(0, "p");
        scene.world.runFor(5000);
    }

    /** Panes are gathered by the sixty, so one of the two comes after at least thirty others. They are in ninety windows. */
    private static void sendTwoLongTexts(Scene scene, int length) {
        for (int pane = 0; pane <= 90; pane++) {
            scene.world.runFor(110 - scene.world.nowMs() % 100);
            send(scene, pane == 60 || pane == 90 ? "z".repeat(length) : "a");
        }
    }

    private static ShardId shardOf(Scene scene, String query) {
        List<QueryInfo> lives = ((Node) scene.node(0)).view().catalog().findLives(query);
        return lives.get(lives.size() - 1).shard();
    }

    private static void send(Scene scene, String text) {
        send(scene, "notes", text);
    }

    private static void send(Scene scene, String stream, String text) {
        Bytes body = Bytes.of(("t\n" + text + "\n").getBytes(StandardCharsets.UTF_8));
        scene.await(scene.node(0).ingest(stream, RecordFormat.CSV, body, null));
    }

    private void leaveFree(int mib) {
        Runtime runtime = Runtime.getRuntime();
        System.gc();
        long freeMib = (runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory()) / MIB;
        for (long left = freeMib; left > mib; left--) {
            ballast.add(new byte[MIB]);
        }
    }

    private static void assertOnlyItIsStopped(Scene scene) {
        scene.world.runFor(60_000);
        assertThat(scene.lines).filteredOn(ResultLine.Stopped.class::isInstance).hasSize(1);
        assertThat(status(scene).stoppedQueries()).hasSize(1);
        assertThat(status(scene).shards()).allMatch(shard -> shard.lagMs() < 2000);
        scene.lines.clear();
        scene.subscribe(0);
        scene.await(scene.ingest(0, 1, 7));
        scene.world.runFor(2000);
        assertThat(scene.results()).containsExactly(7L);
    }

    private static ClusterStatus status(Scene scene) {
        return scene.await(scene.node(0).status());
    }
}
