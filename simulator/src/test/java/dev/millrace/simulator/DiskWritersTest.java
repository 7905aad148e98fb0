package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stay;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.world.FakeDisk;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Whatever writes to a nearly full disk, no node exits, and what no query needs is freed. */
final class DiskWritersTest {
    private static final long MIB = 1 << 20;
    private static final String ALERT = "SELECT id FROM s WHERE id < 1000";
    private static final String PAD = "x".repeat(1000);

    /** The reserve is half of this memory. */
    private static final Shape SMALL = new Shape(3, 0, 1, 8 * MIB, NodeOptions.DEFAULT_SHARD_BUDGET);

    private static final Shape ROOM_FOR_A_TABLE = new Shape(3, 0, 1, 64 * MIB, NodeOptions.DEFAULT_SHARD_BUDGET);

    private Scene scene;
    private List<NodeApi> started;

    @Test
    void recordsLeaveRoomToSaveATableAgain() {
        start(SMALL);
        createTable(1200);
        leaveRoom(12 * MIB);
        long reserveBytes = status().nodes().get(0).disk().reserveBytes();
        assertThat(reserveBytes).isGreaterThan(5 * MIB);
        fillWithRecords("1 day");

        scene.sql(0, "UPDATE t SET note = 'y' WHERE id = 1");
        scene.world.runFor(30_000);
        assertCutMoves();
        assertNoExit();
    }

    @Test
    void anUnchangedTableNeedsNoRoomAtAStart() {
        start(ROOM_FOR_A_TABLE);
        createTable(6000);
        leaveRoom(5 * MIB);
        restartAll();
        scene.world.runFor(30_000);
        assertCutMoves();
        assertNoExit();
    }

    @Test
    void aChangedTableWaitsForRoomAndItsDropFreesTheDisk() {
        start(ROOM_FOR_A_TABLE);
        createTable(6000);
        scene.sql(0, "UPDATE t SET note = 'y' WHERE id = 1; UPDATE t SET note = 'y' WHERE id = 2");
        scene.world.runFor(6000);
        scene.sql(0, "UPDATE t SET note = 'z' WHERE id = 1");
        leaveRoom(5 * MIB);
        scene.world.runFor(15_000);
        assertThat(status().problems()).anyMatch(problem -> problem.contains("to save table t"));

        scene.sql(0, "DROP TABLE t");
        scene.world.runFor(30_000);
        assertCutMoves();
        forEachDisk(disk -> assertThat(disk.paths()).noneMatch(path -> path.startsWith("tables/")));
        assertNoExit();
    }

    @Test
    void recordsAreRefusedAndKeptWhileATableHasNoRoomAndTakenOnceItHas() {
        start(ROOM_FOR_A_TABLE);
        createTable(6000);
        scene.sql(0, "CREATE STREAM r (pad VARCHAR) WITH (retention = '1 second')");
        scene.sql(0, "UPDATE t SET note = 'z' WHERE id = 1");
        scene.world.runFor(6000);
        scene.sql(0, "UPDATE t SET note = 'y' WHERE id = 1");

        assertRecordsWaitForRoom(5 * MIB, "to save table t");

        scene.sql(0, "CREATE QUERY joined AS SELECT s.id FROM s JOIN t ON s.id = t.id WHERE t.note = 'y'");
        scene.await(scene.ingest(0, LongStream.of(1, 2)));
        scene.subscribe(0, "joined");
        scene.world.runFor(1000);
        assertThat(scene.results()).containsExactly(1L);
    }

    @Test
    void andWhileACheckpointHasNone() {
        start(ROOM_FOR_A_TABLE);
        scene.sql(0, """
                CREATE STREAM r (pad VARCHAR) WITH (retention = '1 second');
                CREATE QUERY wide AS SELECT COUNT(*) AS n FROM TUMBLE(r, accepted_at, INTERVAL '200' SECOND) GROUP BY window_end, pad""");
        for (int first = 0; first < 1500; first += 100) {
            scene.await(ingest(
                    "r",
                    IntStream.range(first, first + 100)
                            .mapToObj(n -> n + PAD + "\n")
                            .collect(Collectors.joining("", "pad\n", ""))));
        }

        assertRecordsWaitForRoom(3 * MIB, "results wait");

        scene.subscribe(0, "wide");
        scene.world.runFor(130_000);
        assertThat(scene.windows().mapToInt(ResultLine.Window::rowCount).sum()).isEqualTo(1501);
    }

    /** Another program takes the room. The records are past their retention, and are all that a restart has to go on from. */
    private void assertRecordsWaitForRoom(long roomBytes, String problem) {
        leaveRoom(roomBytes);
        scene.world.runFor(25_000);
        restartAll();
        scene.world.runFor(25_000);
        assertThat(status().problems()).anyMatch(each -> each.contains(problem));
        assertThat(sendUntilRefused(() -> ingest("r", "pad\nx\n")).retryAfterMs())
                .isPositive();

        leaveRoom(100 * MIB);
        scene.world.runFor(25_000);
        scene.await(ingest("r", "pad\nx\n"));
        assertThat(status().problems()).isEmpty();
        assertCutMoves();
        assertNoExit();
    }

