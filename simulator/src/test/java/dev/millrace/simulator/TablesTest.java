package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.Ack;
import dev.millrace.records.ResultValues;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record has one id, and the query gives the feeder that it finds, or -1. */
class TablesTest {
    private static final String TABLE =
            "CREATE TABLE t (id BIGINT PRIMARY KEY, feeder INT) WITH (retention = '1 second');";
    private static final String SILENT =
            "CREATE ALARM silent ON s PER id RAISE WHEN SILENT FOR 150 SECONDS EXPECTING t";
    private static final String JOINED = "CREATE QUERY j AS SELECT COALESCE(feeder, -1) FROM s LEFT JOIN t USING (id)";

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    TablesTest() {
        scene.sql(0, TABLE + JOINED);
    }

    @Test
    void aRecordSeesEveryChangeThatWasAcknowledgedBeforeItWasSent() {
        scene.await(scene.ingest(0, 1, 1));
        scene.await(load(1, "id,feeder\n1,17\n"));
        scene.await(scene.ingest(2, 1, 1));
        scene.sql(0, "UPDATE t SET feeder = 18 WHERE id = 1");
        scene.await(scene.ingest(1, 1, 1));
        scene.await(load(2, "id,_deleted\n1,true\n"));
        scene.await(scene.ingest(0, 1, 1));

        assertThat(results()).containsExactly(-1L, 17L, 18L, -1L);
    }

    /** Fault 17 of those that other engines' users reported. */
    @Test
    void aJoinWaitsForATableThatIsStillLoading() {
        scene.await(load(0, "id,feeder\n1,17\n"));
        scene.world.runFor(40_000);
        scene.machine(1).kill();
        scene.machine(1).disk().wipe();
        scene.machine(1).disk().setLatencyMicros(2000, 20_000);
        scene.world.runUntil(() -> scene.fleet.hosts().get(1).node() != null, 5000);

        List<CompletableFuture<Ack>> replies = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            replies.add(scene.ingest(1, 1, 1));
            scene.world.runFor(50);
        }
        scene.world.runFor(10_000);