    @Test
    void statementsThatAddAreRefusedAndThoseThatFreeAreNot() {
        start(SMALL);
        createTable(1);
        leaveRoom(5 * MIB);
        scene.world.runFor(6000);
        String upsert = "UPSERT INTO t VALUES (1, '" + PAD.repeat(40) + "')";

        MillraceException refusal = sendUntilRefused(() -> scene.node(1).sql(upsert, null));

        assertThat(refusal.retryAfterMs()).isPositive();
        scene.sql(1, "DROP QUERY q; PURGE QUERY q; DROP TABLE t");
        assertNoExit();
    }

    @Test
    void aFloodOfDropsThatChangeNothingIsRefusedAndARealOneIsNot() {
        start(SMALL);
        leaveRoom(3 * MIB);
        scene.world.runFor(6000);
        String nothing = IntStream.range(0, 25)
                .mapToObj(n -> "DROP QUERY IF EXISTS q" + n + "x".repeat(200))
                .collect(Collectors.joining(";"));

        for (int sent = 0; sent < 2000; sent++) {
            var unused = scene.node(sent % 3).sql(nothing, null);
            scene.world.runFor(5);
            assertNoExit();
        }

        scene.sql(1, "DROP QUERY q");
        scene.sql(1, "PURGE QUERY q");
    }

    @Test
    void raftsSnapshotWaitsForRoom() {
        start(ROOM_FOR_A_TABLE);
        for (int first = 0; first < 60; first += 10) {
            scene.sql(
                    0,
                    IntStream.range(first, first + 10)
                            .mapToObj(n -> "CREATE QUERY p" + n + " AS SELECT id /* " + PAD.repeat(20) + " */ FROM s")
                            .collect(Collectors.joining(";")));
        }
        scene.world.runFor(2000);
        leaveRoom(MIB);
        started.forEach(node -> scene.fleet.world().after(0, ((Node) node)::takeSnapshot));
        scene.world.runFor(10_000);
        scene.sql(0, "DROP QUERY p0");
        assertNoExit();

        leaveRoom(100 * MIB);
        scene.world.runFor(10_000);
        forEachDisk(disk -> assertThat(disk.paths()).contains("raft/snapshot", "raft/snapshot.twin"));
    }

    @Test
    void theReserveSurvivesARestart() {
        start(new Shape(1, 0, 1, 2048 * MIB, NodeOptions.DEFAULT_SHARD_BUDGET));
        long reserveBytes = status().nodes().get(0).disk().reserveBytes();
        leaveRoom(reserveBytes);
        restartAll();
        scene.world.runFor(2000);
        assertThat(status().nodes().get(0).disk().reserveBytes()).isEqualTo(reserveBytes);
    }

    @Test
    void recordsExpireFromFullDisksWhileAForkIsAtWork() {
        start(SMALL.withShardBudget(9));
        scene.sql(
                0,
                "CREATE QUERY n AS SELECT COUNT(*) AS n FROM HOP(s, accepted_at, INTERVAL '0.2' SECOND, INTERVAL '2' MINUTE) GROUP BY window_end");
        for (int second = 0; second < 6; second++) {
            scene.await(scene.ingest(0, LongStream.range(1000, 1200)));
            scene.world.runFor(1000);
        }
        assertThat(status().heavyQueries()).isNotEmpty();
        leaveRoom(9 * MIB);
        fillWithRecords("20 seconds");

        scene.world.runFor(45_000);
        scene.await(scene.ingest(0, 1, 1));
        assertCutMoves();
    }

    @Test
    void resultsOutlastTheirRetentionWhileAnotherQueryHasYetToReadThem() {
        start(SMALL);
        String windows =
                " WITH (retention = '2 seconds') AS SELECT %s FROM HOP(s, accepted_at, INTERVAL '1' SECOND, INTERVAL '3' SECOND) GROUP BY window_end, id;";
        scene.sql(
                0,
                "CREATE QUERY low" + windows.formatted("REPEAT(CAST(id AS VARCHAR), 200) AS note")
                        + "CREATE QUERY unread" + windows.formatted("id")
                        + "CREATE QUERY high AS SELECT COUNT(note) AS n FROM low GROUP BY window_end");
        scene.world.runFor(1000);
        scene.await(scene.ingest(0, LongStream.range(1000, 1100)));
        // Results still have room, and large batches of derived rows have none.
        leaveRoom(1280 << 10);
        scene.world.runFor(60_000);
        assertThat(status().problems()).anyMatch(problem -> problem.contains("query low are kept past"));
        assertThatThrownBy(() -> scene.subscribe(0, "unread")).rootCause().hasMessageContaining("deleted");

        leaveRoom(100 * MIB);
        restartAll();
        scene.subscribe(0, "high");
        scene.world.runFor(30_000);
        assertThat(scene.lines).noneMatch(ResultLine.Stopped.class::isInstance);
        assertThat(scene.results()).hasSize(3).containsOnly(100L);
        assertThatThrownBy(() -> scene.subscribe(0, "low")).rootCause().hasMessageContaining("deleted");
    }