        assertThat(results()).isNotEmpty().containsOnly(17L);
        assertThat(replies).allMatch(CompletableFuture::isDone);
    }

    @Test
    void aTableOutlivesItsLogAndEveryDiskThatFirstHeldIt() {
        scene.await(load(0, "id,feeder\n1,17\n2,20\n"));
        scene.world.runFor(90_000);
        assertThatThrownBy(() -> scene.await(scene.node(0).read(scene.await(scene.node(0).stream("t")), 0)))
                .hasMessageContaining("past retention");
        for (int node = 0; node < 3; node++) {
            scene.machine(node).kill();
            scene.machine(node).disk().wipe();
            scene.world.runFor(15_000);
        }

        // No checkpoint has these records, so they are folded again after the table has moved on.
        scene.await(scene.ingest(0, 1, 1));
        scene.sql(1, "UPDATE t SET feeder = 18 WHERE id = 1");
        scene.await(scene.ingest(0, 1, 1));
        scene.sql(1, "DELETE FROM t WHERE id = 1");
        scene.await(scene.ingest(0, 2, 1));
        scene.fleet.hosts().forEach(host -> host.machine().cutPower());
        scene.world.runFor(5000);

        assertThat(results()).containsExactly(17L, 18L, 20L);
    }

    @Test
    void resultsStopIfEveryCopyOfATableIsGoneUntilItIsGivenUp() {
        loseEveryCopy();
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(12_000);

        assertThat(results()).isEmpty();
        assertThat(scene.await(scene.node(0).status()).problems())
                .anyMatch(problem -> problem.contains("cannot bring table t up to date"));

        scene.sql(0, "DROP TABLE t CASCADE");
        scene.await(scene.node(0).acceptLoss());
        scene.lines.clear();
        scene.subscribe(0, "q");
        scene.world.runFor(5000);
        assertThat(scene.lines)
                .anyMatch(line -> line instanceof ResultLine.Window window
                        && window.query().name().key().equals("q"));
        scene.lines.clear();
        scene.subscribe(0, "j");
        scene.world.runFor(1000);
        assertThat(scene.lines).anyMatch(line -> line instanceof ResultLine.Window window && window.gap());
        assertThat(scene.await(scene.node(0).status()).problems()).isEmpty();
    }

    @Test
    void aLostTableHoldsUpOnlyTheQueriesThatReadIt() {
        scene.sql(0, "CREATE STREAM other (id BIGINT); CREATE QUERY apart AS SELECT id FROM other;" + SILENT);
        loseEveryCopy();
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(20_000);

        scene.await(scene.ingest(1, 2, 1));
        scene.await(scene.node(2)
                .ingest("other", RecordFormat.CSV, Bytes.of("id\n3\n".getBytes(StandardCharsets.UTF_8)), null));
        scene.world.runFor(30_000);

        assertThat(firstValuesOf("apart")).containsExactly(3L);
        assertThat(firstValuesOf("q")).containsExactly(1L, 2L);
        assertThat(scene.windows()).noneMatch(ResultLine.Window::gap);
        assertThat(firstValuesOf("j")).isEmpty();

        scene.sql(0, "DROP TABLE t CASCADE");
        scene.await(scene.node(0).acceptLoss());
        scene.world.runFor(30_000);
        assertThat(scene.await(scene.node(0).status()).problems()).isEmpty();
    }

    /** Shards save at different times, so some must fold records again that another's join had already passed. */
    @Test
    void theOthersGoOnEvenIfRecordsWereBeingJoined() {
        IntStream.range(0, 16)
                .forEach(n -> scene.sql(
                        0,
                        "CREATE QUERY w" + n + " AS SELECT MAX(feeder + " + n + ") AS m"
                                + " FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) JOIN t USING (id) GROUP BY window_end, id + "
                                + n));
        scene.world.every(500, () -> {
            if (scene.fleet.hosts().get(0).node() != null) {
                var unused = scene.ingest(0, 1, 1);
            }
        });
        loseEveryCopy();
        scene.world.runFor(30_000);

        scene.await(scene.ingest(1, 2, 1));

        assertThat(firstValuesOf("q")).contains(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"j", "silent"})
    void orIfEveryReplicaDiedJustBeforeACheckpoint(String reader) {
        scene.sql(0, SILENT);
        scene.await(load(0, "id,feeder\n1,17\n"));
        scene.world.runFor(90_000);
        ClusterView view = ((Node) scene.node(0)).view();
        ShardId shard = view.catalog().queries().stream()
                .filter(query -> query.name().key().equals(reader))
                .findAny()
                .orElseThrow()
                .shard();
        for (int checkpoint = 0; checkpoint < 2; checkpoint++) {
            scene.await(scene.ingest(0, 1, 1));
            long floor = view.shardMap().floorOf(shard);
            assertThat(scene.world.runUntil(() -> view.shardMap().floorOf(shard) > floor, 20_000))
                    .isTrue();
        }
        for (Host host : scene.fleet.hosts()) {
            host.machine().cutPower();
            host.machine().disk().deleteAll("tables/");
        }
        scene.world.runFor(40_000);

        CompletableFuture<Ack> later = scene.ingest(1, 2, 1);
        scene.world.runFor(1000);
        assertThat(later).as("a later record").isCompleted();
        assertThat(firstValuesOf("q")).containsExactly(1L, 1L, 2L);
        assertThat(scene.await(scene.node(0).status()).shards())
                .filteredOn(each -> each.shard().equals(shard.toString()))
                .singleElement()
                .matches(each -> each.lagMs() < 2000, "is not held up");
    }

    @Test
    void andThoseGoOnIfACopyTurnsUp() {
        Scene five = new Scene(5, "SELECT id FROM s");
        five.sql(0, TABLE + JOINED + ";" + SILENT);
        Bytes rows = Bytes.of("id,feeder\n1,17\n2,18\n".getBytes(StandardCharsets.UTF_8));
        five.await(five.node(0).ingest("t", RecordFormat.CSV, rows, null));
        five.world.runFor(90_000);
        Host keeper = five.fleet.hosts().get(4);
        keeper.hold();
        five.fleet.hosts().forEach(host -> host.machine().kill());
        List.of(0, 1, 2, 3).forEach(node -> five.machine(node).disk().deleteAll("tables/"));
        five.world.runFor(40_000);
        five.await(five.ingest(0, 1, 1));
        five.world.runFor(20_000);
        five.subscribe(0, "q");
        five.subscribe(0, "j");
        five.world.runFor(1000);
        assertThat(five.results()).containsExactly(1L);

        keeper.release();
        five.world.runFor(30_000);
        five.subscribe(0, "silent");
        five.world.runFor(1000);

        assertThat(five.results()).containsExactly(1L, 17L, 2L);
        assertThat(five.await(five.node(0).status()).shards()).allMatch(shard -> shard.lagMs() < 2000);
    }

    @Test
    void aSavedTableThatTheHeapHasNoRoomForWaitsOnDisk() {
        scene.sql(
                0,
                "CREATE TABLE notes (id BIGINT PRIMARY KEY, note VARCHAR);"
                        + "CREATE QUERY noted AS SELECT LENGTH(notes.note) FROM s JOIN notes USING (id)");
        loadNotes();

        restartAllWith(4 << 20);
        assertThat(scene.machine(0).memory().share(MemoryUse.TABLES).usedBytes())
                .as("the tables' bytes")
                .isLessThan(2 << 20);
        assertThat(scene.await(scene.node(0).status()).problems())
                .anyMatch(problem -> problem.contains("no room in its heap for table notes"));
        scene.await(scene.ingest(0, 1000, 1));
        scene.world.runFor(20_000);
        assertThat(firstValuesOf("j")).containsExactly(-1L);

        restartAllWith(256 << 20);
        assertThat(firstValuesOf("noted")).containsExactly(1000L);
        assertThat(scene.await(scene.node(0).status()).problems()).isEmpty();
    }

    @Test
    void aNodeThatWasAwayReplacesATableThatFillsItsShare() {
        returnWithAStaleTable();
        scene.world.runFor(20_000);

        assertThat(scene.await(scene.node(0).status()).problems()).isEmpty();
    }

    @Test
    void andNeverHoldsBothCopies() {
        returnWithAStaleTable();
        long oneCopy = scene.machine(0).memory().share(MemoryUse.TABLES).usedBytes();

        assertThat(scene.world.runUntil(
                        () -> scene.machine(2).memory().share(MemoryUse.TABLES).usedBytes() > oneCopy * 3 / 2, 20_000))
                .as("whether both copies were held")
                .isFalse();
    }

    private void returnWithAStaleTable() {
        scene.sql(0, "CREATE TABLE notes (id BIGINT PRIMARY KEY, note VARCHAR)");
        loadNotes();
        long heapBytes = scene.machine(0).memory().share(MemoryUse.TABLES).usedBytes() * 7 / 2;
        Host away = scene.fleet.hosts().get(2);
        away.hold();
        away.machine().setMemory(heapBytes, heapBytes);
        away.machine().kill();
        scene.world.runFor(60_000);
        away.release();
    }

    private void loadNotes() {
        String csv = IntStream.range(1000, 4000)
                .mapToObj(id -> id + "," + id + "z".repeat(996))
                .collect(Collectors.joining("\n", "id,note\n", "\n"));
        scene.await(scene.node(0).ingest("notes", RecordFormat.CSV, utf8(csv), null));
        scene.world.runFor(40_000);
    }

    /** The first node must fetch its tables from the others. */
    private void restartAllWith(long heapBytes) {
        for (Host host : scene.fleet.hosts()) {
            host.machine().setMemory(heapBytes, heapBytes);
            host.machine().kill();
        }
        scene.machine(0).disk().deleteAll("tables/");
        scene.world.runFor(20_000);
    }

    private void loseEveryCopy() {
        scene.await(load(0, "id,feeder\n1,17\n"));
        scene.world.runFor(90_000);
        for (Host host : scene.fleet.hosts()) {
            host.machine().kill();
            host.machine().disk().deleteAll("tables/");
        }
        scene.world.runFor(3000);
    }

    private List<Long> firstValuesOf(String query) {
        scene.lines.clear();
        Subscription subscription = scene.subscribe(0, query, 0);
        scene.world.runFor(1000);
        subscription.cancel();
        return scene.results();
    }

    @Test
    void aTableIsDroppedOnlyWithItsQueriesAndItsNameCanThenMeanAnother() {
        scene.sql(0, "INSERT INTO t VALUES (1, 17)");
        scene.await(scene.ingest(0, 1, 1));
        assertThatThrownBy(() -> scene.sql(0, "DROP TABLE t")).hasMessageContaining("is read by query j");
        assertThat(scene.sql(0, "DROP TABLE t CASCADE").droppedQueries()).containsExactly("j");
        scene.sql(
                0,
                "CREATE TABLE t (note VARCHAR, feeder BIGINT, id INT PRIMARY KEY); INSERT INTO t VALUES ('', 5, 1);"
                        + JOINED);
        scene.await(scene.ingest(0, 1, 1));
        scene.fleet.hosts().forEach(host -> host.machine().cutPower());
        scene.world.runFor(40_000);

        assertThat(results()).containsExactly(17L, 5L);
        assertThat(scene.machine(0).disk().paths())
                .filteredOn(path -> path.startsWith("tables/"))
                .allMatch(path -> path.startsWith("tables/2."));
    }

    @Test
    void alarmsAndWindowsOnMeasuredTimeJoinToo() {
        scene.sql(0, """
        INSERT INTO t VALUES (1, 17), (2, 18);
        CREATE STREAM m (id BIGINT, ts TIMESTAMP, WATERMARK FOR ts AS ts);
        CREATE ALARM a ON m JOIN t USING (id) PER id RAISE WHEN feeder = 18;
        CREATE QUERY w AS SELECT feeder, COUNT(*) FROM TUMBLE(m, ts, INTERVAL '1' SECOND) JOIN t USING (id)
        GROUP BY window_end, feeder""");
        for (String rows : List.of("1,1000\n2,1100\n3,1200\n1,1300", "1,5000", "1,5001")) {
            scene.await(scene.node(0).ingest("m", RecordFormat.CSV, utf8("id,ts\n" + rows), null));
        }

        assertThat(resultsOf("w")).containsExactly(17L, 2L, 18L, 1L);
        scene.lines.clear();
        assertThat(resultsOf("a")).containsExactly(2L, "raised", 1100L, 1100L, 18L, null);
    }

    @Test
    void aRequestWithABadRowOrStatementChangesNothing() {
        assertThatThrownBy(() -> scene.await(load(0, "id,feeder\n1,17\n,18\n")))
                .hasMessageContaining("row 2 of the request has no value for the key column id");
        assertThatThrownBy(() -> scene.sql(0, "INSERT INTO t VALUES (1, 17); DROP QUERY missing"))
                .hasMessageContaining("no such query");
        scene.await(scene.ingest(0, 1, 1));

        assertThat(results()).containsExactly(-1L);
    }

    private CompletableFuture<Ack> load(int node, String csv) {
        return scene.node(node).ingest("t", RecordFormat.CSV, utf8(csv), null);
    }

    private static Bytes utf8(String text) {
        return Bytes.of(text.getBytes(StandardCharsets.UTF_8));
    }

    private List<Object> results() {
        return resultsOf("j");
    }

    /** Every value of every window. */
    private List<Object> resultsOf(String query) {
        scene.subscribe(2, query);
        scene.world.runFor(1500);
        List<Object> values = new ArrayList<>();
        for (ResultLine line : scene.lines) {
            if (line instanceof ResultLine.Window window) {
                for (ByteReader in = new ByteReader(window.rows()); in.remaining() > 0; ) {
                    values.add(ResultValues.read(in));
                }
            }
        }
        return values;
    }
}