    @Test
    void aQueryThatFillsTwoDisksMovesToOthersThatHaveRoom() {
        start(new Shape(6, 0, 1, 8 * MIB, NodeOptions.DEFAULT_SHARD_BUDGET));
        startWordy("'10' MINUTE");
        scene.world.runFor(1000);
        ClusterView view = ((Node) scene.node(0)).view();
        QueryInfo wordy = view.catalog().findLives("wordy").get(0);
        ShardId shard = view.shardMap().at(wordy, Stay.STILL_THERE).get(0).shard();
        List<String> replicas = view.replicaMembers(shard.partition()).stream()
                .map(Member::address)
                .toList();
        scene.fleet.hosts().stream()
                .filter(host -> replicas.subList(0, 2).contains(host.address()))
                .map(host -> host.machine().disk())
                .forEach(disk -> disk.setCapacityBytes(disk.usedBytes() + 12 * MIB));

        scene.world.runFor(70_000);

        assertThat(status().stoppedQueries()).isEmpty();
        assertThat(status().shards()).allMatch(each -> each.lagMs() < 2000);
        assertNoExit();
    }

    @Test
    void aBurstThatIsOverStopsNoQuery() {
        start(SMALL);
        startWordy("'5' SECOND");
        scene.world.runFor(20_000);
        leaveRoom(7 * MIB);
        scene.world.runFor(20_000);
        assertThat(status().stoppedQueries()).isEmpty();
    }

    /** It gives about 400 kB a second while its window lasts. */
    private void startWordy(String size) {
        scene.sql(
                0,
                "CREATE QUERY wordy AS SELECT id FROM HOP(s, accepted_at, INTERVAL '0.2' SECOND, INTERVAL " + size
                        + ") GROUP BY window_end, id");
        scene.await(scene.ingest(0, LongStream.range(0, 8000).map(id -> Long.MAX_VALUE / 2 + id)));
    }

    private void start(Shape shape) {
        scene = new Scene(shape, ALERT);
        started = nodes();
    }

    private void restartAll() {
        scene.fleet.hosts().forEach(host -> host.machine().kill());
        scene.world.runUntil(() -> scene.fleet.hosts().stream().allMatch(host -> host.node() != null), 10_000);
        started = nodes();
        scene.world.runFor(5000);
    }

    /** Each row takes a kB. */
    private void createTable(int rows) {
        scene.sql(0, "CREATE TABLE t (id BIGINT PRIMARY KEY, note VARCHAR)");
        for (int first = 0; first < rows; first += 200) {
            String csv = IntStream.range(first, Math.min(rows, first + 200))
                    .mapToObj(id -> id + "," + id + PAD + "\n")
                    .collect(Collectors.joining("", "id,note\n", ""));
            scene.await(ingest("t", csv));
            scene.world.runFor(200);
        }
        scene.world.runFor(12_000);
    }

    private void fillWithRecords(String retention) {
        scene.sql(0, "CREATE STREAM r (pad VARCHAR) WITH (retention = '" + retention + "')");
        String csv = IntStream.range(0, 100).mapToObj(n -> n + PAD + "\n").collect(Collectors.joining("", "pad\n", ""));
        sendUntilRefused(() -> ingest("r", csv));
    }

    private MillraceException sendUntilRefused(Supplier<CompletableFuture<?>> request) {
        for (int sent = 0; sent < 500; sent++) {
            try {
                scene.await(request.get());
                scene.world.runFor(50);
            } catch (CompletionException refused) {
                assertThat(refused.getCause())
                        .isInstanceOfSatisfying(
                                MillraceException.class,
                                error -> assertThat(error.code()).isEqualTo(ErrorCode.DISK_FULL));
                return (MillraceException) refused.getCause();
            }
        }
        throw new AssertionError("nothing was refused");
    }

    private CompletableFuture<?> ingest(String stream, String csv) {
        return scene.node(0).ingest(stream, RecordFormat.CSV, Bytes.of(csv.getBytes(StandardCharsets.UTF_8)), null);
    }

    private void leaveRoom(long bytes) {
        forEachDisk(disk -> disk.setCapacityBytes(disk.usedBytes() + bytes));
    }

    private void assertCutMoves() {
        assertThat(((Node) scene.node(0)).view().cut().time()).isGreaterThan(scene.world.wallMs() - 21_000);
    }

    private void assertNoExit() {
        assertThat(nodes()).isEqualTo(started);
    }

    private List<NodeApi> nodes() {
        return scene.fleet.hosts().stream().map(Host::node).toList();
    }

    private void forEachDisk(Consumer<FakeDisk> action) {
        scene.fleet.hosts().forEach(host -> action.accept(host.machine().disk()));
    }

    private ClusterStatus status() {
        return scene.await(scene.node(0).status());
    }
}
